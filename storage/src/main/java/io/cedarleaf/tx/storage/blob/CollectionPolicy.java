package io.cedarleaf.tx.storage.blob;

import static java.util.Comparator.comparingDouble;

import io.cedarleaf.tx.storage.file.DiskBudget;
import io.cedarleaf.tx.storage.file.DiskBudget.Use;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import java.util.List;
import java.util.Optional;

/**
 * Decides which file to empty next, and how fast; see journal/blob-collector.md.
 *
 * <p>A store may hold 1.5 bytes of garbage per live byte, and as much as its share of the available
 * space. The pressure is the ratio of its garbage to that limit, and the speed is a power of the
 * pressure. So garbage settles where the collector keeps up, and no amount of free space is
 * special.
 */
final class CollectionPolicy {
  /** speed is that of a {@link CollectionPacer}. */
  record Victim(BlobFile file, double speed) {}

  static final double MAX_SPEED = 64;

  private static final double MIN_PRESSURE = 0.8;

  /** The garbage limit per live byte. With ample space, room for garbage spares most copies. */
  private static final double MAX_GARBAGE_RATIO = 1.5;

  /** Garbage that exceeds only that limit endangers no write, and so must cause no burst. */
  private static final double MAX_LIVE_PRESSURE = 1.2;

  /** A file with at most this live share is cheap enough to collect at any pressure. */
  private static final double CHEAP_LIVE_RATIO = 0.05;

  /** A fuller file frees too little for its copies, even on a full disk. */
  private static final double MAX_LIVE_RATIO = 0.9;

  /** Each flush seals a file, so files below this fraction of the full size are merged. */
  private static final int SMALL_FILE_DIVISOR = 16;

  private static final int MAX_SMALL_FILE_COUNT = 16;

  /** Throttles the rewriting of expired files to the size of this many full files per flush. */
  private static final int MAX_FLUSH_EXPIRED_FILE_COUNT = 4;

  /** So steep that the reserve changes the garbage limit only on a nearly full disk. */
  private static final double RESERVE_SLOPE = 8;

  private final BlobOptions options;
  private final BlobExpiry expiry;
  private final RetiredFiles retiredFiles;
  private volatile int storeCount = 1;

  // As of the last measureSpace.
  private double availableBytes;
  private double pressure;
  private volatile long totalLiveBytes;
  private double sweepSpeed = MAX_SPEED;

  /** The small files through this number are being merged. */
  private int newestMergedNumber;

  private long remainingExpiredBytes;

  CollectionPolicy(BlobOptions options, BlobExpiry expiry, RetiredFiles retiredFiles) {
    this.options = options;
    this.expiry = expiry;
    this.retiredFiles = retiredFiles;
  }

  /** Thread-safe. */
  void setStoreCount(int storeCount) {
    this.storeCount = storeCount;
  }

  void resetExpiryThrottle() {
    remainingExpiredBytes = (long) MAX_FLUSH_EXPIRED_FILE_COUNT * options.fileBytes();
  }

  /** files are all that are not retired. Precedes the other methods. Blocks. */
  void measureSpace(List<BlobFile> files) {
    LogDirectory directory = options.directory();
    availableBytes =
        directory.getCapacityBytes() == 0
            ? Double.MAX_VALUE
            : (double) Math.max(0, directory.getAvailableBytes()) / storeCount;
    double sizeBytes = 0;
    double liveBytes = 1;
    for (BlobFile file : files) {
      sizeBytes += file.usage.getSizeBytes();
      liveBytes += file.usage.getLiveBytes();
    }
    totalLiveBytes = (long) liveBytes;
    double garbageBytes = sizeBytes - liveBytes;
    double spaceBytes = 1 + limitSpace(availableBytes + retiredFiles.sumSizeBytes());
    double livePressure = garbageBytes / (MAX_GARBAGE_RATIO * liveBytes);
    pressure = Math.max(Math.min(livePressure, MAX_LIVE_PRESSURE), garbageBytes / spaceBytes);
    sweepSpeed = Math.clamp(2 * sizeBytes / Math.min(liveBytes, spaceBytes), 2, MAX_SPEED);
  }

  /** Thread-safe. */
  long getTotalLiveBytes() {
    return totalLiveBytes;
  }

  /** Falls to 0 just above the reserve, so that garbage never keeps a node refusing new data. */
  private double limitSpace(double freeBytes) {
    long reserveBytes = DiskBudget.computeReserveBytes(options.directory());
    double resumeBytes = (double) Use.NEW_DATA.computeResumeBytes(reserveBytes) / storeCount;
    return Math.clamp(RESERVE_SLOPE * (freeBytes - resumeBytes), 0, freeBytes);
  }

  /** Returns the speed at which a sweep of all files ends before half the limit is written. */
  double getSweepSpeed() {
    return sweepSpeed;
  }

  /** A file stays until a flush, so the copies since then may take only half of the space. */
  boolean hasSpaceForCopies(BlobFile file) {
    long liveBytes = file.usage.getLiveBytes();
    return liveBytes == 0 || retiredFiles.sumCopiedBytes() + 2.0 * liveBytes <= availableBytes;
  }

  /** Returns whether deleting freedBytes would add so much space that it must not wait. */
  boolean isFlushUrgent(long freedBytes) {
    return 2.0 * freedBytes > availableBytes;
  }

  /** candidates are in the order of their numbers. */
  Optional<Victim> selectVictim(List<BlobFile> candidates) {
    double speed = Math.min(pressure * pressure * pressure * pressure, MAX_SPEED);
    double routineSpeed = Math.max(1, speed);
    return findEmptiest(candidates)
        .filter(file -> file.usage.getLiveRatio() <= CHEAP_LIVE_RATIO)
        .or(() -> findSmallFile(candidates))
        .or(() -> findExpiredFile(candidates))
        .map(file -> new Victim(file, routineSpeed))
        .or(() -> findPressureVictim(candidates).map(file -> new Victim(file, speed)));
  }

  static Optional<BlobFile> findEmptiest(List<BlobFile> files) {
    return files.stream().min(comparingDouble(file -> file.usage.getLiveRatio()));
  }

  /** Emptying a segment frees nothing while the log retains it, as for a peer that is down. */
  private Optional<BlobFile> findPressureVictim(List<BlobFile> candidates) {
    return pressure < MIN_PRESSURE
        ? Optional.empty()
        : findEmptiest(candidates.stream().filter(file -> !file.isRetainedByLog()).toList())
            .filter(file -> file.usage.getLiveRatio() <= MAX_LIVE_RATIO);
  }

  private Optional<BlobFile> findSmallFile(List<BlobFile> candidates) {
    int smallBytes = options.fileBytes() / SMALL_FILE_DIVISOR;
    List<BlobFile> smallFiles =
        candidates.stream().filter(file -> file.usage.getSizeBytes() < smallBytes).toList();
    if (smallFiles.size() > MAX_SMALL_FILE_COUNT) {
      newestMergedNumber = smallFiles.getLast().number;
    }
    return smallFiles.stream().findFirst().filter(file -> file.number <= newestMergedNumber);
  }

  /** Returns the oldest expired file, and charges it to the throttle. */
  private Optional<BlobFile> findExpiredFile(List<BlobFile> candidates) {
    Optional<BlobFile> oldest =
        candidates.stream()
            .findFirst()
            .filter(file -> remainingExpiredBytes > 0 && expiry.isExpired(file));
    oldest.ifPresent(file -> remainingExpiredBytes -= file.usage.getSizeBytes());
    return oldest;
  }
}
