# X5: a burst of staging requests overshot the staging limit

**Found by** an independent tester of the resource limits, a model.

**How it showed.** 1,500 concurrent requests of 700 adds took `staged` to between 240 and 475 MiB, against a limit of 114 MiB. Nodes halted, or refused every request, also aborts and also after a restart.

**Cause.** A leader tested for room, but reserved none, and steps were charged only after they had been applied. Followers had no say. An overshoot counted against every other use of the budget, so the aborts that could have ended it were refused.

**Fix.**

- The home and each participant reserve before they accept a request, and release when it is applied, refused or timed out, or when the leadership ends. A reservation is four times the expected memory, because the leaders on the other nodes of a replica set see the same free room.
- A follower whose node is full tells its leader every 100 ms, which then refuses staging for 500 ms. This bounds a node that follows the leaders of many other nodes.
- Staged bytes above their third take no room from other uses, so a node that is over the limit, as after an upgrade, still reads, commits and aborts.

A second tester, a model, found two new bugs in the first version. It also charged a staging request one credit per five steps, so that a burst would wait at its entry node; requests for a shard that was down then held the credits that scans need, and that part was undone. And it always demanded room for the whole reservation, so an idle node refused the last part of a legal transaction with 32 MiB of keys; now the only request in progress needs just some room. `requestThatWaitsForItsShardDelaysNoScan` and `onlyRequestInProgressPassesWhileTheShareHasRoom` show them.

The limit is still not exact: each node can exceed it by one request, so that one of the largest size passes, and a follower reports only once it is full. A fixed quota per shard would be exact, but would refuse a legal transaction with 32 MiB of keys.

**Tests.** In `StagingBudgetTest`: `concurrentRequestsDoNotExceedTheStagedShare` (which fails with a reservation of zero bytes, as before the fix), `refusesStepsWhileTheShareOfAFollowerIsFull`, `readsAndCommitsWhileStagedStepsExceedTheWholeBudget`, and two tests of the release.

**Cost.** Concurrent large staging requests get `OVERLOADED` sooner. One node with a small heap limits the staging of all its shards. The protocol between nodes has a new call.
