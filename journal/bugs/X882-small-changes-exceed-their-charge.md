# X882, P883: Pages of small changes took nine times their charge

**Found by** an independent tester, a model, on real processes. **Fixed.**

**Symptom.** Sixteen concurrent reads of 4 MiB of a feed of small adds ended a node with 512 MiB of heap (X882). A Java consumer of such a feed held five times its documented limit (P883). Nodes of 0.8.0 survived.

**Cause.** Both counted serialized bytes, but a parsed change of 19 bytes takes about 170. In 0.8.0 a page was merged in the turn of its last reply. Since [merges take turns](../feed-prefetch.md), the parsed replies of all requests are live together.

**Fix.** `ObjectSizes` adds 160 bytes for each transaction, change, record and log entry. The entry node and the leader charge that, and the Java reader divides its buffer by the heap of its last page.

**Cost.** A page of saves is charged about half as much again, so a node that is short of memory refuses pages sooner.

**Tests.** `FeedMemoryTest#smallChangesAreChargedForTheirObjects`, with the mutant `feed-object-charge`, and `FeedPageSizerTest`.
