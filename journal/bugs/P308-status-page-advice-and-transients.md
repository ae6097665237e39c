# P308: The status page gave advice that could not work, and was briefly wrong

**Found by** an independent tester, a model, in Chromium on three nodes of 0.8.0. **Fixed.**

| Symptom | Cause | Fix |
|---|---|---|
| With one or two of three nodes dead, the page and `status` advised `node decommission`, which was refused or timed out | The advice ignored that command's conditions | `RemovalAdvice` names it only if the node's groups have a majority, and asks for a new node first if too few machines remain. A lost majority names the restore and the recovery |
| After a restart, they advised restarting the nodes that were starting | A starting node has no replicas yet, and so counted as down for its groups | A group whose missing replicas are all on starting nodes says that |
| The first report was green while requests failed | It has no rates | It is neutral, and says that it is measuring |
| The page was green above amber groups for a second after a pause | The summary looked only at the nodes | It counts the groups with a replica that is not ready |
| It stayed red after its cluster was replaced by a smaller one | The selected shard no longer existed, and the exception was taken for a dead node | The selection returns to shard 0 |
| A hot key with 150 line breaks made a row of 2,880 px, and a dead node had a lag of 0 | | A line break is shown as a symbol, and a node without a report has no lag |

For about a second after the oracle's node is killed, the page can still say that its node serves no transactions and cannot tell whether others do. That is true at that moment: without the oracle, a node cannot tell a dead peer that has not yet refused a connection from its own isolation.

**Tests.** `DeadNodeAdviceTest`, whose first case was an expected failure, and the last case of `tests/status-page.test.ts`. The lag of a dead node has no test.
