# H855: two processes with one node ID both exited

**Found by** earlier reviews, by models, as a part of [H17](H17-stalls-for-safety.md). **Fixed** while the node's lowest group has a leader.

**Cause.** Each group admits one of the two by itself, and a process exited once any of its groups had replaced it.

**Fix.** The node's lowest group decides (`SupersededReplicas`). A process that is superseded there exits at once. In any other group it closes that replica, and marks it lost.
After 5 s it restarts the replica with a new nonce if the lowest group admits this process, and otherwise exits.

| Option | Verdict |
|---|---|
| The later start wins, by a time in the nonce | Rejected. It halves the random bits on which safety rests |
| Restart the replica without a look at the lowest group | Rejected. While that group has no leader, the two would replace each other without end |

**Test.** `KnownOutagesTest#keepsOneOfTwoProcessesWithTheSameNodeId` was the expected failure, and has the mutant `twin-deciding-group`.

**Cost.** A superseded process can run for 5 s longer, without the replicas that know of it.

**Open.** If the lowest group admits neither at that moment, both still exit. The result is one node down.

**Expected failure.** `KnownOutagesTest#keepsOneOfTwoProcessesWithTheSameNodeIdWhileItsLowestGroupHasNoLeader`. Its assertion holds if that group's messages are delivered.
