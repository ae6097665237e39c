# An earlier release opened an upgraded store before its first flush

**Found by** an independent tester, a model: release 0.3.0 opened a directory on which 0.4.0 had just run. No harm was seen.

**Cause.** `RocksStore.checkFormatVersion` wrote the new version to the memtable only, while the log already held the new release's entries.

**Fix.** An upgrade flushes the version at once. Earlier releases also refuse the log, whose format has changed in this release.

**Test.** `RocksStoreTest#storesTheNewFormatVersionBeforeTheFirstFlush`, with the patch `storage-version-flush`.

**Cost.** One small flush per loop and upgrade.
