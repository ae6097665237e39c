# W62: `drain` reported success once its node stopped answering

**Found by** an independent tester of the operator's tools, a model, by reading.

**How it showed.** Against a fake node whose status requests failed after the drain had begun, the command printed "Node 0 leads no group". A real node may still lead then, if only its client port is unreachable.

**Cause.** A node without a status has a leader count of 0.

**Fix.** The wait continues while the node does not answer, and says so at its timeout. A tester of that fix, a model, showed the same false success after a restart, which ends a drain. The command now also requires that the node is still draining.

**Test.** `DrainCommandTest`, which failed before the fix, with the patch `operator-drain-silent-node`.

**Cost.** If the node dies during the drain, the command waits for its timeout.
