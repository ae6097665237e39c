package io.cedarleaf.tx.transaction.state;

import static java.nio.ByteOrder.BIG_ENDIAN;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.ObjectSizes;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.SlotSet;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ChangeRows;
import io.cedarleaf.tx.storage.shard.ChangeRows.WrittenValue;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Converts the rows of a {@link ChangeRecorder} to the transactions of one part of a feed. It takes
 * the values that are in memory, and lists the others.
 */
public final class ChangeDecoder {
  private final ShardStore store;
  private final FeedPosition part;

  /** A row from before a split also has the changes of slots that the shard no longer owns. */
  private final SlotSet ownedSlots;

  private final boolean includesOutcomes;
  private final EffectList effects = new EffectList();
  private final List<FeedTransaction.Builder> transactions = new ArrayList<>();
  private final List<WrittenValue> missingValues = new ArrayList<>();

  /** The change of each element of missingValues. */
  private final List<Change.Builder> incompleteChanges = new ArrayList<>();

  private long sizeBytes;
  private long elementCount;

  private boolean rowHasValues;

  /** The key of the current effect, if a change has it already. */
  private @Nullable Key decodedKey;

  public ChangeDecoder(
      ShardStore store, SlotSet ownedSlots, FeedPosition part, boolean includesOutcomes) {
    this.store = store;
    this.part = part;
    this.ownedSlots = ownedSlots;
    this.includesOutcomes = includesOutcomes;
  }

  public void addRow(ChangeRows.Row row, boolean hasValues) {
    rowHasValues = hasValues;
    var content = new UnsafeBuffer(row.content().toByteArray());
    EntryPosition position = row.position();
    var transaction =
        FeedTransaction.newBuilder()
            .setId(position.getTransactionId())
            .setCommitTimestamp(position.getCommitTimestamp());
    byte kind = content.getByte(ChangeRecorder.KIND_OFFSET);
    if (includesOutcomes
        && kind != ChangeRecorder.PARTICIPANT
        && includesSlot(Sharding.getSlot(position.getTransactionId()))) {
      transaction.setOutcome(decodeOutcome(content, position));
    }
    int offset = ChangeRecorder.getEffectsOffset(kind);
    effects.wrap(content, offset, content.capacity() - offset);
    while (effects.next()) {
      decodedKey = effects.omitsKey() ? decodedKey : null;
      if (includesSlot(effects.getKey().getPartitionHash() & (Sharding.SLOT_COUNT - 1))) {
        addChange(transaction, position);
      }
    }
    if (transaction.getChangesCount() > 0 || transaction.hasOutcome()) {
      transactions.add(transaction);
      sizeBytes += content.capacity();
      elementCount += 1 + transaction.getChangesCount();
    }
  }

  private boolean includesSlot(int slot) {
    // mutation split-feed-owned-slots: delete `&& ownedSlots.containsSlot(slot)`
    return part.containsSlot(slot) && ownedSlots.containsSlot(slot);
  }

  public List<WrittenValue> getMissingValues() {
    return missingValues;
  }

  /** Returns the approximate heap of the transactions, without the missing values. */
  public long getSizeBytes() {
    return sizeBytes + elementCount * ObjectSizes.ELEMENT_BYTES;
  }

  /** loadedValues has a record for each missing value. */
  public List<FeedTransaction> buildTransactions(List<KeyRecord> loadedValues) {
    for (int index = 0; index < incompleteChanges.size(); index++) {
      KeyRecord loaded = loadedValues.get(index);
      incompleteChanges
          .get(index)
          .setValue(loaded.getValue())
          .setValueLost(loaded.getKind() == RecordKind.ABSENT);
    }
    return transactions.stream().map(FeedTransaction.Builder::build).toList();
  }

  private static StoredOutcome.Builder decodeOutcome(DirectBuffer content, EntryPosition position) {
    var outcome =
        StoredOutcome.newBuilder()
            .setId(position.getTransactionId())
            .setFingerprint(content.getLong(ChangeRecorder.FINGERPRINT_OFFSET, BIG_ENDIAN));
    if (content.getByte(ChangeRecorder.KIND_OFFSET) == ChangeRecorder.COMMITTED) {
      return outcome.setCommitTimestamp(position.getCommitTimestamp());
    }
    if (content.getByte(ChangeRecorder.KIND_OFFSET) == ChangeRecorder.ABORTED_LATE) {
      outcome.setAbortDelay(content.getLong(ChangeRecorder.DELAY_OFFSET, BIG_ENDIAN));
    }
    return outcome
        .setAbortTimestamp(position.getCommitTimestamp())
        .setAbort(
            Outcome.newBuilder()
                .setStatus(TransactionStatus.ABORTED)
                .setReasonValue(content.getByte(ChangeRecorder.REASON_OFFSET)));
  }

  private void addChange(FeedTransaction.Builder transaction, EntryPosition position) {
    switch (effects.getType()) {
      case VALUE ->
          addValue(
              transaction,
              createChange(Operation.PUT)
                  .setExpiresAt(effects.computeExpiresAt(position.getCommitTimestamp())),
              position);
      case EXPIRY, REMOVE_EXPIRY, CHECK, CHECK_RANGE -> {}
      case TOMBSTONE -> transaction.addChanges(createChange(Operation.DELETE));
      case DELTA ->
          transaction.addChanges(createChange(Operation.ADD).setDelta(effects.getDelta()));
      case LOG_ENTRY -> {
        int stepIndex = (int) effects.getOperand();
        addValue(
            transaction,
            createChange(Operation.APPEND).setStepIndex(stepIndex),
            position.toBuilder().setStepIndex(stepIndex).build());
      }
      case TRIM ->
          transaction.addChanges(
              createChange(Operation.TRIM)
                  .setThrough(
                      CommitApplier.decodeTrimPosition(
                          effects, position.getCommitTimestamp(), position.getTransactionId())));
      // It deletes only what was there before the transaction, whose other effects follow.
      case DELETE_RANGE ->
          transaction.addChanges(0, effects.decodeRange().decodeItems().createDeletion());
      case NULL_VAL ->
          throw new VerifyException("a change row has an effect of type=" + effects.getType());
      // A null label makes the compiler require a case for every constant.
      case null -> throw new VerifyException("an effect has no type");
    }
  }

  private Change.Builder createChange(Operation operation) {
    decodedKey = decodedKey == null ? effects.getKey().decodeKey() : decodedKey;
    return Change.newBuilder().setOperation(operation).setKey(decodedKey);
  }

  private void addValue(
      FeedTransaction.Builder transaction, Change.Builder change, EntryPosition position) {
    if (rowHasValues) {
      // A view would retain the whole row, with the values of other parts.
      transaction.addChanges(
          change.setValue(effects.wrapValue(ValueSlice.NO_LOG_POSITION).toByteString()));
      return;
    }
    boolean isLogEntry = change.getOperation() == Operation.APPEND;
    CachedRow cached = store.findNewestRow(effects.getKey(), position.getCommitTimestamp());
    if (cached != null
        && cached.getTimestamp() == position.getCommitTimestamp()
        && (isLogEntry ? isEntryAt(cached, position) : cached.getKind() == RecordKind.VALUE)) {
      transaction.addChanges(change.setValue(cached.getValue().toByteString()));
      sizeBytes += cached.getValue().getLength();
    } else {
      // The row's content never changes, so the key needs no copy.
      EncodedKey key = effects.getKey();
      var keyView = new EncodedKey().wrap(key.getBuffer(), key.getOffset(), key.getLength());
      missingValues.add(new WrittenValue(keyView, position, isLogEntry, change.getExpiresAt()));
      // A nested builder costs several objects, so only these changes get one.
      transaction.addChanges(change);
      incompleteChanges.add(transaction.getChangesBuilder(transaction.getChangesCount() - 1));
    }
  }

  private static boolean isEntryAt(CachedRow cached, EntryPosition position) {
    return cached.getKind() == RecordKind.LOG
        && cached.getIdHigh() == position.getTransactionId().getHigh()
        && cached.getIdLow() == position.getTransactionId().getLow()
        && cached.getStepIndex() == position.getStepIndex();
  }
}
