package io.cedarleaf.tx.storage.wal;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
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
    Entry createOutline() {
      var entry = Entry.newBuilder().setIndex(index).setTerm(term);
      return (membership == null ? entry : entry.setMembership(membership)).build();
    }
  }

  private static final class GroupLog {
    final List<Location> locations = new ArrayList<>();
    HardState hardState = INITIAL_HARD_STATE;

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

  void applyRecord(LogRecord record, Segment segment, long position) {
    GroupLog log = groups.computeIfAbsent(record.getGroup(), _ -> new GroupLog());
    switch (record.getChangeCase()) {
      case ENTRY -> {
        Entry entry = record.getEntry();
        log.discardRange(log.countThrough(entry.getIndex() - 1), log.locations.size());
        long lastIndex = log.locations.isEmpty() ? -1 : log.locations.getLast().index();
        checkArgument(
            lastIndex < 0 || lastIndex == entry.getIndex() - 1,
            "index=%s does not follow lastIndex=%s in group=%s",
            entry.getIndex(),
            lastIndex,
            record.getGroup());
        Membership membership = entry.hasMembership() ? entry.getMembership() : null;
        int sizeBytes = LogFormat.getRecordBytes(record);
        log.locations.add(
            new Location(
                entry.getIndex(), entry.getTerm(), membership, segment, position, sizeBytes));
        segment.referenceCount++;
      }
      case HARD_STATE -> log.hardState = record.getHardState();
      case RELEASED_INDEX -> log.discardRange(0, log.countThrough(record.getReleasedIndex()));
      case REMOVED -> {
        log.discardRange(0, log.locations.size());
        groups.remove(record.getGroup());
      }
      case CHANGE_NOT_SET -> throw new IllegalArgumentException("log record has no change");
    }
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
}
