# W26: a client committed to a foreign cluster among its endpoints

- **Found by** an earlier review by a model, and reproduced by an independent tester, a model.
- **How it showed.** With no cluster ID, one foreign endpoint, and its own three 2 s late, a client committed ten times to the foreign cluster, also after its own had answered.
- **Cause.** The client bound itself 600 ms after the first answer, and reported a mix only until then.
- **Fix.** An endpoint's first answer is checked whenever it comes, and a mix fails the client for good. The Java client probes one unchecked endpoint a second, and only avoids an address that its own cluster lists as a member. While more endpoints are pending than have answered, both clients wait a third of the timeout.
- **Second fix.** The first fix left the commits before any right endpoint had answered, and argued that a client cannot tell them from an outage. A second reader, a model, refuted that: a foreign cluster's map does not list the silent endpoints. Both clients now bind only once each endpoint has answered or is in the map, and keep asking for both. The Java client also drops the batches that wait for a node's batch delay, when it detects a mix and when their connection breaks. They had gone to a new connection whose cluster was unchecked.
- **Third fix.** The second fix blocked every new client, and `status`, while a node that was listed by an alias beside advertised addresses was dead. An independent tester, a model, found that regression. A blocked client now probes the nodes of the map, and each unreachable one, decommissioned or not, accounts for one silent endpoint. Resolving names was rejected: it recognizes no proxy or second interface, and a dead machine's name may be gone.
- **Fourth fix.** An independent tester of the clients, a model, showed that the third fix let both clients commit to any healthy foreign cluster that had ever decommissioned a node, in 3 of 3 runs each. A dead node that the list named by its advertised address also accounted for a second silent endpoint. Neither kind of node counts now, so a list with an alias of a decommissioned node needs a correction or `clusterId`. The two tests of each client failed before.
- **Open after that.** The map proves nothing if the answering endpoint is absent from it too. In history A, the list has a proxy of a foreign node and a silent proxy of a right one. In history B, it has proxies of two nodes of one cluster, one of them down. The client receives the same bytes, and must serve in B, where only a minority has failed. So in A it commits to the foreign cluster until the right endpoint answers. The same holds if A has a foreign cluster with a dead node and a silent right endpoint, and B one cluster whose dead node is listed by an alias. The `clusterId` option supplies the missing fact.
- **Rejected at first.** Binding once a majority of the endpoints is accounted for would tolerate a stale address, but commit to a foreign cluster that has most of the list.
- **Fifth fix.** That [majority now defines the client's cluster](../cluster-identity.md), and replaces the second to fourth fix. History B waits, unless the client has a cluster ID.
- **Tests.** `ClusterBindingTest` and `tests/cluster-id.test.ts`, each with a test of a foreign alias, which failed before the fifth fix, and a test of a dead node behind an alias, which failed before the third fix. Their cases of a late foreign endpoint now use aliases, since the client no longer binds otherwise. The simulation's clients set the cluster ID if they list nodes that have yet to join.
- **Cost.** Without `clusterId`, a new client serves nothing while half of its endpoints or more are silent and absent from the map.
