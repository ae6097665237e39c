# L39: `--accept-data-loss` discarded commits that a running replica held

**Found by** a reviewer, a model, by reading. Reproduced with the production Raft replicas in a unit test, not on real processes.

**Symptom.** A leader of term 1,000,001 lacks a committed entry that an intact, running voter holds. The manual gives up only the commits of lost and missing replicas.

| History | Test in `DataLossTest`, which fails without the fix |
|---|---|
| A and B commit while C lags. B is wiped. The command, meant for another shard, trusts B as C returns, while A is silent for 1 s. B and C elect C | `#keepsTheCommitsOfARunningVoterDespiteAnAcceptedDataLoss` |
| Both lost voters of a blocked group are trusted at once, and elect one of them before the intact voter campaigns | `#keepsTheCommitsOfTheIntactVoterIfBothLostVotersAreTrusted` |

**Cause.** A trusted replica counts at once, so the first candidate with its grant had a majority, whatever the third voter held.

**Fix.** A pre-vote whose quorum needs such a replica waits for the members that have neither granted nor refused the connection: 1.6 s, or 4.8 s while a newer log campaigns.
That log wins meanwhile. The wait is bounded, since the command must also help if the newer log cannot win (`#startsTheVoteOfATrustedReplicaIfTheNewerLogCannotWin`).
The patches are `raft-accepted-loss-wait` and `raft-accepted-loss-newer-log`.

A first version measured the wait from the start of the pre-vote, which can precede the quorum by an election timeout. The first test still failed with it.

**Cost.** Such an election takes that much longer if a member is silent.

**Left.** The command still covers every leaderless group of its node. A holder of the commits that is stopped, or silent for longer, counts as missing, as the command warns.

**A related lead,** which a model found by reading. The command also cleared the map's committed position in a recovering replica that had a leader, and so was not trusted.
In the simulation, that replica then campaigned with a log from before the group's last move. No lost commit was shown. The position now stays while there is a leader
(`LostGroupTest#keepsTheCommittedPositionOfAReplicaThatHasALeader`, which failed before; patch `repair-accepted-loss-with-leader`).
