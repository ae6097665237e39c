# W29: `cluster start` created an empty cluster in a directory that had held one

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The first start timed out, and the cluster formed and committed afterwards. With the nodes' directories missing, the
next start exited with 0, and the committed note was absent.

**Cause.** The permission to found was stored twice: as `founding.request` in node 0's directory, which that node deletes when it founds, and as
`cluster.founding`, which only a later successful command deleted.

**Fix.** `cluster.founding` is gone. A start requests a founding only if `cluster.json` does not exist, and continues one only while node 0's request does.
Deleting the second file in `cluster stop` as well would have missed a kill or a reboot.

A related suspicion held too: the settings were read before the lock, so a start could overwrite the larger node count that a concurrent one had
just stored. The start now compares them under the lock, and refuses.

**Tests.** `ClusterStartTest#doesNotRecreateClusterThatFormedAfterTheTimeout` and `#keepsNodeThatConcurrentStartHasAdded`.

**Cost.** None.
