package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.workload.proto.CounterEvidence;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What reads returned during the run. Reads beyond a bound are not kept. Thread-safe. */
final class Observations {
  /** An absent note has version 0 and the save index of a preloaded note. */
  record NoteRead(int userIndex, long snapshot, int saveIndex, long version) {}

  private static final int MAX_READ_COUNT = 50_000_000;

  private final LongTable noteReads = new LongTable(3, MAX_READ_COUNT);
  private final LongTable hotCounterReads = new LongTable(3, MAX_READ_COUNT);

  void addNoteRead(NoteRead read) {
    noteReads.appendRowUnlessFull(
        (long) read.saveIndex() << Integer.SIZE | read.userIndex(),
        read.snapshot(),
        read.version());
  }

  void addHotCounterRead(int counterSet, long snapshot, KeyRecord counter) {
    hotCounterReads.appendRowUnlessFull(counterSet, snapshot, counter.getCounter());
  }

  int getNoteReadCount() {
    return noteReads.getRowCount();
  }

  Stream<NoteRead> streamNoteReads() {
    return IntStream.range(0, getNoteReadCount())
        .mapToObj(
            row -> {
              long indexes = noteReads.getValue(row, 0);
              return new NoteRead(
                  (int) indexes,
                  noteReads.getValue(row, 1),
                  (int) (indexes >> Integer.SIZE),
                  noteReads.getValue(row, 2));
            });
  }

  void copyHotCounterReads(CounterEvidence.Builder evidence) {
    for (int row = 0; row < hotCounterReads.getRowCount(); row++) {
      evidence
          .getHotCountersBuilder((int) hotCounterReads.getValue(row, 0))
          .addReadSnapshots(hotCounterReads.getValue(row, 1))
          .addReadValues(hotCounterReads.getValue(row, 2));
    }
  }
}
