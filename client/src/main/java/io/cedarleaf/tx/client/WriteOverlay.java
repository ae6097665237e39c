package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import java.util.List;

/** Applies a transaction's own writes to the records that it reads. */
final class WriteOverlay {

  private WriteOverlay() {}

  static boolean isWrite(Step step) {
    return StepType.of(step).isWrite();
  }

  /** Returns whether the record after step does not depend on the one before. */
  static boolean replacesRecord(Step step) {
    return isWrite(step) && (step.hasExpectedVersion() || StepType.of(step).hasRange());
  }

  /** Returns record after the given steps on its key. The version stays that of the snapshot. */
  static KeyRecord applySteps(KeyRecord record, List<Step> steps) {
    if (steps.isEmpty()) {
      return record;
    }
    KeyRecord.Builder result = record.toBuilder();
    for (Step step : steps) {
      result =
          switch (StepType.of(step)) {
            case PUT -> result.setKind(RecordKind.VALUE).setValue(step.getValue()).clearExpiresAt();
            case DELETE, DELETE_RANGE ->
                result.clear().setKey(record.getKey()).setVersion(record.getVersion());
            case ADD ->
                result
                    .setKind(RecordKind.COUNTER)
                    .setCounter(result.getCounter() + step.getDelta());
            case APPEND ->
                result
                    .setKind(RecordKind.LOG)
                    .addEntries(LogEntry.newBuilder().setValue(step.getValue()));
            case TRIM -> applyTrim(result, step);
            case CHECK, CHECK_RANGE, STAGED -> result;
          };
    }
    return result.build();
  }

  private static KeyRecord.Builder applyTrim(KeyRecord.Builder log, Step trim) {
    List<LogEntry> entries = List.copyOf(log.getEntriesList());
    int removedCount =
        trim.hasKeepNewest()
            ? entries.size() - trim.getKeepNewest()
            : countCommittedEntries(entries, trim.getThrough());
    // Without a removed entry here, the older entries behind the cursor may remain too.
    if (removedCount < 0 || (removedCount == 0 && trim.hasThrough())) {
      return log;
    }
    return log.clearCursor()
        .clearEntries()
        .addAllEntries(entries.subList(Math.min(removedCount, entries.size()), entries.size()));
  }

  /** Counts the entries up to position, except for own appends, which have no commit timestamp. */
  private static int countCommittedEntries(List<LogEntry> entries, EntryPosition position) {
    return (int)
        entries.stream()
            .filter(entry -> entry.getCommitTimestamp() != 0)
            .filter(entry -> EntryPositions.ORDER.compare(EntryPositions.of(entry), position) <= 0)
            .count();
  }
}
