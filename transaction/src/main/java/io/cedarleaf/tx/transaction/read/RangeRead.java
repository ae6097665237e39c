package io.cedarleaf.tx.transaction.read;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.transaction.intent.RangeIndex;
import io.cedarleaf.tx.transaction.rpc.Responder;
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
    if (!CursorScope.ofScan(scan).acceptsCursor(scan.getCursor())) {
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

  @Override
  boolean allowsStale() {
    return false;
  }

  @Override
  void findBlockers() {
    KeyRange range = KeyRange.of(ItemRange.of(scan));
    var ranges = new RangeIndex<ScanRequest>();
    ranges.putRange(range, scan);
    reader.validator.keys.findClaimedKeys(ranges).forEach(this::waitIfBlocked);
  }

  @Override
  void readRecords() {
    ScanRequest request = scan.toBuilder().setSnapshot(getSnapshot()).build();
    loadOnce(
        callback -> leadership.store.scanRecords(request, getRemainingMillis(), callback),
        this::sendResponse);
  }
}
