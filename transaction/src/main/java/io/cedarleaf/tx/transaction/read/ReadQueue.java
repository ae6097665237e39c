package io.cedarleaf.tx.transaction.read;

import io.cedarleaf.tx.api.Access;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.intent.Settler;
import io.cedarleaf.tx.transaction.intent.Waiter;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The reads that wait for the intents on one key. They share each pass over those intents: after a
 * stall a hot counter has thousands of both, so work or memory per pair is not affordable.
 */
final class ReadQueue implements Waiter {
  private static final int MAX_SCANNED_USE_COUNT = 8;

  final KeyState key;
  private final Settler settler;
  private final PriorityQueue<SnapshotRead> reads =
      new PriorityQueue<>(Comparator.comparingLong(SnapshotRead::getSnapshot));
  private long highestSnapshot;
  private boolean changed;

  /** Whether all reads have sent a stall notice, except those in newReads. */
  private boolean isStalled;

  private final List<SnapshotRead> newReads = new ArrayList<>();

  /** Includes every intent that blocks a read at collectedSnapshot. */
  private final List<Intent> blockers = new ArrayList<>();

  private long collectedSnapshot;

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
    for (int index = 0; index < key.getUseCount(); index++) {
      if (findBlockingIntent(key.getUse(index), snapshot) != null) {
        return true;
      }
    }
    return false;
  }

  void addRead(SnapshotRead read) {
    reads.add(read);
    if (isStalled) {
      newReads.add(read);
    }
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

  /** Must follow releaseReads. */
  void sendStallNotices(Leadership leadership) {
    boolean wasStalled = isStalled;
    isStalled = awaitedIntent != null && awaitedIntent.isStalled(leadership);
    if (isStalled) {
      (wasStalled ? newReads : reads).forEach(SnapshotRead::sendStallNotice);
    }
    newReads.clear();
  }

  private void awaitIntents() {
    // Whatever blocks collectedSnapshot blocks every later read too, so the newer intents of a hot
    // key can wait for the next collection.
    Intent lowest = key.getUseCount() > MAX_SCANNED_USE_COUNT ? pruneBlockers() : null;
    // mutation transaction-read-later-intents: replace condition with `collectedSnapshot == 0 ||
    // key.getUseCount() <= MAX_SCANNED_USE_COUNT`
    if (lowest == null) {
      collectBlockers();
      lowest = pruneBlockers();
    }
    // No read can proceed before lowest is released or pushed.
    if (lowest != null && !lowest.equals(awaitedIntent)) {
      lowest.addWaiter(this);
      awaitedIntent = lowest;
    }
    blockedTimestamp = lowest == null ? Long.MAX_VALUE : lowest.getBlockedTimestamp();
  }

  private void collectBlockers() {
    blockers.clear();
    collectedSnapshot = highestSnapshot;
    for (int index = 0; index < key.getUseCount(); index++) {
      Intent intent = findBlockingIntent(key.getUse(index), collectedSnapshot);
      if (intent != null) {
        settler.settleForReader(intent, collectedSnapshot);
        blockers.add(intent);
      }
    }
  }

  /** Removes the intents that no longer block, and returns the one that blocks the most reads. */
  private @Nullable Intent pruneBlockers() {
    Intent lowest = null;
    for (int index = blockers.size() - 1; index >= 0; index--) {
      Intent intent = blockers.get(index);
      if (intent.isReleased() || intent.getBlockedTimestamp() > collectedSnapshot) {
        blockers.set(index, blockers.getLast());
        blockers.removeLast();
      } else if (lowest == null || intent.getBlockedTimestamp() < lowest.getBlockedTimestamp()) {
        lowest = intent;
      }
    }
    return lowest;
  }

  private boolean canRemove(SnapshotRead read) {
    return read.getSnapshot() < blockedTimestamp || !read.isActive();
  }

  private static @Nullable Intent findBlockingIntent(KeyUse use, long snapshot) {
    // mutation transaction-read-proposed-flip: replace `Intent intent` with `Intent intent &&
    // !intent.isHomeIntent`
    return use.access != Access.CHECK
            && use.claim instanceof Intent intent
            && intent.getBlockedTimestamp() <= snapshot
        ? intent
        : null;
  }
}
