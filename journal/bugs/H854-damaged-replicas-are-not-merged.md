# H854: a shard refuses requests if table files are damaged on every replica

**Found by** earlier reviews, by models ([outages-without-an-operator.md](../outages-without-an-operator.md)), as a part of [H17](H17-stalls-for-safety.md). **Open.**

**Symptom.** Each replica has a damaged table file, in different rows. Together they hold every row, but the shard refuses all requests.

**Cause.** A repair copies one whole intact replica, and there is none.

**The obvious fix is unsafe.** It takes each key from a replica that can read it. But A's unreadable block may hold the deletion of k, so that A offers the older value, and the merge revives k.
A safe merge must compare all replicas at one applied index, with the key range of each unreadable block. A damaged replica applies no entry, so the three are usually at different indexes. This was not built.

**Test.** `KnownOutagesTest#servesReadsIfEachReplicaHasAnotherDamagedRow` is an expected failure.
