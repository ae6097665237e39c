# H855: two processes with one node ID both exit

**Found by** earlier reviews, by models ([outages-without-an-operator.md](../outages-without-an-operator.md)), as a part of [H17](H17-stalls-for-safety.md). **Open.**

**Cause.** Each group admits one of the two by itself, and a process exits once any of its groups has replaced it.

**Test.** `KnownOutagesTest#keepsOneOfTwoProcessesWithTheSameNodeId` is an expected failure.
