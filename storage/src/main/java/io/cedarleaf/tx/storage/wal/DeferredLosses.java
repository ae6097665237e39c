package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.storage.proto.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a log with unreadable blocks in a state from which a later start recovers everything, if
 * the errors have ended by then. No segment is retired, and the records that would make a group's
 * loss final wait for that group's next change. Used on the loop.
 */
final class DeferredLosses {
  private final LogIndex index;
  private final Map<Integer, List<LogRecord>> recordsByGroup = new TreeMap<>();

  /** The oldest segment, whose reference keeps all later ones too. */
  private @Nullable Segment retainedSegment;

  DeferredLosses(LogIndex index) {
    this.index = index;
  }

  /** Follows a recovery that has found unreadable blocks. */
  void retainSegments(Segment oldestSegment) {
    retainedSegment = oldestSegment;
    oldestSegment.referenceCount++;
    index.getGroups().stream()
        .filter(index::isIncomplete)
        .forEach(group -> deferRecords(group, List.of()));
  }

  boolean retainsSegments() {
    return retainedSegment != null;
  }

  /** Replaces the deferred records of group. Requires retainsSegments. */
  void deferRecords(int group, List<LogRecord> records) {
    recordsByGroup.put(group, new ArrayList<>(records));
  }

  /**
   * Defers a newer term of a lost replica that has not voted in it. Forgetting such a term breaks
   * no promise. Returns false for any other record.
   */
  boolean tryDeferTerm(LogRecord record) {
    List<LogRecord> deferred = recordsByGroup.getOrDefault(record.getGroup(), List.of());
    HardState hardState = record.getHardState();
    if (deferred.isEmpty() || !hardState.getLost() || hardState.getVotedFor() >= 0) {
      return false;
    }
    deferred.replaceAll(earlier -> earlier.hasHardState() ? record : earlier);
    return true;
  }

  /** If so, a new segment must not repeat the state of group, which may be outdated. */
  boolean isDeferred(int group) {
    return recordsByGroup.containsKey(group);
  }

  /** Makes the loss of group final, if it is deferred. Must precede each change of group. */
  void finalizeLoss(int group, Consumer<LogRecord> writer) {
    List<LogRecord> deferred = recordsByGroup.isEmpty() ? null : recordsByGroup.remove(group);
    if (deferred != null) {
      var records = new ArrayList<LogRecord>();
      index.forEachStateRecord(group, records::add);
      records.addAll(deferred);
      records.forEach(writer);
    }
  }

  void finalizeAllLosses(Consumer<LogRecord> writer) {
    List.copyOf(recordsByGroup.keySet()).forEach(group -> finalizeLoss(group, writer));
    releaseUnneededSegments();
  }

  /** Call it only once all groups are recovered. */
  void releaseUnneededSegments() {
    if (retainedSegment != null && recordsByGroup.isEmpty()) {
      retainedSegment.referenceCount--;
      retainedSegment = null;
    }
  }
}
