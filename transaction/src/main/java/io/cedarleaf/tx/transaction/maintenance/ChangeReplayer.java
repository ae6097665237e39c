package io.cedarleaf.tx.transaction.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.transaction.intent.RangeIndex;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.ReplayCommand;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import io.cedarleaf.tx.transaction.state.ChangeCompactor;
import io.cedarleaf.tx.transaction.state.EffectWriter;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.ProposalQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A standby leader's conversion of a primary's changes to the effects that commits would have had.
 * Those name what each write replaces, so it needs the heads of the keys.
 */
final class ChangeReplayer {
  /** Each read of the store, and each key of a batch, is compared with every pending range. */
  private static final int MAX_PENDING_RANGE_COUNT = 64;

  /** A fold repeats its key. One that is left out is made at a later add to that counter. */
  private static final int MAX_FOLD_BYTES = 1 << 20;

  private final Leadership leadership;
  private boolean isBatchRunning;

  ChangeReplayer(Leadership leadership) {
    this.leadership = leadership;
  }

  /**
   * Returns false if it applies nothing. Otherwise calls back after batch, or a prefix of it, or
   * sends a refusal to responder.
   */
  boolean tryReplayBatch(ChangeBatch batch, Responder responder, Runnable callback) {
    return !isBatchRunning
        && leadership.state.maintenance.acceptsChanges(batch.getStart(), batch.getEnd())
        && new Replay(responder, callback).tryStart(batch);
  }

  /** One batch, from its arrival to its application. */
  private final class Replay {
    private final Responder responder;
    private final Runnable callback;
    private final ReplayCommand.Builder command = ReplayCommand.newBuilder();
    private final List<FeedTransaction> transactions = new ArrayList<>();
    private final Set<EncodedKey> keys = new LinkedHashSet<>();
    private final Map<EncodedKey, Head> headsByKey = new HashMap<>();
    private final Map<EncodedKey, ReplayCommand.Fold> foldsByKey = new LinkedHashMap<>();
    private final EffectWriter effects = new EffectWriter();

    private int foldBytes;

    Replay(Responder responder, Runnable callback) {
      this.responder = responder;
      this.callback = callback;
      effects.setGroupVersion(leadership.log.getGroupVersion());
      effects.disableHashes();
    }

    boolean tryStart(ChangeBatch batch) {
      selectTransactions(batch);
      if (transactions.isEmpty() && batch.getTransactionsCount() > 0) {
        return false;
      }
      isBatchRunning = true;
      List<EncodedKey> missingKeys = new ArrayList<>();
      for (EncodedKey key : keys) {
        Head head = leadership.store.findHead(key);
        if (head == null) {
          missingKeys.add(key);
        } else {
          headsByKey.put(key, head);
        }
      }
      proposeIfLoaded();
      for (EncodedKey key : missingKeys) {
        leadership.headLoads.loadHead(
            key,
            head -> {
              headsByKey.put(key, head);
              proposeIfLoaded();
            });
      }
      return true;
    }

    /** A key in a pending range must get its tombstone first, so its transaction has to wait. */
    private void selectTransactions(ChangeBatch batch) {
      command.setStart(batch.getStart()).setEnd(batch.getEnd());
      List<KeyRange> ranges = new ArrayList<>();
      leadership
          .state
          .pendingRanges
          .getRanges()
          .ranges()
          .forEach(range -> ranges.add(range.keys()));
      var maskedRanges = new RangeIndex<Boolean>();
      ranges.forEach(range -> maskedRanges.mergeRange(range, true));
      long sizeBytes = 0;
      for (FeedTransaction transaction : batch.getTransactionsList()) {
        List<EncodedKey> writtenKeys = new ArrayList<>();
        List<KeyRange> deletedRanges = new ArrayList<>();
        for (Change change : transaction.getChangesList()) {
          if (change.getOperation() == Operation.DELETE_RANGE) {
            deletedRanges.add(KeyRange.of(ItemRange.of(change)));
          } else {
            writtenKeys.add(EncodedKey.encodeKey(change.getKey()));
          }
        }
        // mutation standby-pending-range: replace `maskedRanges::containsKey` with `_ -> false`
        boolean isMasked = writtenKeys.stream().anyMatch(maskedRanges::containsKey);
        if (isMasked
            || ranges.size() >= MAX_PENDING_RANGE_COUNT
            || sizeBytes >= ChangeWindow.BATCH_BYTES) {
          command.setEnd(FeedPosition.createBoundAt(transaction));
          return;
        }
        sizeBytes += ChangeWindow.measureTransaction(transaction);
        transactions.add(transaction);
        keys.addAll(writtenKeys);
        ranges.addAll(deletedRanges);
        deletedRanges.forEach(range -> maskedRanges.mergeRange(range, true));
      }
    }

    private void proposeIfLoaded() {
      if (headsByKey.size() < keys.size()) {
        return;
      }
      for (FeedTransaction transaction : transactions) {
        long timestamp = transaction.getCommitTimestamp();
        ChangeCompactor.restoreImpliedDeletes(transaction)
            .getChangesList()
            .forEach(change -> addEffects(change, timestamp));
        if (transaction.getChangesCount() > 0) {
          command
              .addCommitsBuilder()
              .setId(transaction.getId())
              .setTimestamp(timestamp)
              .setEffects(effects.takeBytes());
        }
        if (transaction.hasOutcome()) {
          command.addOutcomes(transaction.getOutcome());
        }
      }
      ReplayCommand replay = command.addAllFolds(foldsByKey.values()).build();
      // mutation size-replay-entry: replace condition with `false`
      if (replay.getSerializedSize() > ProposalQueue.MAX_COMMAND_BYTES) {
        isBatchRunning = false;
        leadership.sendRefusal(
            responder,
            RefusalCode.LIMIT_EXCEEDED,
            leadership.proposals.describeOversizedCommand(
                "the batch for the standby's shard " + leadership.shard));
        return;
      }
      // The proposer must not keep this object, which has two copies of the batch.
      Runnable completion = callback;
      leadership.proposals.propose(
          Command.newBuilder().setReplay(replay),
          _ -> {
            isBatchRunning = false;
            completion.run();
          });
    }

    /** A lost value leaves its key absent, and a lost log entry is omitted, as in a restore. */
    private void addEffects(Change change, long timestamp) {
      if (change.getOperation() == Operation.DELETE_RANGE) {
        KeyRange range = KeyRange.of(ItemRange.of(change));
        if (!range.isEmpty()) {
          effects.writeRange(EffectType.DELETE_RANGE, range);
        }
        return;
      }
      var key = EncodedKey.encodeKey(change.getKey());
      Head head = requireNonNull(headsByKey.get(key));
      var logHead = new Head(RecordKind.LOG, timestamp, 0, 0);
      headsByKey.put(
          key,
          switch (change.getOperation()) {
            case PUT, DELETE -> replaceRecord(key, head, change, timestamp);
            case ADD -> addDelta(key, head, change.getDelta(), timestamp);
            case TRIM -> {
              effects.writeTrim(key, change.getThrough());
              yield logHead;
            }
            case APPEND -> {
              if (change.getValueLost()) {
                yield head;
              }
              effects.writeLogEntry(
                  key, change.getStepIndex(), ValueSlice.copyOf(change.getValue()));
              yield logHead;
            }
            default -> throw new VerifyException("a change has operation=" + change.getOperation());
          });
    }

    private Head replaceRecord(EncodedKey key, Head head, Change change, long timestamp) {
      // The folds follow all effects, and this one would describe the replaced counter.
      foldsByKey.remove(key);
      // mutation standby-expiry-removal: replace condition with `false`
      if (head.expiresAt() != 0) {
        effects.writeExpiryRemoval(key, head.expiresAt());
      }
      if (change.getOperation() == Operation.DELETE || change.getValueLost()) {
        effects.writeTombstone(key, head.kind());
        return new Head(RecordKind.ABSENT, timestamp, 0, 0);
      }
      if (change.getExpiresAt() != 0) {
        effects.writeExpiry(key, change.getExpiresAt() - timestamp);
      }
      effects.writeValue(
          key,
          head.kind(),
          head.expiresAt() == 0 ? head.version() : Long.MAX_VALUE,
          ValueSlice.copyOf(change.getValue()));
      return new Head(RecordKind.VALUE, timestamp, 0, 0, change.getExpiresAt());
    }

    private Head addDelta(EncodedKey key, Head head, long delta, long timestamp) {
      // Adds can share a timestamp, so only a later one shows that the head has all of its own.
      // mutation standby-fold-timestamp: delete `timestamp > head.version() &&`
      if (timestamp > head.version()
          && head.unfoldedCount() >= leadership.context.options.foldDeltaCount()
          && (foldBytes < MAX_FOLD_BYTES || foldsByKey.containsKey(key))) {
        // mutation size-replay-folds: delete statement
        foldBytes += foldsByKey.containsKey(key) ? 0 : key.getLength();
        var fold = ReplayCommand.Fold.newBuilder().setKey(key.toByteString());
        foldsByKey.put(key, fold.setTimestamp(head.version()).setTotal(head.total()).build());
      }
      effects.writeDelta(key, delta);
      return new Head(
          RecordKind.COUNTER, timestamp, head.total() + delta, head.unfoldedCount() + 1);
    }
  }
}
