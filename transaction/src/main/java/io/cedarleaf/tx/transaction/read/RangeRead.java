package io.cedarleaf.tx.transaction.read;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.shard.ScanPage;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A read of one page of a scan. It visits the keys in use in the scan's order, and the page ends
 * before the first one that it has not visited. So its work depends on the limit, not on the range.
 */
final class RangeRead extends SnapshotRead {
  /** Beyond the page size, since a key in use need not have a record. */
  private static final int MAX_EXTRA_KEY_COUNT = 256;

  /** The keys with old intents that a scan awaits together. Their home may be down for long. */
  private static final int MAX_STALLED_KEY_COUNT = 16;

  private final ScanRequest scan;
  private int remainingKeyCount;

  /** The first key in use that is not visited, or null if all are. */
  private @Nullable EncodedKey unvisitedKey;

  RangeRead(Reader reader, ScanRequest scan, int timeoutMillis, Responder responder) {
    super(reader, getRequestedSnapshot(scan), timeoutMillis, responder);
    this.scan = scan;
    remainingKeyCount =
        (scan.getLimit() == 0 ? Limits.DEFAULT_PAGE_SIZE : scan.getLimit()) + MAX_EXTRA_KEY_COUNT;
  }

  private static long getRequestedSnapshot(ScanRequest scan) {
    return scan.getSnapshot() == 0 && !scan.getFreshSnapshot()
        ? getCursorSnapshot(scan.getCursor())
        : scan.getSnapshot();
  }

  @Override
  @Nullable String findCursorError() {
    if (!acceptsCursor(/* listsAllKeys= */ false)
        && !(scan.getChangedSince() != 0 && acceptsCursor(/* listsAllKeys= */ true))) {
      return "cursor must come from a scan with the same partition, prefix, start, end and reverse";
    }
    if (scan.getFreshSnapshot()) {
      return null;
    }
    long cursorSnapshot = getCursorSnapshot(scan.getCursor());
    return scan.getCursor().isEmpty() || getSnapshot() == cursorSnapshot
        ? null
        : "snapshot is %d, but cursor continues a scan at snapshot %d; omit snapshot or pass that one"
            .formatted(getSnapshot(), cursorSnapshot);
  }

  private boolean acceptsCursor(boolean listsAllKeys) {
    return CursorScope.ofScan(scan, listsAllKeys).acceptsCursor(scan.getCursor());
  }

  @Override
  long getMinSnapshot() {
    return isChangedSinceForeign() ? 0 : scan.getChangedSince();
  }

  @Override
  String describeMinSnapshot() {
    return "changed_since is the later timestamp";
  }

  @Override
  boolean allowsStale() {
    return false;
  }

  @Override
  void findBlockers() {
    if (waitForSortedKeys()) {
      return;
    }
    KeyRange range = KeyRange.of(ItemRange.of(scan));
    EncodedKey firstKey = unvisitedKey;
    if (firstKey == null) {
      waitForDeletions(reader.validator.claims.deletions.findDeletions(range));
      firstKey = ScanPage.decodeFirstKey(scan);
    }
    NavigableMap<EncodedKey, KeyState> keys = reader.validator.keys.selectKeys(range);
    keys = scan.getReverse() ? keys.descendingMap() : keys;
    unvisitedKey = null;
    int stalledCount = 0;
    for (KeyState key : (firstKey == null ? keys : keys.tailMap(firstKey, true)).values()) {
      // mutation scan-visited-keys: replace condition with `false`
      if (remainingKeyCount == 0 || stalledCount == MAX_STALLED_KEY_COUNT) {
        unvisitedKey = key.key.copy();
        return;
      }
      remainingKeyCount--;
      leadership.context.countEvent(Event.RANGE_KEY_VISITED);
      if (key.getUseCount() > 0) {
        stalledCount += isStalled(key) ? 1 : 0;
        waitIfBlocked(key);
      }
    }
  }

  private boolean isStalled(KeyState key) {
    return key.getUse(0).claim instanceof Intent intent
        && intent.hasExceededMaxAge(leadership.context)
        && ReadQueue.mayBeBlocked(key, getSnapshot());
  }

  @Override
  boolean hasUnvisitedKeys() {
    return unvisitedKey != null && remainingKeyCount > 0;
  }

  @Override
  void readRecords() {
    boolean listsAllKeys =
        scan.getCursor().isEmpty() ? lacksDeletions() : acceptsCursor(/* listsAllKeys= */ true);
    // Another cluster's timestamp says nothing about the versions here.
    ScanRequest request =
        scan.toBuilder().setSnapshot(getSnapshot()).setChangedSince(getMinSnapshot()).build();
    // mutation scan-stop-key: replace `unvisitedKey` with `null`
    var page = new ScanPage(request, listsAllKeys, unvisitedKey);
    loadOnce(
        callback -> leadership.store.scanRecords(page, getRemainingMillis(), callback),
        response -> sendPage(response, listsAllKeys));
  }

  /** Garbage collection may have removed tombstones since the first page began. */
  private void sendPage(Response response, boolean listsAllKeys) {
    // mutation watch-tombstone-horizon: replace condition with `true`
    if (listsAllKeys || !lacksDeletions()) {
      sendResponse(response);
    } else if (scan.getCursor().isEmpty()) {
      readRecords();
    } else {
      sendResponse(
          Messages.createRefusal(
              RefusalCode.SNAPSHOT_EXPIRED,
              "changed_since has expired since the first page; start again without cursor"));
    }
  }

  private boolean lacksDeletions() {
    return scan.getChangedSince() != 0
        && (scan.getChangedSince() < leadership.state.getTombstoneHorizon()
            || isChangedSinceForeign());
  }

  private boolean isChangedSinceForeign() {
    return scan.getChangedSince() != 0 && leadership.isForeignSnapshot(scan.getChangedSince());
  }
}
