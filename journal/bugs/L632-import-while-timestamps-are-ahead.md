# L632: `import` omits live values while timestamps are ahead

**Found by** an independent tester, a model, as a variant of [L303](L303-start-with-future-clocks.md).

**How it showed.** A value with a TTL of 1 h was exported. The cluster then started once with clocks 8 h ahead, which were corrected. `import` exited with 0, counted the value as expired, and did not store it.

**Cause.** `ImportClock` compares `expires_at` with the cluster's timestamp, which is ahead of the true time until it has lost the error at 10%. By the same computation, a longer TTL is shortened by that lead.

**Fix.** `import` compares with the cluster's date: its timestamp minus the lead. It takes the clock history from a shard's description, which the write right now permits. A rerun accepts both the line's own `expires_at` and the one that an import stores.

**Cost.** A file does not say whether its timestamps were ahead. If they were, its values now expire late by that lead, and one that expired within the lead is imported. That was the safe side. Since the fix of [L791](L791-copies-of-lagging-timestamps.md), an export has dates.

**Test.** `ImportClockTest`.
