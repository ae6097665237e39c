package io.cedarleaf.tx.transaction.read;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.transaction.intent.RangeIndex;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Messages;
import org.jspecify.annotations.Nullable;

/** A read of one page of a scan. */
final class RangeRead extends SnapshotRead {
  private final ScanRequest scan;

  RangeRead(Reader reader, ScanRequest scan, int timeoutMillis, Responder responder) {
    super(reader, getRequestedSnapshot(scan), timeoutMillis, responder);
    this.scan = scan;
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
    waitForDeletions(
        reader.validator.claims.deletions.findDeletions(KeyRange.of(ItemRange.of(scan))));
    KeyRange range = KeyRange.of(ItemRange.of(scan));
    var ranges = new RangeIndex<ScanRequest>();
    ranges.putRange(range, scan);
    reader.validator.keys.findClaimedKeys(ranges).forEach(this::waitIfBlocked);
  }

  @Override
  void readRecords() {
    boolean listsAllKeys =
        scan.getCursor().isEmpty() ? lacksDeletions() : acceptsCursor(/* listsAllKeys= */ true);
    // Another cluster's timestamp says nothing about the versions here.
    ScanRequest request =
        scan.toBuilder().setSnapshot(getSnapshot()).setChangedSince(getMinSnapshot()).build();
    loadOnce(
        callback ->
            leadership.store.scanRecords(request, listsAllKeys, getRemainingMillis(), callback),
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
