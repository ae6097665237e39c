# L22: a single founder's old copy served alone

**Found by** an independent tester of replication and membership, a model, on real processes.

**Symptom.** A single founder grows, and its first joiner is decommissioned. Its data directory is restored from before the growth, and an empty node starts at
the first joiner's address. The founder serves its old data, and commits.

**Cause.** The founder updated its peers file only while it was a sole voter, so the file listed only the first joiner. And `StoredMapCheck.verifyMap` took
an answer without a map for proof that the cluster had not grown.

**Fix.** The founder rewrites the file with every map, and records that map's version once `node.meta` holds it and before any loop uses it. A directory with an
older map is then provably a copy. It waits for a map in which it is no sole voter, whoever else answers. The version is written second because a crash between the two
writes must not make a current directory look old.

**The lead on `verifyMap`,** that removing a dead address from the file as documented has the same result, was right, and has the same fix.

**Not fixed:** a copy from before 0.3.0 at a location without the file ([L24](L24-undetectable-rollbacks.md)).

**Tests.** The three tests of `FounderCopyTest` failed before the fix.

**Cost.** On a single founder, one more small file and two syncs for each map. The file has a new line; files without it are read as before.
