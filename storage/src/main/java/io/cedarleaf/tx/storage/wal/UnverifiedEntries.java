package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.storage.proto.LogRecord;
import io.cedarleaf.tx.storage.wal.EntryLocations.Location;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks entry records with several damaged bytes against the other records of a replay. No
 * checksum verifies the group, type, index or term of such a record, so each group whose entry it
 * could be, if one of those fields is wrong, is marked as incomplete.
 */
final class UnverifiedEntries {
  /**
   * An unverified record that no later one has confirmed.
   *
   * @param continuesLog whether it has the next index and the same or a higher term in its group
   * @param followsLastEntry whether it has the next index and the same term in its group
   * @param candidateGroups the groups whose last entry it may be
   */
  private record PendingRecord(
      LogRecord record,
      boolean continuesLog,
      boolean followsLastEntry,
      Set<Integer> candidateGroups) {}

  private final LogIndex index;
  private final List<PendingRecord> pendingRecords = new ArrayList<>();

  /** The groups with a replayed entry. The last entry of any other may be in a retired segment. */
  private final IntHashSet groupsWithEntries = new IntHashSet();

  /** The previous record of the replay, or null if that is verified. */
  private @Nullable LogRecord previousRecord;

  UnverifiedEntries(LogIndex index) {
    this.index = index;
  }

  /**
   * Precedes the application of an unverified record. Returns false if its group is unknown, or its
   * index or term does not continue the entries of that group.
   */
  boolean addRecord(LogRecord record) {
    if (!index.getGroups().contains(record.getGroup())) {
      return false;
    }
    Entry entry = getEntry(record);
    LogPosition last = getLastPosition(record.getGroup());
    boolean continuesLog =
        groupsWithEntries.contains(record.getGroup())
            && entry.getIndex() == last.getIndex() + 1
            && entry.getTerm() >= last.getTerm();
    boolean followsLastEntry = continuesLog && entry.getTerm() == last.getTerm();
    var candidateGroups = new HashSet<>(Set.of(record.getGroup()));
    if (record.hasEntry()) {
      if (!continuesLog && !index.getLocations(record.getGroup()).isEmpty()) {
        return false;
      }
      for (int group : index.getGroups()) {
        // If the entries of group were in retired segments, a later release has its last index.
        if (index.getLocations(group).isEmpty() || canBeNextEntry(group, entry)) {
          candidateGroups.add(group);
        }
      }
    }
    checkNextRecord(record);
    pendingRecords.add(new PendingRecord(record, continuesLog, followsLastEntry, candidateGroups));
    previousRecord = record;
    return true;
  }

  /** Precedes the application of each other record. */
  void checkNextRecord(LogRecord next) {
    if (next.hasCopiesComplete() && mayLackLastCopy(next.getGroup())) {
      // mutation repair-log-unverified-copy: delete statement
      index.markMissingEntries(next.getGroup());
    }
    if (next.hasEntry() || next.hasCopiesComplete()) {
      groupsWithEntries.add(next.getGroup());
    }
    previousRecord = null;
    pendingRecords.removeIf(pending -> resolveRecord(pending, next));
  }

  /** Follows the replay. Marks each group whose last entry may be a pending record. */
  void markCandidateGroups() {
    for (PendingRecord pending : pendingRecords) {
      LogRecord record = pending.record();
      for (int group : pending.candidateGroups()) {
        boolean isAppended = record.hasEntry() && group == record.getGroup();
        if (isAppended ? !pending.followsLastEntry() : canBeNextEntry(group, getEntry(record))) {
          index.markMissingEntries(group);
        }
      }
    }
  }

  /** Returns whether next confirms pending, or leaves it without a candidate group. */
  private boolean resolveRecord(PendingRecord pending, LogRecord next) {
    int group = next.getGroup();
    long entryIndex = getEntry(pending.record()).getIndex();
    boolean supersedesEntry =
        next.hasEntry()
            || next.hasCopiesComplete()
            || next.hasRemoved()
            || next.getReleasedIndex() >= entryIndex
            || (next.hasIncomplete() && !next.getIncomplete());
    if (!supersedesEntry || !pending.candidateGroups().remove(group)) {
      return false;
    }
    boolean isSuccessor = next.getEntry().getIndex() == entryIndex + 1;
    if (pending.record().hasEntry() && group == pending.record().getGroup()) {
      if (pending.continuesLog() && (isSuccessor || next.getReleasedIndex() == entryIndex)) {
        return true;
      }
      if (!pending.followsLastEntry() && next.hasReleasedIndex()) {
        // The true index may be above the released one.
        index.markMissingEntries(group);
      }
      if (pending.continuesLog() && !pending.followsLastEntry() && next.hasEntry()) {
        // The first entry of a term may have replaced entries, if its true index is lower.
        // mutation repair-log-unverified-index: delete statement
        index.markMissingEntries(group);
      }
    } else if (isSuccessor
        || (next.hasReleasedIndex()
            && next.getReleasedIndex() < getLastPosition(group).getIndex())) {
      // The pending record may have replaced retained entries of group.
      index.markMissingEntries(group);
    }
    return pending.candidateGroups().isEmpty();
  }

  /** The last copy directly precedes the record that completes the copies of group. */
  private boolean mayLackLastCopy(int group) {
    return previousRecord != null
        && (previousRecord.getGroup() != group
            || previousRecord.getCopiedEntry().getIndex()
                <= index.getReleasedPosition(group).getIndex() + 1);
  }

  /** Only a leader with a term above that of the last entry replaces entries. */
  private boolean canBeNextEntry(int group, Entry entry) {
    LogPosition last = getLastPosition(group);
    long term = index.getHardState(group).getTerm();
    return entry.getTerm() <= term
        && entry.getIndex() > index.getReleasedPosition(group).getIndex()
        && (entry.getIndex() == last.getIndex() + 1
            || (entry.getIndex() <= last.getIndex() && term > last.getTerm()));
  }

  private LogPosition getLastPosition(int group) {
    List<Location> locations = index.getLocations(group);
    if (locations.isEmpty()) {
      return index.getReleasedPosition(group);
    }
    Location last = locations.getLast();
    return LogPosition.newBuilder().setIndex(last.index()).setTerm(last.term()).build();
  }

  private static Entry getEntry(LogRecord record) {
    return record.hasEntry() ? record.getEntry() : record.getCopiedEntry();
  }
}
