# Lead: an alias as presumed leader made the client's router throw

- **Found by** a model that read 0.4.0.
- **How it showed.** In a scripted cluster of 16 members whose node 0 was decommissioned, a configured alias answered a leader query. The next call threw `ArrayIndexOutOfBoundsException` on the client's thread.
- **Cause.** An endpoint that the map does not list keeps the node ID 0, and `Router.chooseFirstNode` looked that ID up in the grid.
- **Fix.** Only a call for a member goes through the client's row. An alias gets it directly.
- **Test.** `DispatcherTest#sendsDirectlyToAnAliasThatHasAnsweredAsTheLeader`.
- **Cost.** None.

Since the [health reports](../client-health.md) replaced the leader queries, only a member can become a presumed leader, so the check and its test are gone.
