package io.cedarleaf.tx.api.wire;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;
import static io.cedarleaf.tx.api.Limits.checkLimit;
import static io.cedarleaf.tx.api.wire.RequestValidator.checkKnownFields;
import static io.cedarleaf.tx.api.wire.RequestValidator.checkNotNegative;
import static io.cedarleaf.tx.api.wire.RequestValidator.checkPositive;
import static io.cedarleaf.tx.api.wire.RequestValidator.checkPresent;
import static java.lang.Integer.toUnsignedLong;

import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.ClockJump;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionStatus;

/** The part of {@link RequestValidator} for maintenance requests. */
public final class MaintenanceValidator {
  /** Leaves a quarter of the range of timestamps to the restored cluster. */
  private static final long MAX_RESTORED_TIMESTAMP = Long.MAX_VALUE / 4 * 3;

  private static final int MAX_LOCATION_LENGTH = 4_096;

  private MaintenanceValidator() {}

  static void validateRequest(MaintenanceRequest request) {
    checkKnownFields("maintenance", request);
    checkLimit("shard", toUnsignedLong(request.getShard()), Sharding.SLOT_COUNT - 1);
    checkNotNegative("observed_timestamp", request.getObservedTimestamp());
    checkLimit("fence_archive length", request.getFenceArchive().length(), MAX_LOCATION_LENGTH);
    switch (request.getBodyCase()) {
      case DESCRIBE -> {}
      case PIN -> validatePin(request.getPin());
      case READ_PAGE -> validatePageRequest(request.getReadPage());
      case RESTORE -> validateRestore(request.getRestore());
      case SET_RETENTION_SECONDS -> validateRetention(request.getSetRetentionSeconds());
      case RAISE_FENCE_EPOCH -> {
        checkPositive("raise_fence_epoch", request.getRaiseFenceEpoch());
        checkLimit("raise_fence_epoch", request.getRaiseFenceEpoch(), Integer.MAX_VALUE);
      }
      case BODY_NOT_SET -> throw createInvalid("maintenance has no body");
    }
  }

  private static void validatePin(PinRequest pin) {
    checkKnownFields("pin", pin);
    checkPositive("snapshot", pin.getSnapshot());
    checkLimit(
        "lifetime_seconds", toUnsignedLong(pin.getLifetimeSeconds()), Limits.MAX_PIN_SECONDS);
  }

  private static void validatePageRequest(PageRequest page) {
    checkKnownFields("read_page", page);
    checkPresent("size_bytes", page.getSizeBytes() != 0);
    checkLimit("size_bytes", toUnsignedLong(page.getSizeBytes()), Limits.MAX_BACKUP_PAGE_BYTES);
    checkLimit("cursor size in bytes", page.getCursor().size(), Limits.MAX_CURSOR_BYTES);
  }

  private static void validateRetention(long seconds) {
    checkLimit("retention in seconds", seconds, Limits.MAX_RETENTION_SECONDS);
    if (seconds != 0 && seconds < Limits.MIN_RETENTION_SECONDS) {
      throw createInvalid(
          "retention in seconds is %d; the minimum is %d"
              .formatted(seconds, Limits.MIN_RETENTION_SECONDS));
    }
  }

  private static void validateRestore(RestoreRequest restore) {
    checkKnownFields("restore", restore);
    checkPresent("backup_id", !restore.getBackupId().isEmpty());
    checkLimit("backup_id length", restore.getBackupId().length(), Limits.MAX_ID_BYTES);
    checkNotNegative("promotion_epoch", restore.getPromotionEpoch());
    checkLimit("promotion_epoch", restore.getPromotionEpoch(), Integer.MAX_VALUE);
    switch (restore.getBodyCase()) {
      case BEGIN_SNAPSHOT -> {
        checkPositive("begin_snapshot", restore.getBeginSnapshot());
        checkLimit("begin_snapshot", restore.getBeginSnapshot(), MAX_RESTORED_TIMESTAMP);
      }
      case LOAD -> validatePage(restore.getLoad());
      case FINISH -> validateFinish(restore.getFinish());
      case FOLLOW -> {
        checkKnownFields("follow", restore.getFollow());
        checkPositive("timestamp", restore.getFollow().getTimestamp());
        checkLimit("timestamp", restore.getFollow().getTimestamp(), MAX_RESTORED_TIMESTAMP);
        checkNotNegative("outcome_horizon_millis", restore.getFollow().getOutcomeHorizonMillis());
        validateRetention(restore.getFollow().getRetentionSeconds());
        checkKnownFields("primary_correction", restore.getFollow().getPrimaryCorrection());
      }
      case APPLY -> validateBatch(restore.getApply());
      case PROMOTE_TIMESTAMP -> {
        checkNotNegative("promote_timestamp", restore.getPromoteTimestamp());
        checkLimit("promote_timestamp", restore.getPromoteTimestamp(), MAX_RESTORED_TIMESTAMP);
      }
      case CANCEL, RESUME -> {}
      case BODY_NOT_SET -> throw createInvalid("restore has no body");
    }
  }

  private static void validateFinish(RestoreFinish finish) {
    checkKnownFields("finish", finish);
    checkPositive("horizon", finish.getHorizon());
    checkNotNegative("outcome_horizon_millis", finish.getOutcomeHorizonMillis());
    validateRetention(finish.getRetentionSeconds());
    checkNotNegative("min_timestamp", finish.getMinTimestamp());
    checkLimit("min_timestamp", finish.getMinTimestamp(), MAX_RESTORED_TIMESTAMP);
    checkLimit(
        "inherited_jumps count", finish.getInheritedJumpsCount(), Limits.MAX_INHERITED_JUMP_COUNT);
    for (ClockJump jump : finish.getInheritedJumpsList()) {
      checkKnownFields("inherited_jumps", jump);
      checkNotNegative("end_timestamp", jump.getEndTimestamp());
      checkLimit("end_timestamp", jump.getEndTimestamp(), finish.getHorizon());
    }
  }

  /** Returns the size of the copies of the key that the entries of keyRecord are stored with. */
  public static long measureEntryKeyBytes(KeyRecord keyRecord) {
    return (long) keyRecord.getEntriesCount() * keyRecord.getKey().getSerializedSize();
  }

  private static void validatePage(BackupPage page) {
    checkKnownFields("load", page);
    checkLimit("load: size in bytes", page.getSerializedSize(), Limits.MAX_TRANSACTION_BYTES);
    checkLimit(
        "load: bytes of the key of each log entry",
        page.getRecordsList().stream().mapToLong(MaintenanceValidator::measureEntryKeyBytes).sum(),
        Limits.MAX_VALUE_BYTES);
    for (int index = 0; index < page.getRecordsCount(); index++) {
      try {
        validateRecord(page.getRecords(index));
      } catch (InvalidRequestException exception) {
        throw exception.prependPath("records", index);
      }
    }
    for (int index = 0; index < page.getOutcomesCount(); index++) {
      validateOutcome("outcomes[%d]", index, page.getOutcomes(index));
    }
  }

  /** pathFormat has one placeholder, for index. */
  private static void validateOutcome(String pathFormat, int index, StoredOutcome outcome) {
    checkKnownFields("outcome", outcome);
    if (outcome.hasAbort()
        ? outcome.getCommitTimestamp() != 0
            || outcome.getAbort().getStatus() != TransactionStatus.ABORTED
        : outcome.getCommitTimestamp() <= 0) {
      throw createInvalid(
          pathFormat.formatted(index) + " needs either a commit_timestamp or an ABORTED outcome");
    }
  }

  private static void validateBatch(ChangeBatch batch) {
    checkKnownFields("apply", batch);
    RequestValidator.validatePosition("start", batch.getStart());
    RequestValidator.validatePosition("end", batch.getEnd());
    checkLimit("end.commit_timestamp", batch.getEnd().getCommitTimestamp(), MAX_RESTORED_TIMESTAMP);
    EntryPosition next = batch.getStart();
    for (int index = 0; index < batch.getTransactionsCount(); index++) {
      FeedTransaction transaction = batch.getTransactions(index);
      if (EntryPositions.ORDER.compare(FeedPosition.createBoundAt(transaction), next) < 0) {
        throw createInvalid(
            "transactions[%d] precedes start or the previous transaction".formatted(index));
      }
      next = FeedPosition.createBoundAfter(transaction);
      if (transaction.hasOutcome()) {
        validateOutcome("transactions[%d].outcome", index, transaction.getOutcome());
      }
      try {
        // A range deletion adds a change for each other key of its transaction.
        checkLimit("change count", transaction.getChangesCount(), 2L * Limits.MAX_STEP_COUNT);
        for (Change change : transaction.getChangesList()) {
          validateChange(change, transaction.getCommitTimestamp());
        }
      } catch (InvalidRequestException exception) {
        throw exception.prependPath("transactions", index);
      }
    }
    if (EntryPositions.ORDER.compare(batch.getEnd(), next) < 0) {
      throw createInvalid("end precedes start or the last transaction");
    }
  }

  private static void validateChange(Change change, long timestamp) {
    checkKnownFields("change", change);
    RequestValidator.validateKey(change.getKey(), "item");
    checkLimit(
        "value size in bytes",
        change.getOperation() == Operation.PUT
            ? ValueEnvelope.getPayloadSize(change.getValue())
            : change.getValue().size(),
        Limits.MAX_VALUE_BYTES);
    checkLimit("step_index", toUnsignedLong(change.getStepIndex()), Limits.MAX_STEP_COUNT - 1);
    if (change.getExpiresAt() != 0 && change.getExpiresAt() <= timestamp) {
      throw createInvalid(
          "expires_at is %d; expected 0, or more than the commit_timestamp %d"
              .formatted(change.getExpiresAt(), timestamp));
    }
    switch (change.getOperation()) {
      case PUT, DELETE, ADD, APPEND -> {}
      case TRIM -> {
        RequestValidator.validatePosition("through", change.getThrough());
        checkPositive("through.commit_timestamp", change.getThrough().getCommitTimestamp());
        checkLimit("through.commit_timestamp", change.getThrough().getCommitTimestamp(), timestamp);
      }
      case DELETE_RANGE -> RequestValidator.validateItemBounds(change.getStart(), change.getEnd());
      default ->
          throw createInvalid("operation is %s; expected a write".formatted(change.getOperation()));
    }
  }

  private static void validateRecord(KeyRecord keyRecord) {
    checkKnownFields("record", keyRecord);
    RequestValidator.validateKey(keyRecord.getKey(), "item");
    if (keyRecord.getKind() == RecordKind.ABSENT
        || keyRecord.getKind() == RecordKind.UNRECOGNIZED) {
      throw createInvalid(
          "kind is %s; expected VALUE, COUNTER or LOG".formatted(keyRecord.getKind()));
    }
    long version = keyRecord.getVersion().getTimestamp();
    checkPositive("version", version);
    checkLimit(
        "value size in bytes",
        ValueEnvelope.getPayloadSize(keyRecord.getValue()),
        Limits.MAX_VALUE_BYTES);
    RequestValidator.checkNotNegative("expires_at", keyRecord.getExpiresAt());
    if (keyRecord.hasTrimmedThrough()) {
      RequestValidator.validatePosition("trimmed_through", keyRecord.getTrimmedThrough());
      checkLimit(
          "trimmed_through.commit_timestamp",
          keyRecord.getTrimmedThrough().getCommitTimestamp(),
          version);
    }
    for (LogEntry entry : keyRecord.getEntriesList()) {
      checkPositive("entries: commit_timestamp", entry.getCommitTimestamp());
      checkLimit("entries: commit_timestamp", entry.getCommitTimestamp(), version);
      checkLimit("entries: value size in bytes", entry.getValue().size(), Limits.MAX_VALUE_BYTES);
    }
  }
}
