package io.cedarleaf.tx.storage.wal;

import static io.cedarleaf.tx.storage.wal.LogFormat.createRecord;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.wal.EntryLocations.Location;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Copies all entries of a group to the newest segment, so that older segments can be retired. It
 * holds one step of one group in memory at a time. The originals stay valid until a last record
 * completes the copies, so a crash keeps either. A group whose entries change is skipped.
 */
final class EntryRewriter {
  private static final int STEP_BYTES = 1 << 20;
  private static final long READ_RETRY_DELAY_NANOS = Duration.ofMinutes(1).toNanos();

  /** A group's entries when it was selected. */
  private record Range(int group, Location first, Location last) {}

  private final LogIndex index;
  private final EntryReader reader;
  private final LogWriter writer;
  private final StorageEnvironment environment;

  /** The first is being copied. */
  private final Queue<Range> ranges = new ArrayDeque<>();

  /** Whether a read of the first range has been repeated. */
  private boolean hasRetried;

  EntryRewriter(
      LogIndex index, EntryReader reader, LogWriter writer, StorageEnvironment environment) {
    this.environment = environment;
    this.index = index;
    this.reader = reader;
    this.writer = writer;
  }

  /**
   * Starts to copy the groups that use a segment below sequence. Returns false if there are none,
   * or if earlier copies are in progress.
   */
  boolean rewriteEntries(long sequence) {
    if (!ranges.isEmpty()) {
      return false;
    }
    for (int group : index.getGroups()) {
      List<Location> locations = index.getLocations(group);
      if (!locations.isEmpty() && locations.getFirst().segment().sequence < sequence) {
        ranges.add(new Range(group, locations.getFirst(), locations.getLast()));
      }
    }
    return startNextRange();
  }

  private boolean startNextRange() {
    hasRetried = false;
    ranges.removeIf(this::hasChanged);
    Range range = ranges.peek();
    if (range != null) {
      readStep(range, range.first().index());
    }
    return range != null;
  }

  private void readStep(Range range, long firstIndex) {
    reader.readEntries(
        range.group(),
        firstIndex,
        range.last().index(),
        STEP_BYTES,
        entries -> {
          // mutation log-rewrite-read-retry: replace condition with `false`
          if (entries.isEmpty() && !hasRetried) {
            retryFailedRead(range, firstIndex);
          } else {
            writeStep(range, firstIndex, entries);
          }
        });
  }

  /** The copy of an unreadable entry destroys it, so a read error gets time to end. */
  private void retryFailedRead(Range range, long firstIndex) {
    reader.scanEntries(
        range.group(),
        firstIndex,
        /* maxBytes= */ 0,
        page -> {
          hasRetried = true;
          environment.schedule(
              page.readFailed() ? READ_RETRY_DELAY_NANOS : 0,
              () -> {
                if (hasChanged(range)) {
                  writeStep(range, firstIndex, List.of());
                } else {
                  readStep(range, firstIndex);
                }
              });
        });
  }

  private void writeStep(Range range, long firstIndex, List<Entry> entries) {
    // mutation log-rewrite-changed-entries: replace condition with `false`
    if (hasChanged(range)) {
      index.discardCopies();
      finishRange();
      return;
    }
    entries.forEach(entry -> writer.addRecord(createRecord(range.group()).setCopiedEntry(entry)));
    if (entries.isEmpty()) {
      Location damaged =
          index.getLocations(range.group()).get((int) (firstIndex - range.first().index()));
      writer.addRecord(createRecord(range.group()).setDamagedEntry(damaged.createOutline()));
    }
    long nextIndex = firstIndex + Math.max(1, entries.size());
    if (nextIndex <= range.last().index()) {
      readStep(range, nextIndex);
    } else {
      writer.addRecord(createRecord(range.group()).setCopiesComplete(true));
      finishRange();
    }
  }

  private void finishRange() {
    writer.sync(
        () -> {
          ranges.remove();
          startNextRange();
        });
  }

  private boolean hasChanged(Range range) {
    List<Location> locations = index.getLocations(range.group());
    return locations.isEmpty()
        || !locations.getFirst().equals(range.first())
        || !locations.getLast().equals(range.last());
  }
}
