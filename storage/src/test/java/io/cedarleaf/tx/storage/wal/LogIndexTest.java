package io.cedarleaf.tx.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.storage.proto.LogRecord;
import io.cedarleaf.tx.storage.wal.EntryLocations.Location;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

class LogIndexTest {
  private final LogIndex index = new LogIndex();
  private final Segment segment = new Segment(1, 0, 0);

  /**
   * The gap held the first step of the second rewrite, which would have replaced the stale copy.
   */
  @Test
  @DetectsMutation(
      name = "log-rewrite-gap",
      rule = "Recovery joins no copies of entries across a gap.")
  void doesNotJoinCopiesAcrossAGap() {
    applyRecord(LogRecord.newBuilder().setEntry(createEntry(1, 1)));
    applyRecord(LogRecord.newBuilder().setEntry(createEntry(2, 1)));
    applyRecord(LogRecord.newBuilder().setCopiedEntry(createEntry(1, 1)));
    applyRecord(LogRecord.newBuilder().setEntry(createEntry(1, 2)));
    applyRecord(LogRecord.newBuilder().setEntry(createEntry(2, 2)));
    index.markGap();
    applyRecord(LogRecord.newBuilder().setCopiedEntry(createEntry(2, 2)));
    applyRecord(LogRecord.newBuilder().setCopiesComplete(true));
    applyRecord(LogRecord.newBuilder().setEntry(createEntry(3, 2)));

    assertThat(index.getLocations(0))
        .extracting(Location::index, Location::term)
        .containsExactly(tuple(2L, 2L), tuple(3L, 2L));
  }

  /** The gap held entry 2 and its release. The record after it has ended an earlier gap. */
  @Test
  @DetectsMutation(
      name = "repair-second-log-gap",
      rule = "A gap before an earlier recovery does not fail the start.")
  void discardsTheEntriesBeforeAGapThatPrecedesAnEarlierRecovery() {
    applyRecord(LogRecord.newBuilder().setEntry(createEntry(1, 1)));
    index.markGap();
    applyRecord(LogRecord.newBuilder().setIncomplete(false));
    applyRecord(LogRecord.newBuilder().setEntry(createEntry(3, 1)));

    assertThat(index.getLocations(0)).extracting(Location::index).containsExactly(3L);
  }

  private void applyRecord(LogRecord.Builder record) {
    index.applyRecord(
        record.build(), segment, LogFormat.SEGMENT_HEADER_BYTES, RecordCodec.HEADER_BYTES);
  }

  private static Entry.Builder createEntry(long entryIndex, long term) {
    return Entry.newBuilder().setIndex(entryIndex).setTerm(term);
  }
}
