# L18: read errors made intact values lost for good

**Found by** reading, and then shown on real processes by an independent tester of damaged disks, a model, in release 0.4.0.

**How it showed.** Reads of the blob files failed with `ENOMEM` on all three nodes. The operator accepted the loss, and 30 of 30 intact
values stayed `VALUE_LOST` after the errors had ended.

**Cause.** `BlobDiscarder` replaced the reference of every blob that it could not read with one to file 0. The collector then deleted the file.

**Options.** Telling `ENOMEM` from `EIO` needs the errno, which the JDK hides, and would not suffice: `EIO` is often transient too. Refusing to
give up an unreadable blob would let one bad sector on each replica block the shard for good. Neither was built.

**Fix.** A blob whose read fails keeps its location, with the file number negated. The value is lost for readers as before, but the
collector keeps the file, and `UnreadableValueRestorer` repeats the read every 10 s. The peers then fetch the value as they fetch any
lost one. A blob that fails its checksum is given up as before.

**Test.** `UnreadableValueTest`, with the patches `repair-unreadable-blob-*`.

**Cost.** Such a file, and the deleted values in it, stay until the value returns or is overwritten. The store's format is now 6.
