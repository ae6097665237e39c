# H661: A malformed envelope of 0.7.0 stayed unreadable while it was cached

**Suspected by** the author of [W303](W303-old-value-taken-for-envelope.md)'s fix, and **shown by** an independent tester, a model, on real processes. **Fixed,** except for one case.

A cluster went from 0.7.0 through 0.8.0 to this release within a minute. Point reads failed for 21 of 24 old values with the magic number, and `inspect` for all 4 such staged steps. Scans and backups were right.

**Cause.** Only a load from the store escapes a malformed envelope. The log's replay puts values in the cache, and so does the commit of an old staged step.

**Fix.** An envelope whose payload neither has its plain size nor begins like zstd takes the exact path: a load for a cached row, and the digest for a staged step. A cached read pays for comparing up to 16 bytes; I did not measure that.

**Left.** An old value with both magic numbers and a damaged frame still fails while it is cached. Finding it would decompress every cached value on the loop.

**Tests.** The two tests of `UnescapedValueTest` whose comments name H661. `#returnsACachedValueWithADamagedFrameUnchangedAfterAnUpgradeThroughRelease080` is the expected failure for the cached value. Its control, `#returnsMalformedEnvelopesUnchangedAfterAnUpgradeThroughRelease080`, loads the same value from the store.
