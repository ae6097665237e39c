package io.cedarleaf.tx.storage.wal;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.storage.proto.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The hard state and entry locations of each group. Writing and recovery build it the same way. */
final class LogIndex {
  private static final HardState INITIAL_HARD_STATE =
      HardState.newBuilder().setVotedFor(-1).build();

  /** Where an entry's record is, and what recovery needs to know about the entry. */
  record Location(
      long index,
      long term,
      @Nullable Membership membership,
      Segment segment,
      long position,
      int sizeBytes) {
    /** Returns whether recovery found the record damaged. */
    boolean isDamaged() {
      return sizeBytes == 0;
    }

    Entry createOutline() {
      var entry = Entry.newBuilder().setIndex(index).setTerm(term);
      return (membership == null ? entry : entry.setMembership(membership)).build();
    }
  }

  private static final class GroupLog {
    final List<Location> locations = new ArrayList<>();
    HardState hardState = INITIAL_HARD_STATE;
    LogPosition releasedPosition = LogPosition.getDefaultInstance();

    // Set by a gap, until a later record supersedes whatever the gap may have held.
    boolean mayLackEntries;
    boolean mayLackVote;

    void setIncomplete(boolean incomplete) {
      mayLackEntries = incomplete;
      mayLackVote = incomplete;
    }

    boolean canAppend(long index) {
      return locations.isEmpty() || index <= locations.getLast().index() + 1;
    }

    /** Returns the number of retained entries at or below index. */
    int countThrough(long index) {
      return locations.isEmpty()
          ? 0
          : Math.clamp(index - locations.getFirst().index(), -1, locations.size() - 1) + 1;
    }

    void discardRange(int from, int to) {
      List<Location> range = locations.subList(from, to);
      range.forEach(location -> location.segment().referenceCount--);
      range.clear();
    }
  }

  private final Map<Integer, GroupLog> groups = new TreeMap<>();

  private boolean hasGap;

  void applyRecord(LogRecord record, Segment segment, long position) {
    GroupLog log = groups.get(record.getGroup());
    if (log == null) {
      log = new GroupLog();
      log.setIncomplete(hasGap);
      groups.put(record.getGroup(), log);
    }
    switch (record.getChangeCase()) {
      case ENTRY -> appendEntry(log, record, segment, position, LogFormat.getRecordBytes(record));
      case HARD_STATE -> {
        log.hardState = record.getHardState();
        log.mayLackVote = false;
      }
      case RELEASED_INDEX -> releaseEntries(log, record);
      case INCOMPLETE -> log.setIncomplete(record.getIncomplete());
      case REMOVED -> {
        log.discardRange(0, log.locations.size());
        groups.remove(record.getGroup());
      }
      case CHANGE_NOT_SET -> throw new IllegalArgumentException("log record has no change");
    }
  }

  /** Adds an entry whose data is unreadable. Returns false if it does not fit its group's log. */
  boolean applyDamagedEntry(LogRecord record, Segment segment, long position) {
    GroupLog log = groups.get(record.getGroup());
    Entry entry = record.getEntry();
    if (log == null
        || entry.getTerm() > log.hardState.getTerm()
        || entry.getIndex() <= log.releasedPosition.getIndex()
        || !log.canAppend(entry.getIndex())) {
      return false;
    }
    appendEntry(log, record, segment, position, /* sizeBytes= */ 0);
    return true;
  }

  /** Notes that records of any group may be missing at this point of the replay. */
  void markGap() {
    hasGap = true;
    groups.values().forEach(log -> log.setIncomplete(true));
  }

  /** Notes, after the replay, that the oldest segments are missing. */
  void markMissingStart() {
    groups.values().forEach(log -> log.mayLackEntries |= log.locations.isEmpty());
  }

  /** Returns whether a gap may have held the last entry or the last vote of group. */
  boolean isIncomplete(int group) {
    GroupLog log = groups.get(group);
    return log == null ? hasGap : log.mayLackEntries || log.mayLackVote;
  }

  /** Returns the last entry that a checkpoint has replaced. Its term is 0 if it is unknown. */
  LogPosition getReleasedPosition(int group) {
    GroupLog log = groups.get(group);
    return log == null ? LogPosition.getDefaultInstance() : log.releasedPosition;
  }

  /** Returns 0 if the entry at index is not retained. */
  long findTerm(int group, long index) {
    List<Location> locations = getLocations(group);
    long offset = locations.isEmpty() ? -1 : index - locations.getFirst().index();
    return offset >= 0 && offset < locations.size() ? locations.get((int) offset).term() : 0;
  }

  List<Integer> getGroups() {
    return List.copyOf(groups.keySet());
  }

  HardState getHardState(int group) {
    GroupLog log = groups.get(group);
    return log == null ? INITIAL_HARD_STATE : log.hardState;
  }

  /** Returns the contiguous retained entries, as a list that later records change. */
  List<Location> getLocations(int group) {
    GroupLog log = groups.get(group);
    return log == null ? List.of() : log.locations;
  }

  private static void appendEntry(
      GroupLog log, LogRecord record, Segment segment, long position, int sizeBytes) {
    Entry entry = record.getEntry();
    log.discardRange(log.countThrough(entry.getIndex() - 1), log.locations.size());
    if (!log.locations.isEmpty()) {
      Location last = log.locations.getLast();
      boolean follows = log.canAppend(entry.getIndex());
      checkArgument(
          follows || log.mayLackEntries || last.isDamaged(),
          "index=%s does not follow lastIndex=%s in group=%s",
          entry.getIndex(),
          last.index(),
          record.getGroup());
      // Only an equal term proves that the gap replaced none of the earlier entries.
      if (!follows || (log.mayLackEntries && last.term() != entry.getTerm())) {
        log.discardRange(0, log.locations.size());
      }
    }
    if (entry.getIndex() <= log.releasedPosition.getIndex()) {
      log.releasedPosition = LogPosition.getDefaultInstance();
    }
    log.mayLackEntries = false;
    Membership membership = entry.hasMembership() ? entry.getMembership() : null;
    log.locations.add(
        new Location(entry.getIndex(), entry.getTerm(), membership, segment, position, sizeBytes));
    segment.referenceCount++;
  }

  private static void releaseEntries(GroupLog log, LogRecord record) {
    long index = record.getReleasedIndex();
    log.discardRange(0, log.countThrough(index));
    if (index == Long.MAX_VALUE) {
      log.releasedPosition = LogPosition.getDefaultInstance();
      log.mayLackEntries = false;
    } else if (index > log.releasedPosition.getIndex()) {
      log.releasedPosition =
          LogPosition.newBuilder().setIndex(index).setTerm(record.getReleasedTerm()).build();
    }
  }
}
