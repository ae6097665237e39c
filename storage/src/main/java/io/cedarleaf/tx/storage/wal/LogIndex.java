package io.cedarleaf.tx.storage.wal;

import static com.google.common.base.Preconditions.checkArgument;
import static io.cedarleaf.tx.storage.wal.LogFormat.createRecord;
import static io.cedarleaf.tx.storage.wal.LogFormat.createRelease;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.storage.proto.LogRecord;
import io.cedarleaf.tx.storage.wal.EntryLocations.Location;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/** The hard state and entry locations of each group. Writing and recovery build it the same way. */
final class LogIndex {
  private static final HardState INITIAL_HARD_STATE =
      HardState.newBuilder().setVotedFor(-1).build();

  private static final class GroupLog {
    EntryLocations locations = new EntryLocations();

    /** The entries that {@link EntryRewriter} has copied so far. */
    EntryLocations copies = new EntryLocations();

    HardState hardState = INITIAL_HARD_STATE;
    LogPosition releasedPosition = LogPosition.getDefaultInstance();

    // Set by a gap, until a later record supersedes whatever the gap may have held.
    boolean mayLackEntries;
    boolean mayLackVote;

    boolean lacksRecord;

    void markGap() {
      lacksRecord = true;
      // They may be those of an abandoned rewrite, and the gap the start of the next.
      // mutation log-rewrite-gap: delete statement
      copies.discardFrom(0);
      // mutation repair-log-gap: delete statement
      setIncomplete(true);
    }

    void setIncomplete(boolean incomplete) {
      mayLackEntries = incomplete;
      mayLackVote = incomplete;
    }
  }

  private final Int2ObjectHashMap<GroupLog> groups = new Int2ObjectHashMap<>();

  private boolean hasGap;

  /** sizeBytes is that of the stored record, or 0 for an entry whose body is damaged. */
  void applyRecord(LogRecord record, Segment segment, long position, int sizeBytes) {
    GroupLog log = getOrCreateLog(record.getGroup());
    switch (record.getChangeCase()) {
      case ENTRY -> appendEntry(log, record, segment, position, sizeBytes);
      case COPIED_ENTRY -> appendCopy(log, record.getCopiedEntry(), segment, position, sizeBytes);
      case DAMAGED_ENTRY ->
          appendCopy(log, record.getDamagedEntry(), segment, position, /* sizeBytes= */ 0);
      case COPIES_COMPLETE -> {
        log.locations.discardFrom(0);
        log.locations = log.copies;
        log.copies = new EntryLocations();
      }
      case HARD_STATE -> {
        log.hardState = record.getHardState();
        log.mayLackVote = false;
      }
      case RELEASED_INDEX -> releaseEntries(log, record);
      case INCOMPLETE -> log.setIncomplete(record.getIncomplete());
      case ASSUMED_ENTRY -> {
        LogPosition assumed = record.getAssumedEntry();
        // mutation repair-log-assumed-entry: replace condition with `false`
        if (log.locations.findTerm(assumed.getIndex()) != assumed.getTerm()) {
          log.locations.discardFrom(0);
        }
      }
      case REMOVED -> {
        log.locations.discardFrom(0);
        log.copies.discardFrom(0);
        groups.remove(record.getGroup());
      }
      case CHANGE_NOT_SET -> throw new IllegalArgumentException("log record has no change");
    }
  }

  /** Like applyRecord, for the record of an entry with data. */
  void applyEntry(
      int group,
      long index,
      long term,
      Segment segment,
      long position,
      int recordBytes,
      int dataBytes) {
    GroupLog log = getOrCreateLog(group);
    discardReplacedEntries(log, group, index, term);
    log.locations.addEntry(index, term, segment, position, recordBytes, dataBytes);
  }

  /** Releases the segments of copies that will not be completed. */
  void discardCopies() {
    groups.values().forEach(log -> log.copies.discardFrom(0));
  }

  /** Returns the size of the records of all retained entries. */
  long getRetainedBytes() {
    return groups.values().stream().mapToLong(log -> log.locations.getSizeBytes()).sum();
  }

  long getEntryCount() {
    return groups.values().stream().mapToLong(log -> log.locations.size()).sum();
  }

  /** Notes that records of any group may be missing at this point of the replay. */
  void markGap() {
    hasGap = true;
    groups.values().forEach(GroupLog::markGap);
  }

  /** Notes that a record of group is missing at this point of the replay. */
  void markGap(int group) {
    getOrCreateLog(group).markGap();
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

  /** Passes the records that restore everything of group but its entries. */
  void forEachStateRecord(int group, Consumer<LogRecord> action) {
    action.accept(createRecord(group).setHardState(getHardState(group)).build());
    LogPosition released = getReleasedPosition(group);
    if (released.getIndex() > 0) {
      action.accept(createRelease(group, released.getIndex(), released.getTerm()).build());
    }
    if (isIncomplete(group)) {
      action.accept(createRecord(group).setIncomplete(true).build());
    }
  }

  List<Integer> getGroups() {
    return groups.keySet().stream().sorted().toList();
  }

  HardState getHardState(int group) {
    GroupLog log = groups.get(group);
    return log == null ? INITIAL_HARD_STATE : log.hardState;
  }

  /** Returns the contiguous retained entries, as a list that later records change. */
  EntryLocations getLocations(int group) {
    GroupLog log = groups.get(group);
    return log == null ? new EntryLocations() : log.locations;
  }

  private GroupLog getOrCreateLog(int group) {
    GroupLog log = groups.get(group);
    if (log == null) {
      log = new GroupLog();
      log.setIncomplete(hasGap);
      groups.put(group, log);
    }
    return log;
  }

  private void appendEntry(
      GroupLog log, LogRecord record, Segment segment, long position, int sizeBytes) {
    Entry entry = record.getEntry();
    discardReplacedEntries(log, record.getGroup(), entry.getIndex(), entry.getTerm());
    addLocation(log.locations, entry, segment, position, sizeBytes);
  }

  private static void appendCopy(
      GroupLog log, Entry entry, Segment segment, long position, int sizeBytes) {
    if (!log.copies.endsBefore(entry.getIndex())) {
      log.copies.discardFrom(0);
    }
    addLocation(log.copies, entry, segment, position, sizeBytes);
  }

  private static void addLocation(
      EntryLocations locations, Entry entry, Segment segment, long position, int sizeBytes) {
    locations.addEntry(
        entry.getIndex(), entry.getTerm(), segment, position, sizeBytes, entry.getData().size());
    if (entry.hasMembership()) {
      locations.setMembership(entry.getIndex(), entry.getMembership());
    }
  }

  private void discardReplacedEntries(GroupLog log, int group, long index, long term) {
    log.locations.discardFrom(index);
    boolean follows = log.locations.canAppend(index);
    if (!log.locations.isEmpty() && (!follows || log.mayLackEntries)) {
      Location last = log.locations.getLast();
      // mutation repair-second-log-gap: delete `log.lacksRecord || hasGap ||`
      checkArgument(
          log.lacksRecord || hasGap || log.mayLackEntries || last.isDamaged(),
          "index=%s does not follow lastIndex=%s in group=%s",
          index,
          last.index(),
          group);
      // Only an equal term proves that the gap replaced none of the earlier entries.
      if (!follows || last.term() != term) {
        log.locations.discardFrom(0);
      }
    }
    if (index <= log.releasedPosition.getIndex()) {
      log.releasedPosition = LogPosition.getDefaultInstance();
    }
    log.mayLackEntries = false;
  }

  private static void releaseEntries(GroupLog log, LogRecord record) {
    long index = record.getReleasedIndex();
    log.locations.discardThrough(index);
    log.copies.discardThrough(index);
    if (index == Long.MAX_VALUE) {
      log.releasedPosition = LogPosition.getDefaultInstance();
      log.mayLackEntries = false;
    } else if (index > log.releasedPosition.getIndex()) {
      log.releasedPosition =
          LogPosition.newBuilder().setIndex(index).setTerm(record.getReleasedTerm()).build();
    }
  }
}
