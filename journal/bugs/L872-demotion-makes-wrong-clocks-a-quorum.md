# L872: Two wrong clocks of five became a quorum when two other nodes were demoted

**Found by** an independent tester, a model, on real processes. **Fixed.**

**Symptom.** Two of five nodes had clocks 8 h ahead, which changed nothing. Two others were then down for 45 s. After their demotion the timestamps jumped by 8 h.

**Cause.** The poll of the clocks used Raft's quorum, which shrinks with each demotion. That is safe for commits, since a demotion is itself committed, but says nothing about clocks.

**Fix.** The quorum of clocks is a majority of the voters and the demoted replicas together. If Raft's quorum answers but that one does not, the oracle's own clock takes the place of each missing answer.
The interval then contains it, so it neither jumps nor slews, and the oracle still serves. Waiting for the larger quorum instead would have stopped all commits with two replicas demoted and a third down.

**Cost.** With two of five demoted, a round needs all three voters, or ends after 200 ms.

**Test.** `ClockJumpTest#twoWrongClocksOfFiveMoveNoTimestampBesideTwoDemotedReplicas`, with the mutant `oracle-demoted-clocks`.
