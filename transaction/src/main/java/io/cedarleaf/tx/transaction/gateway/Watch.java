package io.cedarleaf.tx.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.storage.key.EncodedKey;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A read or scan with wait_millis, which is repeated until its result is not empty. */
final class Watch {
  static final Comparator<Watch> DEADLINE_ORDER =
      (left, right) ->
          left.deadlineNanos == right.deadlineNanos
              ? Long.compare(left.sequence, right.sequence)
              : Long.signum(left.deadlineNanos - right.deadlineNanos);

  final ResponseSink sink;
  final String partition;
  final int partitionHash;
  final long waitEndNanos;
  private final long sequence;

  /** The end of the timeout until there is an emptyResponse, and then waitEndNanos. */
  long deadlineNanos;

  /** The answer at the end of the wait. */
  @Nullable Response emptyResponse;

  /** The last page with a cursor. It answers a first read that needs more than the timeout. */
  @Nullable Response partialResponse;

  /** When the first read ended. */
  long waitStartNanos;

  /** The next read, which has no wait_millis. */
  Request request;

  /** Whether a write may follow the snapshot of the last read. */
  boolean isOutdated;

  boolean isReading;

  /** The shard whose writes are polled for this watch. */
  int shard;

  Watch(Request original, ResponseSink sink, long arrivalNanos, long sequence) {
    this.sink = sink;
    this.sequence = sequence;
    partition =
        original.hasScan()
            ? original.getScan().getPartition()
            : original.getRead().getKeys(0).getPartition();
    partitionHash = EncodedKey.encodeKey(Steps.key(partition, "")).getPartitionHash();
    int waitMillis =
        Math.max(original.getScan().getWaitMillis(), original.getRead().getWaitMillis());
    waitEndNanos = arrivalNanos + MILLISECONDS.toNanos(waitMillis);
    deadlineNanos =
        arrivalNanos
            + MILLISECONDS.toNanos(
                original.getTimeoutMillis() == 0
                    ? Limits.DEFAULT_TIMEOUT_MILLIS
                    : original.getTimeoutMillis());
    request =
        (original.hasScan()
                ? original.toBuilder().setScan(original.getScan().toBuilder().clearWaitMillis())
                : original.toBuilder().setRead(original.getRead().toBuilder().clearWaitMillis()))
            .build();
  }

  /** The later pages of a scan do not wait. */
  static boolean isWatch(RequestView request) {
    if (request.getBodyCase() == Request.BodyCase.SCAN) {
      ScanRequest scan = request.decodeRequest().getScan();
      return scan.getWaitMillis() != 0 && scan.getCursor().isEmpty();
    }
    return request.getBodyCase() == Request.BodyCase.READ && request.getRead().getWaitMillis() != 0;
  }

  boolean isEmptyResponse(Response response) {
    ReadResult result = response.getReadResult();
    if (!response.hasReadResult() || request.hasScan()) {
      return response.hasReadResult() && result.getRecordsCount() == 0 && !result.getListsAllKeys();
    }
    KeyRecord log = result.getRecords(0);
    return (log.getKind() == RecordKind.LOG || log.getKind() == RecordKind.ABSENT)
        && log.getEntriesCount() == 0
        && !log.getTruncated();
  }

  /** Makes a scan continue with the page after emptyPage, or with the writes after its snapshot. */
  void skipPage(ReadResult emptyPage) {
    if (request.hasScan()) {
      ScanRequest.Builder scan = request.getScan().toBuilder().setCursor(emptyPage.getCursor());
      request =
          request.toBuilder()
              .setScan(
                  emptyPage.getCursor().isEmpty()
                      ? scan.setChangedSince(emptyPage.getSnapshot())
                      : scan)
              .build();
    }
  }
}
