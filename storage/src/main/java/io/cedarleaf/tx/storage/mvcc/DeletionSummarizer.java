package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.mvcc.RecordReader.RangeProgress;
import io.cedarleaf.tx.storage.shard.PendingRanges;
import org.jspecify.annotations.Nullable;

/**
 * Passes the keys of a partition with many new tombstones once, in the background. So every replica
 * has their summaries before a scan or a range check needs them.
 */
final class DeletionSummarizer {
  private static final int SLOT_COUNT = 16;
  private static final int MIN_DELETION_COUNT = 256;

  /** Where deletions are sparser than this, they leave no long runs. */
  private static final int MAX_KEYS_PER_DELETION = 4;

  /** The range of one partition's tombstones since its last pass. */
  private static final class Deletions {
    EncodedKey firstKey;
    EncodedKey lastKey;

    /** A deletion in another partition of the slot lowers it, so a frequent one keeps the slot. */
    long count = 1;

    Deletions(EncodedKey key) {
      firstKey = key;
      lastKey = key;
    }
  }

  private final int group;
  private final AsyncStore store;
  private final @Nullable Deletions[] slots = new Deletions[SLOT_COUNT];
  private int nextSlot;
  private boolean isRunning;
  private boolean stopped;

  DeletionSummarizer(int group, AsyncStore store) {
    this.group = group;
    this.store = store;
  }

  void recordDeletion(EncodedKey key) {
    // The low bits select the shard.
    int slot = (key.getPartitionHash() >>> (Integer.SIZE - Byte.SIZE)) % SLOT_COUNT;
    Deletions deletions = slots[slot];
    if (deletions == null) {
      slots[slot] = new Deletions(key.copy());
    } else if (deletions.firstKey.getPartitionHash() != key.getPartitionHash()) {
      slots[slot] = --deletions.count == 0 ? null : deletions;
    } else {
      deletions.count++;
      if (key.compareTo(deletions.lastKey) > 0) {
        deletions.lastKey = key.copy();
      } else if (key.compareTo(deletions.firstKey) < 0) {
        deletions.firstKey = key.copy();
      }
    }
  }

  /** Starts the next due pass, unless one is running. */
  void startPass() {
    for (int count = 0; count < SLOT_COUNT && !isRunning && !stopped; count++) {
      Deletions deletions = slots[nextSlot];
      if (deletions != null && deletions.count >= MIN_DELETION_COUNT) {
        slots[nextSlot] = null;
        isRunning = true;
        passKeys(
            RecordKey.prependGroup(group, deletions.firstKey).getStart(),
            RecordKey.prependGroup(group, deletions.lastKey).createEnd(),
            MAX_KEYS_PER_DELETION * deletions.count);
      }
      nextSlot = (nextSlot + 1) % SLOT_COUNT;
    }
  }

  void stop() {
    stopped = true;
  }

  private void passKeys(byte[] firstRow, byte[] endRow, long remainingKeyCount) {
    store.loadRange(
        view ->
            new RecordReader(group, view, PendingRanges.NONE).summarizeDeletions(firstRow, endRow),
        (RangeProgress progress) -> {
          long keyCount = remainingKeyCount - RecordReader.MAX_SKIPPED_KEY_COUNT;
          if (progress.nextRow() != null && keyCount > 0 && !stopped) {
            passKeys(progress.nextRow().toByteArray(), endRow, keyCount);
          } else {
            isRunning = false;
            startPass();
          }
        },
        /* damageCallback= */ () -> isRunning = false);
  }
}
