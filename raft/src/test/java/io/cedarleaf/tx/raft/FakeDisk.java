package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;

/** The durable log and checkpoint of one replica. */
final class FakeDisk {
  /** stateHash stands for the store's content: a hash of all entries up to metadata.index. */
  record Checkpoint(SnapshotMetadata metadata, long stateHash) {}

  Checkpoint checkpoint;
  boolean markedLost;
  boolean markedUnverified;
  boolean markedRelocated;
  boolean markedDamaged;
  boolean hasOnlyDamagedValues;
  private final Checkpoint emptyCheckpoint;
  private final List<Entry> entries = new ArrayList<>();
  private HardState hardState;
  private long baseIndex;
  private long baseTerm;

  FakeDisk(Membership initialMembership) {
    StoredState empty = StoredState.createEmpty(initialMembership);
    hardState = empty.hardState();
    emptyCheckpoint = new Checkpoint(empty.checkpoint(), 0);
    checkpoint = emptyCheckpoint;
  }

  FakeDisk createEmpty() {
    return new FakeDisk(emptyCheckpoint.metadata().getMembership());
  }

  /** Returns an empty disk that is marked lost. */
  FakeDisk createLost() {
    FakeDisk lostDisk = createEmpty();
    lostDisk.markedLost = true;
    return lostDisk;
  }

  FakeDisk createCopy() {
    FakeDisk copy = createEmpty();
    copy.checkpoint = checkpoint;
    copy.markedLost = markedLost;
    copy.markedUnverified = markedUnverified;
    copy.markedRelocated = markedRelocated;
    copy.markedDamaged = markedDamaged;
    copy.hasOnlyDamagedValues = hasOnlyDamagedValues;
    copy.entries.addAll(entries);
    copy.hardState = hardState;
    copy.baseIndex = baseIndex;
    copy.baseTerm = baseTerm;
    return copy;
  }

  /** Returns a copy that its node recognizes as old. */
  FakeDisk createRecognizedCopy() {
    FakeDisk copy = createCopy();
    copy.markedLost = true;
    return copy;
  }

  /** Returns a copy that has had an outside counter, on a machine without it. */
  FakeDisk createRelocatedCopy() {
    FakeDisk copy = createUnverifiedCopy();
    copy.markedRelocated = true;
    return copy;
  }

  /** Returns a copy that has never had an outside counter. */
  FakeDisk createUnverifiedCopy() {
    FakeDisk copy = createCopy();
    copy.markedUnverified = true;
    return copy;
  }

  StoredState getStoredState() {
    return new StoredState(hardState, checkpoint.metadata(), baseIndex, baseTerm, entries);
  }

  void eraseStore() {
    hasOnlyDamagedValues = false;
    checkpoint = emptyCheckpoint;
  }

  long getTerm() {
    return hardState.getTerm();
  }

  long getLastIndex() {
    return baseIndex + entries.size();
  }

  LogPosition getLastPosition() {
    long term = entries.isEmpty() ? baseTerm : entries.getLast().getTerm();
    return LogPosition.newBuilder().setIndex(getLastIndex()).setTerm(term).build();
  }

  Membership getMembership() {
    return entries.reversed().stream()
        .filter(Entry::hasMembership)
        .map(Entry::getMembership)
        .findFirst()
        .orElse(checkpoint.metadata().getMembership());
  }

  /** Stores the first partCount parts of write. */
  void storeWrite(LogWrite write, int partCount) {
    int remainingCount = partCount;
    if (write.hardState() != null && remainingCount-- > 0) {
      hardState = write.hardState();
    }
    if (write.reset() != null && remainingCount-- > 0) {
      entries.clear();
      baseIndex = write.reset().getIndex();
      baseTerm = write.reset().getTerm();
    }
    for (LogEntry entry : write.entries()) {
      if (remainingCount-- > 0) {
        entries.subList((int) (entry.getIndex() - baseIndex - 1), entries.size()).clear();
        entries.add(entry.toProto());
      }
    }
  }

  void compactThrough(long index) {
    while (baseIndex < index) {
      baseTerm = entries.removeFirst().getTerm();
      baseIndex++;
    }
  }

  List<Entry> readEntries(EntryFetch fetch) {
    List<Entry> result = new ArrayList<>();
    long endIndex = Math.min(fetch.lastIndex(), getLastIndex());
    long sizeBytes = 0;
    for (long index = fetch.firstIndex();
        index > baseIndex && index <= endIndex && sizeBytes < fetch.maxBytes();
        index++) {
      result.add(entries.get((int) (index - baseIndex - 1)));
      sizeBytes += result.getLast().getSerializedSize();
    }
    return result;
  }
}
