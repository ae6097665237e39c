package io.cedarleaf.tx.transaction.intent;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.shard.PendingRanges;
import io.cedarleaf.tx.storage.shard.PendingRanges.DeletedRange;
import io.cedarleaf.tx.storage.shard.ShardStore.MaskedKeys;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.RangeExpansion;
import io.cedarleaf.tx.transaction.proto.RangeExpansion.MaskedKey;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes the tombstones of a leader's pending ranges: one batch at a time for the oldest range, and
 * at once for a key that a validation uses. So a masked key gets no other write before its
 * tombstone.
 */
public final class RangeExpander {
  private final Leadership leadership;
  private final KeyCache keys;

  /** The keys whose single expansion is proposed, but not applied. */
  private final Multiset<EncodedKey> proposedKeys = HashMultiset.create();

  /** During a search, the keys whose single expansion it may miss. */
  private @Nullable Set<EncodedKey> expandedKeys;

  /** The range that is being expanded, and the first of its keys that no batch has covered. */
  private @Nullable DeletedRange currentRange;

  private @Nullable EncodedKey nextKey;
  private boolean isBatchRunning;

  public RangeExpander(Leadership leadership, KeyCache keys) {
    this.leadership = leadership;
    this.keys = keys;
  }

  /** Makes key absent if it is masked. Every later proposal follows its tombstone in the log. */
  public void expandKey(KeyState key) {
    long timestamp = keys.findMaskTimestamp(key);
    if (timestamp == 0) {
      return;
    }
    leadership.context.countEvent(Event.RANGE_KEY_EXPANDED_FOR_VALIDATION);
    EncodedKey copy = key.key.copy();
    proposedKeys.add(copy);
    if (expandedKeys != null) {
      // mutation range-expansion-during-search: delete statement
      expandedKeys.add(copy);
    }
    proposeExpansion(
        RangeExpansion.newBuilder()
            .setTimestamp(timestamp)
            .addKeys(createMaskedKey(copy, key.kind, key.expiresAt)),
        () -> proposedKeys.remove(copy));
    key.applyWrite(RecordKind.ABSENT, /* delta= */ 0, /* ttlInterval= */ 0, timestamp);
  }

  public void tick() {
    PendingRanges pending = leadership.state.pendingRanges.getRanges();
    if (isBatchRunning || pending.isEmpty()) {
      return;
    }
    isBatchRunning = true;
    DeletedRange range = currentRange == null ? pending.ranges().getFirst() : currentRange;
    currentRange = range;
    var remainder =
        new KeyRange(requireNonNullElse(nextKey, range.keys().start()), range.keys().end());
    expandedKeys = new HashSet<>(proposedKeys.elementSet());
    leadership.store.findMaskedKeys(
        new DeletedRange(remainder, range.timestamp()),
        leadership.context.options.batchKeyCount(),
        leadership.guardCallback(found -> proposeBatch(range, found)));
  }

  private void proposeBatch(DeletedRange range, MaskedKeys found) {
    var expansion = RangeExpansion.newBuilder().setTimestamp(range.timestamp());
    found
        .headsByKey()
        .forEach(
            (key, head) -> {
              // A second tombstone would replace a newer write in the record index.
              if (!requireNonNull(expandedKeys).contains(key)) {
                expansion.addKeys(createMaskedKey(key, head.kind(), head.expiresAt()));
              }
            });
    expandedKeys = null;
    nextKey = found.nextKey();
    if (nextKey == null) {
      expansion.setFinishedRangeStart(range.keys().start().toByteString());
      currentRange = null;
    }
    leadership.context.countEvent(Event.RANGE_BATCH_EXPANDED);
    proposeExpansion(expansion, this::finishBatch);
  }

  /** The batches of one range are a tick apart, which leaves the loop to other work. */
  private void finishBatch() {
    isBatchRunning = false;
    if (currentRange == null) {
      leadership.context.deferTask(this::tick);
    }
  }

  private void proposeExpansion(RangeExpansion.Builder expansion, Runnable callback) {
    leadership.proposals.propose(
        Command.newBuilder().setExpandRange(expansion),
        _ -> {
          for (MaskedKey masked : expansion.getKeysList()) {
            KeyState key = keys.findKey(EncodedKey.parseBytes(masked.getKey()));
            // mutation range-expansion-cached-key: replace condition with `false`
            if (key != null) {
              key.applyWrite(
                  RecordKind.ABSENT,
                  /* delta= */ 0,
                  /* ttlInterval= */ 0,
                  expansion.getTimestamp());
            }
          }
          callback.run();
        });
  }

  private static MaskedKey createMaskedKey(EncodedKey key, RecordKind kind, long expiresAt) {
    return MaskedKey.newBuilder()
        .setKey(key.toByteString())
        .setKind(kind)
        .setExpiresAt(expiresAt)
        .build();
  }
}
