package io.cedarleaf.tx.transaction.read;

import io.cedarleaf.tx.transaction.intent.Access;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.intent.Settler;
import io.cedarleaf.tx.transaction.intent.Waiter;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The reads that wait for the intents on one key. They share one pass over those intents per turn:
 * after a stall a hot counter has thousands of both, so work or memory per pair is not affordable.
 */
final class ReadQueue implements Waiter {
  private static final int MAX_SCANNED_USE_COUNT = 8;

  final KeyState key;
  private final Settler settler;
  private final PriorityQueue<SnapshotRead> reads =
      new PriorityQueue<>(Comparator.comparingLong(SnapshotRead::getSnapshot));
  private long highestSnapshot;
  private boolean changed;

  /** The lowest snapshot that was blocked at the last pass. */
  private long blockedTimestamp = Long.MAX_VALUE;

  /** An intent that has this queue as a waiter. */
  private @Nullable Intent awaitedIntent;

  ReadQueue(KeyState key, Settler settler) {
    this.key = key;
    this.settler = settler;
  }

  /** May return true for a read that is not blocked; a queue then releases it in the same turn. */
  static boolean mayBeBlocked(KeyState key, long snapshot) {
    if (key.getUseCount() > MAX_SCANNED_USE_COUNT) {
      return true;
    }
    for (KeyUse use : key.getUses()) {
      if (findBlockingIntent(use, snapshot) != null) {
        return true;
      }
    }
    return false;
  }

  void addRead(SnapshotRead read) {
    reads.add(read);
    highestSnapshot = Math.max(highestSnapshot, read.getSnapshot());
    changed = true;
  }

  /** Returns a timestamp below which no intent on the key blocks a read. */
  long getBlockedTimestamp() {
    return blockedTimestamp;
  }

  boolean isEmpty() {
    return reads.isEmpty();
  }

  /** An empty queue must be resumed too, or it would not wait for awaitedIntent again. */
  @Override
  public boolean isActive() {
    return true;
  }

  @Override
  public void resume() {
    awaitedIntent = null;
    changed = true;
  }

  /** Settles the intents that block a read, and releases the reads that none blocks. */
  void releaseReads() {
    if (changed && !reads.isEmpty()) {
      changed = false;
      awaitIntents();
    }
    while (!reads.isEmpty() && canRemove(reads.element())) {
      reads.remove().removeBlocker();
    }
  }

  private void awaitIntents() {
    Intent lowest = null;
    for (KeyUse use : key.getUses()) {
      Intent intent = findBlockingIntent(use, highestSnapshot);
      if (intent != null) {
        settler.settleForReader(intent, highestSnapshot);
        if (lowest == null || intent.getBlockedTimestamp() < lowest.getBlockedTimestamp()) {
          lowest = intent;
        }
      }
    }
    // No read can proceed before lowest is released or pushed.
    if (lowest != null && !lowest.equals(awaitedIntent)) {
      lowest.addWaiter(this);
      awaitedIntent = lowest;
    }
    blockedTimestamp = lowest == null ? Long.MAX_VALUE : lowest.getBlockedTimestamp();
  }

  private boolean canRemove(SnapshotRead read) {
    return read.getSnapshot() < blockedTimestamp || !read.isActive();
  }

  private static @Nullable Intent findBlockingIntent(KeyUse use, long snapshot) {
    return use.access != Access.CHECK
            && use.claim instanceof Intent intent
            && intent.getBlockedTimestamp() <= snapshot
        ? intent
        : null;
  }
}
