# H26: commits that waited for a dead shard blocked large commits on healthy ones

**Found by** an independent tester, a model, in 0.5.0. The fix of [X10](X10-many-nodes-exhaust-one.md) caused it.

**How it showed.** Twenty commits of 1 MiB waited 20 s for a shard without a majority. A commit on a healthy shard ended as `UNKNOWN`.

**Cause.** `RemoteCallLimit` counted a waiting commit until its timeout, and each of its resends again. All homes of a loop share the limit.

**Fix.** A copy of a call that a leader still holds is dropped, since the first copy's reply answers it. While a home drops calls for lack of
room, it ends the counted commits and staging requests that wait for a shard which has answered nothing for 2 s. The silence is measured
for each shard, not each call, so a client that retries cannot fill the limit again.

| Rejected | Why |
|---|---|
| A limit for each home or participant | Their sum has no bound, and one home serves both kinds of commit |
| Not counting a commit that waits | It still holds its steps |
| Dropping the commit without an answer | It would end as `UNKNOWN`, and each resend would validate it again on its other shards |

**Tests.** In `RemoteCallLimitTest`, `commitsForASilentShardMakeRoomForOthers`, `stagingsForASilentShardMakeRoomForOthers` and
`resendsOfAHeldCallTakeNoRoom` failed before the fix. Two more show that nothing is aborted below the limit, or in an outage of 1.5 s.
The patches are `memory-stalled-*` and `memory-remote-call-copies`.

**Cost.** At the limit, a large commit does not wait out an outage of more than 2 s, whatever its timeout.

On five processes with two killed, 60 clients retried commits of 1 MiB for the dead shard, and two committed on a healthy one with the same home.
In one run of 30 s each, 3 of those two clients' 15 commits succeeded before the fix, and 61 of 61 after it.

**A second variant.** Large commits also waited on a healthy shard, for an intent whose home was dead. Their own home saw no silent shard. A home that lacks room now asks
each pending participant, every 250 ms, to fail the validation if it waits for an unresponsive home, and does so for its own steps. A participant that lacks room does the same unasked.
The tests are the three `*BehindAnIntentOfASilentHomeMakeRoomForOthers`. This variant was shown and fixed in the protocol's test cluster only.

**A third variant,** from an independent tester of histories, a model. Staged commits and those that enter at their home's leader are not counted calls, but fill the home's
limit on staged values and a participant's `LeaderIntentLimit`. For 7 s after either has refused a commit, the homes on that commit's node now abort their stalled commits above 16 KiB too.
In the tester's run, 26 and 29 of 30 healthy commits succeed at their first try, against 1 and 5. The tests are in `StalledCommitTest`. A commit must still be refused once before
room is made, and an aborted commit loses its staged steps, as it would at its timeout.

**Leads from a reader, a model.**

| Lead | Result |
|---|---|
| A staging request is refused for a silent shard that has already answered it | Confirmed and fixed: only the awaited shards count. `stagingIsNotRefusedForASilentShardThatHasReplied` |
| A healthy shard whose only call waits 2 s counts as unresponsive | Refuted: its leader answers the probes that an overdue call causes. `commitsWaitForAHealthyShardAtTheLimit` |
| Abandoned calls stay charged, and their resends are dropped | Confirmed: [H50](H50-abandoned-calls-stay-charged.md) |

## Several dead shards or loops

**Found by** an independent tester of the storage fixes, a model, on five processes with two killed, so that 16 of 40 shards had no majority.

**Symptom.** One client sent staged commits of 5 MiB, each of which named a random dead shard. Of another's 40 staged commits of 512 KiB on healthy shards, with 3 attempts 100 ms apart,
25 to 31 got `OVERLOADED`, against 38 before the third variant's fix. With one dead shard and random homes, 8 and 17 did with four loops, and none with one loop.

**Cause.** Each loop measures each shard's silence separately, and starts again after 2 s without a pending call. So each new commit holds the node's limit on staged values for 2 s.

**Fix.** A commit that waits for a silent shard uses no log, so after 150 ms it leaves the node's limit on running commits, and counts toward [one for that shard](../memory-pools.md#awaited-shards).
Keeping the verdict of 2 s while no call is pending was rejected: it would abort commits for a shard that has recovered, and each pair of loop and shard would still take 2 s once.

**Test.** `StalledCommitTest#admitsAHealthyCommitIfAStagedCommitStartsDuringALongOutage` was the expected failure.
