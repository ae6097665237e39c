package io.cedarleaf.tx.raft;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Batches changes into writes, and tracks how much of the current log is durable. */
final class WriteQueue {
  /** Once write id is durable, so is the current log through lastIndex. */
  private record PendingWrite(long id, long lastIndex, long startTick) {}

  private final List<PendingWrite> pendingWrites = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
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
    return pendingWrites.isEmpty() ? 0 : nowTick - pendingWrites.getFirst().startTick();
  }

  void addHardState(HardState newHardState) {
    hardState = newHardState;
    hardStateWriteId = nextWriteId;
  }

  void addEntry(Entry entry) {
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
    pendingWrites.replaceAll(
        write ->
            new PendingWrite(
                write.id(), Math.min(write.lastIndex(), index - 1), write.startTick()));
  }

  void flush(RaftEffects effects, long lastIndex, long nowTick) {
    if (hardState == null && reset == null && entries.isEmpty()) {
      return;
    }
    var write = new LogWrite(nextWriteId++, hardState, reset, List.copyOf(entries));
    pendingWrites.add(new PendingWrite(write.id(), lastIndex, nowTick));
    hardState = null;
    reset = null;
    entries.clear();
    effects.writeLog(write);
  }

  void reportDurable(long writeId) {
    checkArgument(writeId < nextWriteId, "writeId=%s was never requested", writeId);
    durableWriteId = Math.max(durableWriteId, writeId);
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().id() <= writeId) {
      durableIndex = pendingWrites.removeFirst().lastIndex();
    }
  }
}
