package io.cedarleaf.tx.api;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.Comparator;
import java.util.List;

/** Creates and compares the positions of log entries, and converts them to and from text. */
public final class EntryPositions {
  /** Precedes every entry. */
  public static final EntryPosition START = EntryPosition.getDefaultInstance();

  public static final Comparator<EntryPosition> ORDER =
      Comparator.comparingLong(EntryPosition::getCommitTimestamp)
          .thenComparing(EntryPosition::getTransactionId, TransactionIds.ORDER)
          .thenComparingInt(EntryPosition::getStepIndex);

  private EntryPositions() {}

  public static EntryPosition of(LogEntry entry) {
    return of(entry.getCommitTimestamp(), entry.getTransactionId(), entry.getStepIndex());
  }

  public static EntryPosition of(long commitTimestamp, TransactionId id, int stepIndex) {
    return EntryPosition.newBuilder()
        .setCommitTimestamp(commitTimestamp)
        .setTransactionId(id)
        .setStepIndex(stepIndex)
        .build();
  }

  public static EntryPosition selectEarlier(EntryPosition left, EntryPosition right) {
    return ORDER.compare(left, right) <= 0 ? left : right;
  }

  public static EntryPosition selectLater(EntryPosition left, EntryPosition right) {
    return ORDER.compare(left, right) >= 0 ? left : right;
  }

  public static String formatPosition(EntryPosition position) {
    return position.getCommitTimestamp()
        + ":"
        + TransactionIds.formatId(position.getTransactionId())
        + ":"
        + position.getStepIndex();
  }

  /** Parses "start" or the result of formatPosition. An error refers to text as fieldName. */
  public static EntryPosition parsePosition(String fieldName, String text) {
    if (text.equals("start")) {
      return START;
    }
    List<String> parts = Splitter.on(':').trimResults().splitToList(text);
    if (parts.size() == 3 && !parts.get(1).isEmpty()) {
      Long timestamp = Longs.tryParse(parts.get(0));
      Integer stepIndex = Ints.tryParse(parts.get(2));
      if (timestamp != null && stepIndex != null) {
        return of(timestamp, TransactionIds.parseId(parts.get(1)), stepIndex);
      }
    }
    throw InvalidRequestException.createInvalid(
        "%s is \"%.80s\"; expected the position of a log entry, as TIMESTAMP:ID:STEP_INDEX"
            .formatted(fieldName, text));
  }
}
