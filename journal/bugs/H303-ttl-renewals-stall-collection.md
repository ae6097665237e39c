# H303: Renewals of a TTL take quadratic time to collect

**Found by** an independent tester, a model.

**Symptom.** After 40 values with a TTL were renewed 6,000 times each, 400 MB of deleted values of that shard were still on disk after 190 s, and the idle node used 0.5 to 1 core, in 3 of 3 runs. Without a TTL they were gone after 105 s.

**Cause.** By reading, `KeySteps.writeRows` does not name the previous version of a value with a TTL, so the store lists a covering row instead of the replaced row. For each of those, `GarbageCollector.Sweep.findCoveredRows` passes all earlier versions or their deletion markers.

**Fix.** A value or a tombstone covers all older rows of its key, so a sweep searches only from the newest one in each list. That search ends with the key, and seeks past the markers of earlier lists as a gap. This also covers a key that is put and deleted repeatedly, and the lists that 0.8.0 has written. Naming the replaced row would have covered neither. [The design](../skipped-rows.md) has the options, the costs and the measurements at ten times the size.

**Test.** `SkippedRowsTest#collectsRenewalsOfTtlAsCheaplyAsOtherVersions`. In the tester's script, the space is now free after 92 s, at 0.06 to 0.19 cores.
