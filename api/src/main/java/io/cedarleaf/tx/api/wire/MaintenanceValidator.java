package io.cedarleaf.tx.api.wire;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;
import static io.cedarleaf.tx.api.Limits.checkLimit;
import static io.cedarleaf.tx.api.wire.RequestValidator.checkKnownFields;
import static io.cedarleaf.tx.api.wire.RequestValidator.checkNotNegative;
import static io.cedarleaf.tx.api.wire.RequestValidator.checkPositive;
import static io.cedarleaf.tx.api.wire.RequestValidator.checkPresent;
import static java.lang.Integer.toUnsignedLong;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionStatus;

/** The part of {@link RequestValidator} for maintenance requests. */
public final class MaintenanceValidator {
  /** Leaves a quarter of the range of timestamps to the restored cluster. */
  private static final long MAX_RESTORED_TIMESTAMP = Long.MAX_VALUE / 4 * 3;

  private MaintenanceValidator() {}

  static void validateRequest(MaintenanceRequest request) {
    checkKnownFields("maintenance", request);
    checkLimit("shard", toUnsignedLong(request.getShard()), Sharding.SLOT_COUNT - 1);
    switch (request.getBodyCase()) {
      case DESCRIBE -> {}
      case PIN -> validatePin(request.getPin());
      case READ_PAGE -> validatePageRequest(request.getReadPage());
      case RESTORE -> validateRestore(request.getRestore());
      case SET_RETENTION_SECONDS -> validateRetention(request.getSetRetentionSeconds());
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
    switch (restore.getBodyCase()) {
      case BEGIN_SNAPSHOT -> {
        checkPositive("begin_snapshot", restore.getBeginSnapshot());
        checkLimit("begin_snapshot", restore.getBeginSnapshot(), MAX_RESTORED_TIMESTAMP);
      }
      case LOAD -> validatePage(restore.getLoad());
      case FINISH -> {
        checkKnownFields("finish", restore.getFinish());
        checkPositive("horizon", restore.getFinish().getHorizon());
        checkNotNegative("outcome_horizon_millis", restore.getFinish().getOutcomeHorizonMillis());
        validateRetention(restore.getFinish().getRetentionSeconds());
      }
      case CANCEL -> {}
      case BODY_NOT_SET -> throw createInvalid("restore has no body");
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
      StoredOutcome outcome = page.getOutcomes(index);
      checkKnownFields("outcome", outcome);
      if (outcome.hasAbort()
          ? outcome.getCommitTimestamp() != 0
              || outcome.getAbort().getStatus() != TransactionStatus.ABORTED
          : outcome.getCommitTimestamp() <= 0) {
        throw createInvalid(
            "outcomes[%d] needs either a commit_timestamp or an ABORTED outcome".formatted(index));
      }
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
    checkLimit("value size in bytes", keyRecord.getValue().size(), Limits.MAX_VALUE_BYTES);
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
