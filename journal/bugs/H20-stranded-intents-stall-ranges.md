# H20: stranded intents made range checks stall a healthy loop

**Found by** an independent tester of client histories, a model.

**How it showed.** With 60,000 stranded steps on a shard, commits with one `check_range` made that loop miss its heartbeats, also if their ranges were unrelated. Commits on its other shards failed, and leaders changed 25 times in 20 s.

**Cause.** Each range check and scan visited every key in use on the shard, and a waiting check repeated that four times a second.

**Fix.** The first search among more than 256 keys builds a sorted index, which is kept until fewer than 128 are left. A check stops at the first stuck intent, since it waits for that one alone. A scan whose prefix covers the stranded keys still visits each of them once.

**Tests.** `StrandedRangeTest` counts the visited keys. Its first two tests fail without the index (`tools/mutations/transaction-range-index.patch`).

**Cost.** While the index exists, each key that comes into use costs a tree insertion.
