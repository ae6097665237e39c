package io.cedarleaf.tx.workload.history;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.ScanRequest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares each read and scan with the model at its snapshot. */
final class ReadChecker {
  private static final Comparator<LogEntry> ENTRY_ORDER =
      Comparator.comparing(EntryPositions::of, EntryPositions.ORDER);

  private record Cursor(
      String partition, String itemOrPrefix, long changedSince, ByteString bytes) {}

  private record ScanPosition(String lastItem, long snapshot) {}

  private final DataModel model;
  private final RealTimeOrder order;
  private final Findings findings;
  private final ExpiryChecker expiryChecker;

  /** The cursors that some request uses. Only their positions are kept. */
  private final Set<ByteString> usedCursors = new HashSet<>();

  private final Map<Cursor, LogEntry> logPositions = new HashMap<>();
  private final Map<Cursor, ScanPosition> scanPositions = new HashMap<>();

  ReadChecker(
      DataModel model, RealTimeOrder order, Findings findings, ExpiryChecker expiryChecker) {
    this.expiryChecker = expiryChecker;
    this.model = model;
    this.order = order;
    this.findings = findings;
  }

  /** Must be called for every read and scan before the first call of checkRead. */
  void registerCursor(Call call) {
    ByteString cursor =
        call.request().hasRead()
            ? call.request().getRead().getCursor()
            : call.request().getScan().getCursor();
    if (!cursor.isEmpty()) {
      usedCursors.add(cursor);
    }
  }

  /** Checks a call whose response is a ReadResult. */
  void checkRead(int historyIndex, Call call) {
    if (call.request().hasRead()) {
      checkKeys(historyIndex, call);
    } else {
      checkScan(historyIndex, call);
    }
  }

  private void checkKeys(int historyIndex, Call call) {
    ReadRequest request = call.request().getRead();
    List<KeyRecord> records = call.response().getReadResult().getRecordsList();
    if (!records.stream().map(KeyRecord::getKey).toList().equals(request.getKeysList())) {
      findings.reportViolation(Anomaly.MALFORMED_RESPONSE, "the keys differ", call);
      return;
    }
    LogEntry position = null;
    if (!request.getCursor().isEmpty()) {
      position = logPositions.get(createLogCursor(request.getKeys(0), request.getCursor()));
      if (position == null) {
        findings.countSkippedCheck();
        return;
      }
    }
    if (request.getSnapshot() != 0 || (!request.getAllowStale() && position == null)) {
      checkSnapshot(historyIndex, call, request.getSnapshot(), request.getAllowStale());
    }
    for (KeyRecord record : records) {
      checkRecord(call, record, getPageSize(request.getEntryLimit()), position);
    }
  }

  private void checkScan(int historyIndex, Call call) {
    ScanRequest request = call.request().getScan();
    ReadResult result = call.response().getReadResult();
    long requestedSnapshot = request.getSnapshot();
    String previousItem = null;
    long cursorSnapshot = result.getSnapshot();
    if (!request.getCursor().isEmpty()) {
      ScanPosition position = scanPositions.get(createScanCursor(request, request.getCursor()));
      if (position == null) {
        findings.countSkippedCheck();
        return;
      }
      previousItem = position.lastItem();
      cursorSnapshot = position.snapshot();
      requestedSnapshot =
          requestedSnapshot == 0 && !request.getFreshSnapshot()
              ? position.snapshot()
              : requestedSnapshot;
    }
    checkSnapshot(historyIndex, call, requestedSnapshot, /* allowStale= */ false);
    String firstExcludedItem = previousItem;
    Set<String> items = new HashSet<>();
    for (KeyRecord record : result.getRecordsList()) {
      String item = record.getKey().getItem();
      if (!ItemRange.of(request).containsKey(record.getKey())
          || !isAfter(request, item, previousItem)
          || !isListedCorrectly(call, record)
          || items.size() == getPageSize(request.getLimit())) {
        findings.reportViolation(
            Anomaly.MALFORMED_RESPONSE, "out of range, order or limit", record, call);
      }
      checkRecord(call, record, Limits.DEFAULT_PAGE_SIZE, null);
      items.add(item);
      previousItem = item;
    }
    boolean hasCursor = !result.getCursor().isEmpty();
    if (hasCursor && previousItem == null) {
      findings.reportViolation(Anomaly.MALFORMED_RESPONSE, "an empty first page", call);
      return;
    }
    if (previousItem != null && usedCursors.contains(result.getCursor())) {
      scanPositions.put(
          createScanCursor(request, result.getCursor()),
          new ScanPosition(previousItem, result.getSnapshot()));
    }
    checkScanIsComplete(
        call, items, firstExcludedItem, hasCursor ? previousItem : null, cursorSnapshot);
  }

  /**
   * Checks that items has every present item in (afterItem, lastItem]; null is unbounded. The
   * previous page has covered the items before the first that cursorSnapshot has.
   */
  private void checkScanIsComplete(
      Call call,
      Set<String> items,
      @Nullable String afterItem,
      @Nullable String lastItem,
      long cursorSnapshot) {
    ScanRequest request = call.request().getScan();
    long snapshot = call.response().getReadResult().getSnapshot();
    var timelines = model.getRange(ItemRange.of(request)).toList();
    (request.getReverse() ? timelines.reversed() : timelines)
        .stream()
            .filter(entry -> lastItem == null || !isAfter(request, entry.getKey(), lastItem))
            .filter(entry -> isAfter(request, entry.getKey(), afterItem))
            .dropWhile(
                entry ->
                    entry.getValue().getStateAt(cursorSnapshot).kind() == RecordKind.ABSENT
                        && cursorSnapshot != snapshot)
            .filter(entry -> !items.contains(entry.getKey()))
            .filter(entry -> entry.getValue().isCertainAt(snapshot))
            .map(entry -> entry.getValue().getStateAt(snapshot))
            .filter(state -> isListed(call, state))
            .findFirst()
            .ifPresent(
                state ->
                    findings.reportViolation(Anomaly.PHANTOM, "a scan omitted a key", state, call));
  }

  /** Returns whether the scan of call must return a key that has state. */
  private static boolean isListed(Call call, KeyState state) {
    return listsOnlyChanges(call)
        ? state.timestamp() > call.request().getScan().getChangedSince()
        : state.kind() != RecordKind.ABSENT;
  }

  private static boolean listsOnlyChanges(Call call) {
    return call.request().getScan().getChangedSince() != 0
        && !call.response().getReadResult().getListsAllKeys();
  }

  private boolean isListedCorrectly(Call call, KeyRecord record) {
    long changedSince = call.request().getScan().getChangedSince();
    if (record.getKind() != RecordKind.ABSENT) {
      return record.getVersion().getTimestamp() > changedSince
          ? !record.getUnchanged()
          : !listsOnlyChanges(call);
    }
    long snapshot = call.response().getReadResult().getSnapshot();
    KeyTimeline timeline = model.getTimeline(record.getKey());
    return listsOnlyChanges(call)
        && (!timeline.isCertainAt(snapshot)
            || timeline.getStateAt(snapshot).timestamp() > changedSince);
  }

  private void checkSnapshot(int historyIndex, Call call, long requested, boolean allowStale) {
    long snapshot = call.response().getReadResult().getSnapshot();
    if (requested == 0) {
      var earlier = order.findHighestBefore(historyIndex, call.startNanos());
      if (earlier != null && earlier.timestamp() > snapshot) {
        findings.reportViolation(
            Anomaly.STALE_READ, "the snapshot is below an earlier timestamp", earlier, call);
      }
    } else if (allowStale ? snapshot > requested : snapshot != requested) {
      findings.reportViolation(Anomaly.MALFORMED_RESPONSE, "expected snapshot " + requested, call);
    }
  }

  private void checkRecord(Call call, KeyRecord record, int entryLimit, @Nullable LogEntry before) {
    if (record.getEntriesCount() > 0 && usedCursors.contains(record.getCursor())) {
      logPositions.put(createLogCursor(record.getKey(), record.getCursor()), record.getEntries(0));
    }
    long snapshot = call.response().getReadResult().getSnapshot();
    KeyTimeline timeline = model.getTimeline(record.getKey());
    if (!timeline.isCertainAt(snapshot)) {
      findings.countSkippedCheck();
      return;
    }
    KeyState state = timeline.getStateAt(snapshot);
    if (state.expiresAt() != 0) {
      expiryChecker.checkRead(state, snapshot, record.getKind() == RecordKind.ABSENT, call);
      state = record.getKind() == RecordKind.ABSENT ? KeyState.INITIAL : state;
    }
    long version = record.getVersion().getTimestamp();
    ReadRequest read = call.request().getRead();
    EntryPosition after = read.hasAfter() ? read.getAfter() : null;
    Anomaly anomaly;
    if (record.getTruncated() != isTruncated(state, after)) {
      anomaly = Anomaly.WRONG_CONTENT;
    } else if (record.getKind() == RecordKind.ABSENT) {
      if (state.kind() == RecordKind.ABSENT && record.getVersion().getAbsentSince() == snapshot) {
        return;
      }
      anomaly = state.kind() == RecordKind.ABSENT ? Anomaly.WRONG_CONTENT : Anomaly.MISSING_WRITE;
    } else if (version != state.timestamp()) {
      boolean committed = version <= snapshot && !timeline.getWritesAt(version).isEmpty();
      anomaly = committed ? Anomaly.MISSING_WRITE : Anomaly.DIRTY_READ;
    } else if (record.getKind() == state.kind()
        && ((call.request().getScan().getKeysOnly() || record.getUnchanged())
            ? hasNoContent(record)
            : hasContent(record, state, entryLimit, before, after))) {
      return;
    } else {
      anomaly = Anomaly.WRONG_CONTENT;
    }
    findings.reportViolation(anomaly, "at snapshot " + snapshot + ", got", record, state, call);
  }

  private static boolean hasNoContent(KeyRecord record) {
    return record.toBuilder()
        .clearKey()
        .clearKind()
        .clearVersion()
        .clearUnchanged()
        .getAllFields()
        .isEmpty();
  }

  private static boolean hasContent(
      KeyRecord record,
      KeyState state,
      int entryLimit,
      @Nullable LogEntry before,
      @Nullable EntryPosition after) {
    return switch (state.kind()) {
      case COUNTER -> record.getCounter() == state.counter();
      case LOG ->
          record.getEntriesCount() <= entryLimit
              && (after == null
                  ? hasEntries(record, state, before)
                  : hasEntriesAfter(record, state, after));
      default ->
          record.getValue().equals(state.value()) && record.getExpiresAt() == state.expiresAt();
    };
  }

  /** Checks that record has the newest entries below before, and a cursor if older ones exist. */
  private static boolean hasEntries(KeyRecord record, KeyState newest, @Nullable LogEntry before) {
    List<LogEntry> expected =
        newest
            .streamEntries()
            .dropWhile(entry -> before != null && ENTRY_ORDER.compare(entry, before) >= 0)
            .limit(record.getEntriesCount() + 1L)
            .toList();
    boolean hasCursor = !record.getCursor().isEmpty();
    // The cursor of a trimmed log may lead to an empty page.
    boolean isTrimmed = newest.log() != null && newest.log().trimmedThrough() != null;
    List<LogEntry> page = record.getEntriesList().reversed();
    return isFirstPage(page, hasCursor, expected) || (isTrimmed && page.equals(expected));
  }

  private static boolean hasEntriesAfter(KeyRecord record, KeyState newest, EntryPosition after) {
    List<LogEntry> expected =
        newest.streamEntries().takeWhile(entry -> followsPosition(entry, after)).toList();
    return record.getCursor().isEmpty()
        && isFirstPage(record.getEntriesList(), record.getHasNewerEntries(), expected.reversed());
  }

  /** Returns whether page begins entries, and hasMore tells if it lacks some. */
  private static boolean isFirstPage(List<LogEntry> page, boolean hasMore, List<LogEntry> entries) {
    return hasMore
        ? !page.isEmpty()
            && page.size() < entries.size()
            && page.equals(entries.subList(0, page.size()))
        : page.equals(entries);
  }

  private static boolean isTruncated(KeyState state, @Nullable EntryPosition after) {
    return after != null
        && !after.equals(EntryPositions.START)
        && !state.isTrimmedThrough(after)
        && state.streamEntries().map(EntryPositions::of).noneMatch(after::equals);
  }

  private static boolean followsPosition(LogEntry entry, EntryPosition position) {
    return EntryPositions.ORDER.compare(EntryPositions.of(entry), position) > 0;
  }

  private static boolean isAfter(ScanRequest scan, String item, @Nullable String bound) {
    if (bound == null) {
      return true;
    }
    int order = ItemRange.ITEM_ORDER.compare(item, bound);
    return scan.getReverse() ? order < 0 : order > 0;
  }

  private static int getPageSize(int limit) {
    return limit == 0 ? Limits.DEFAULT_PAGE_SIZE : limit;
  }

  private static Cursor createLogCursor(Key key, ByteString bytes) {
    return new Cursor(key.getPartition(), key.getItem(), /* changedSince= */ 0, bytes);
  }

  /** Scans with different values of changed_since can reach one cursor after different items. */
  private static Cursor createScanCursor(ScanRequest request, ByteString bytes) {
    return new Cursor(
        request.getPartition(), request.getPrefix(), request.getChangedSince(), bytes);
  }
}
