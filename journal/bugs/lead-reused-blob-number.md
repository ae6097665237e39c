# A blob file number that release 0.2.0 reused hid a loss after the upgrade

**Found by** the author of the [blob manifest](../blob-manifest.md), by reading. Confirmed by a test.

**How it showed.** Rows that referred to a lost file pointed into a new file with its number. No check noticed that until a read, or until
the file was rewritten up to 12 days later. Reads were refused, never wrong, but the replica counted as intact meanwhile.

**Cause.** The start without a manifest compared each row only with the size of its file.

**Fix.** That start also looks up each row's offset and key in the file's index (`ReusedNumberCheck`). Reading every blob would have taken
hours on a large store. A store that 0.3.0 or 0.4.0 has already upgraded has a manifest, and is left to the 12 days that began then.

**Test.** `BlobStoreTest#reportsALostFileWhoseNumberWasReusedWithoutAManifest`, with the patch `blob-manifest-reused-number`.

**Cost.** A start without a manifest reads all indexes, and scans the rows once more for every 2 million blobs. Not measured on a large store.
