package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans and range checks with start and end. */
class BoundedRangeTest extends Scenario {
  private static final ItemRange RANGE = ItemRange.ofBounds(KEY.getPartition(), "b", "d");

  @ParameterizedTest
  @CsvSource({"a, false", "b, true", "cz, true", "d, false"})
  void rangeCheckConflictsOnlyWithWritesWithinItsBounds(String item, boolean conflicts) {
    long snapshot = takeSnapshot();
    putItems(item);

    startCommit(id, checkRange(RANGE, snapshot))
        .awaitOutcome(conflicts ? TransactionStatus.ABORTED : TransactionStatus.COMMITTED);
  }

  @Test
  void inheritedRangeIntentHoldsBackOnlyWritesWithinItsBounds() {
    Step check = checkRange(RANGE, takeSnapshot());
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse checking = startCommit(id, check);
    participant.replaceLeader();
    putItems("d", "c");
    replies.release();

    assertThat(checking.awaitConflict().getConflicts(0).getKey().getItem()).isEqualTo("c");
  }

  @Test
  void cursorBelongsToItsBoundsAndDirection() {
    ScanRequest.Builder scan = startReverseListing();

    startScan(scan.clone().setReverse(false)).awaitRefusal(RefusalCode.INVALID_ARGUMENT);
    startScan(scan.clone().setStart("a")).awaitRefusal(RefusalCode.INVALID_ARGUMENT);
    startScan(scan.clone().setEnd("e")).awaitRefusal(RefusalCode.INVALID_ARGUMENT);
  }

  @Test
  void expiredCursorContinuesAtFreshSnapshot() {
    ScanRequest.Builder scan = startReverseListing();
    putItems("ba", "cc");
    cluster.advanceMillis(40_000);

    startScan(scan).awaitRefusal(RefusalCode.SNAPSHOT_EXPIRED);
    assertThat(startScan(scan.setFreshSnapshot(true).setLimit(0)).awaitRead().getRecordsList())
        .map(record -> record.getKey().getItem())
        .containsExactly("bb", "ba", "b");
  }

  /** Returns the request for the items below "c". */
  private ScanRequest.Builder startReverseListing() {
    putItems("a", "b", "bb", "c", "d");
    ScanRequest.Builder scan = RANGE.createScan().setReverse(true).setLimit(1);
    return scan.setCursor(startScan(scan).awaitRead().getCursor());
  }

  private PendingResponse startScan(ScanRequest.Builder scan) {
    return submit(Request.newBuilder().setScan(scan));
  }

  private void putItems(String... items) {
    for (String item : items) {
      commit(PARTICIPANT, put(createKey(PARTICIPANT, item), NEW, Versions.ANY));
    }
  }
}
