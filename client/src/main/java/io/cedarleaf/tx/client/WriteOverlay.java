package io.cedarleaf.tx.client;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import java.util.Comparator;
import java.util.List;

/** Applies a transaction's own writes to the records that it reads. */
final class WriteOverlay {
  /** The order of items within a partition. */
  static final Comparator<ByteString> ITEM_ORDER = ByteString.unsignedLexicographicalComparator();

  private WriteOverlay() {}

  static boolean isWrite(Step step) {
    return StepType.of(step).isWrite();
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
            case PUT -> result.setKind(RecordKind.VALUE).setValue(step.getValue());
            case DELETE -> result.clear().setKey(record.getKey()).setVersion(record.getVersion());
            case ADD ->
                result
                    .setKind(RecordKind.COUNTER)
                    .setCounter(result.getCounter() + step.getDelta());
            case APPEND ->
                result
                    .setKind(RecordKind.LOG)
                    .addEntries(LogEntry.newBuilder().setValue(step.getValue()));
            case CHECK, CHECK_RANGE, STAGED -> result;
          };
    }
    return result.build();
  }
}
