package io.cedarleaf.tx.raft;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** Batches changes into writes, and tracks how much of the current log is durable. */
final class WriteQueue {
  /**
   * For each pending write, oldest first: the current log is durable through this index once it is.
   */
  private final LongArrayList pendingIndexes = new LongArrayList();

  private final LongArrayQueue pendingStartTicks = new LongArrayQueue();
  private final List<LogEntry> entries = new ArrayList<>();
  private @Nullable HardState hardState;
  private @Nullable SnapshotMetadata reset;
  private long nextWriteId = 1;
  private long hardStateWriteId;
  private long durableWriteId;
  private long durableIndex;

  WriteQueue(long durableIndex) {
    this.durableIndex = durableIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  boolean isHardStateDurable() {
    return durableWriteId >= hardStateWriteId;
  }

  /** Returns the age of the oldest pending write, or 0. */
  long getPendingTicks(long nowTick) {
    return pendingStartTicks.isEmpty() ? 0 : nowTick - pendingStartTicks.peekLong();
  }

  void addHardState(HardState newHardState) {
    hardState = newHardState;
    hardStateWriteId = nextWriteId;
  }

  void addEntry(LogEntry entry) {
    entries.add(entry);
  }

  /** Discards the log. Its entries up to committedIndex agree with the new log's history. */
  void addReset(SnapshotMetadata metadata, long committedIndex) {
    truncateFrom(committedIndex + 1);
    entries.clear();
    reset = metadata;
  }

  /** A pending write of replaced entries says nothing about their replacements. */
  void truncateFrom(long index) {
    entries.removeIf(entry -> entry.getIndex() >= index);
    durableIndex = Math.min(durableIndex, index - 1);
    // mutation raft-truncated-write: replace `Math.min(lastIndex, index - 1)` with `lastIndex`
    pendingIndexes.replaceAll(lastIndex -> Math.min(lastIndex, index - 1));
  }

  void flush(RaftEffects effects, long lastIndex, long nowTick) {
    if (hardState == null && reset == null && entries.isEmpty()) {
      return;
    }
    var write = new LogWrite(nextWriteId++, hardState, reset, entries);
    pendingIndexes.addLong(lastIndex);
    pendingStartTicks.addLong(nowTick);
    hardState = null;
    reset = null;
    effects.writeLog(write);
    entries.clear();
  }

  void reportDurable(long writeId) {
    checkArgument(writeId < nextWriteId, "writeId=%s was never requested", writeId);
    durableWriteId = Math.max(durableWriteId, writeId);
    while (nextWriteId - pendingIndexes.size() <= writeId) {
      durableIndex = pendingIndexes.removeAt(0);
      pendingStartTicks.pollLong();
    }
  }
}
