package io.cedarleaf.tx.storage.blob;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/** The files that the collector has emptied, until no crash and no view needs them. Thread-safe. */
final class RetiredFiles {
  /** A file to which no row refers since retirement number sequence. */
  private record RetiredFile(
      BlobFile file, long sequence, long copiedBytes, Predicate<Integer> groupFilter) {}

  /** Keeps the files that a reader may find references to from now on. */
  final class FilePin implements AutoCloseable {
    private final long startRetirementCount = retirementCount;
    private volatile int newestFileNumber = Integer.MAX_VALUE;

    /** A long export must not keep the garbage of the files that follow it. */
    void excludeLaterFiles() {
      newestFileNumber = catalog.getNewestNumber();
    }

    @Override
    public void close() {
      pins.remove(this);
    }

    private boolean keepsFile(RetiredFile retired) {
      return startRetirementCount < retired.sequence() && retired.file().number <= newestFileNumber;
    }
  }

  private final BlobCatalog catalog;
  private final BlobExpiry expiry;
  private final GarbageMarks garbageMarks;
  private final Set<FilePin> pins = ConcurrentHashMap.newKeySet();
  private final Map<Integer, RetiredFile> filesByNumber = new ConcurrentSkipListMap<>();
  private volatile long retirementCount;

  RetiredFiles(BlobCatalog catalog, BlobExpiry expiry, GarbageMarks garbageMarks) {
    this.catalog = catalog;
    this.expiry = expiry;
    this.garbageMarks = garbageMarks;
  }

  FilePin openPin() {
    var pin = new FilePin();
    pins.add(pin);
    return pin;
  }

  /** No row may refer to file any more. Called by the collector alone. */
  void retireFile(BlobFile file, long copiedBytes, Predicate<Integer> groupFilter) {
    long sequence = retirementCount + 1;
    file.markRetired();
    filesByNumber.put(file.number, new RetiredFile(file, sequence, copiedBytes, groupFilter));
    retirementCount = sequence;
  }

  long getRetirementCount() {
    return retirementCount;
  }

  boolean isEmpty() {
    return filesByNumber.isEmpty();
  }

  long sumSizeBytes() {
    return filesByNumber.values().stream()
        .mapToLong(retired -> retired.file().usage.getSizeBytes())
        .sum();
  }

  long sumCopiedBytes() {
    return filesByNumber.values().stream().mapToLong(RetiredFile::copiedBytes).sum();
  }

  /**
   * Deletes those of the first flushedCount retired files that no pin keeps. One call at a time.
   *
   * @param missingGroups the flush has not replaced their earlier rows, which a start may recover
   */
  void deleteFiles(long flushedCount, Set<Integer> missingGroups) throws IOException {
    List<BlobFile> files =
        filesByNumber.values().stream()
            .filter(retired -> retired.sequence() <= flushedCount)
            .filter(retired -> pins.stream().noneMatch(pin -> pin.keepsFile(retired)))
            .filter(retired -> missingGroups.stream().noneMatch(retired.groupFilter()))
            .map(RetiredFile::file)
            .toList();
    catalog.removeFiles(files);
    for (BlobFile file : files) {
      // mutation erasure-expired-segment-reuse: replace `!expiry.isExpired(file)` with `true`
      file.deleteFile(/* isReusable= */ !expiry.isExpired(file));
      garbageMarks.removeMarks(file.number);
      filesByNumber.remove(file.number);
    }
  }
}
