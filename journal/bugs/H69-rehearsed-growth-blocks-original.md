# H69: a rehearsed growth of a copy stops the original single founder from starting

Fixed for data directories of 0.6.0 and later. It was an outage, and lost no data.

**Found by** an independent tester of the operator's tools, a model, on real processes: 2 of 2 runs, and 0 of 2 without the growth.

**Symptom.** A stopped single founder's directory is copied to another parent, and a node joins the copy. The original then waits without end as an old copy.

**Cause.** The copy's `node.meta` names the original's peers file, and `GrowthRecord` updates every file that it names. That protects a directory that has moved from an old copy at its earlier location.

**Fix.** The manual already has a rehearsal delete the copy's `counter.path`. Such a copy now reads the earlier peers files once, writes only its own, and forgets the others.

**Test.** `FounderCopyTest#originalStartsAfterARehearsedGrowthOfItsCopy`, with the mutant `founding-growth-record-rehearsal`. **Cost.** None.

**What remains** is part of [H67](H67-rehearsal-on-sibling-copies.md). A copy of an earlier release has no `counter.path` to delete, and its files equal those of a move, whose source must not serve alone.
`#originalOfRelease050StartsAfterARehearsedGrowthOfItsCopy` is that expected failure.
