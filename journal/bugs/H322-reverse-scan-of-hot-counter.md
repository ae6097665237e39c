# H322: A reverse scan of a hot counter's partition is slow

**Found by** an independent tester, a model.

**Symptom.** From about second 70 of 5,000 adds a second to one counter, a reverse scan of its partition took 0.1 to 0.5 s, against 0.01 s forward. Ten of those a second delayed another shard's scans to 0.6 s, in 2 of 2 runs.

**Cause.** By reading, `RangeScanner.scanBackward` reaches a key from its oldest end, so one seek passes the deletion marker of every collected add. No deletion by a user is needed, unlike in [H304](H304-deleted-range-stalls-scans.md).

**Fix.** That of H304: the collector records the markers as a gap, which the scan seeks past. A reverse scan also ends with its range, so it no longer steps into the preceding key. [The design](../skipped-rows.md) has the options, the costs and the measurements at ten times the size.

**Test.** `DeletionMarkerScanTest#reverseScanPassesFewMarkersOfCollectedAdds`. In the tester's script, the median at ten scans a second is now 18 ms, for both shards.
