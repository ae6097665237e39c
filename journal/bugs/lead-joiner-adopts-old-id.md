# Lead: `Joiner.findNodeId` adopts a decommissioned ID

**Found by** an independent tester, a model, by reading. Confirmed.

**Symptom.** An empty node starts with `--join` at a decommissioned node's address, and the first peer has missed the decommission. The node takes the old ID,
and exits with 81 at this and every later start instead of joining under a new one. No data is at risk: its replicas start lost.

**Cause.** The joiner believed the first map that listed its address.

**Fix.** Before it adopts an ID, it also asks every `--join` address and every metadata replica of that map, and uses the newest answer. It cannot
require a leader, whose election may be waiting for this node. So if only outdated nodes answer, it still takes the old ID, and needs another empty directory.

**Test.** `JoinerTest#joinsUnderANewIdDespiteAnOutdatedPeer` failed before the fix.

**Cost.** A start with an empty disk and `--join` waits for one connect timeout if one of those nodes is silent.
