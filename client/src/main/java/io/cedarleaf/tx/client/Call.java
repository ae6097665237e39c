package io.cedarleaf.tx.client;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One logical request, over all of its sends. Times are relative to the dispatcher's start. */
final class Call {
  /** A probe queues behind a large request, which is allowed to travel at 10 MB/s. */
  private static final long TRANSFER_NANOS_PER_BYTE = 100;

  private static final int MIN_LARGE_REQUEST_BYTES = 4 << 10;

  /** How long a router's queue or retransmissions are assumed to interrupt an upload. */
  private static final long MAX_UPLOAD_STALL_NANOS = 3_000_000_000L;

  /** A node sees an upload advance only in whole HTTP/2 frames. */
  private static final int FRAME_BYTES = 16 << 10;

  final ByteString serializedRequest;
  private final boolean decidesOutcome;
  final boolean stagesSteps;
  final boolean readsRecords;

  /** -1 if the request concerns no shard. */
  final int slot;

  final CompletableFuture<Response> future = new CompletableFuture<>();
  final long deadlineNanos;
  final long timeoutNanos;

  /** When the wait_millis of a watch end. For any other call, its start. */
  private final long waitEndNanos;

  /** BODY_NOT_SET unless the call is a watch. */
  private final Request.BodyCase watchType;

  private final long transferNanos;
  long sequenceNumber;

  /** The request_id of the latest send. */
  long requestId;

  /** The target of the latest send. */
  @Nullable Node node;

  /** The target of the first send, whose window the call counts against. */
  @Nullable Node firstNode;

  /** Whether the latest send is unanswered. Otherwise the call waits until retryNanos. */
  boolean inFlight;

  long sentNanos;
  long retryNanos;
  int sendCount;
  int overloadCount;

  /** Whether a send has gone unanswered, or returned UNKNOWN or, for a staging, UNAVAILABLE. */
  boolean inDoubt;

  @Nullable Response lastRefusal;

  Call(Request request, ByteString serializedRequest, long nowNanos, long timeoutNanos) {
    this.serializedRequest = serializedRequest;
    decidesOutcome = request.hasCommit() || request.hasGetStatus() || request.hasAbort();
    stagesSteps = request.hasStage();
    readsRecords = request.hasRead() || request.hasScan();
    transferNanos = serializedRequest.size() * TRANSFER_NANOS_PER_BYTE;
    slot = Router.getSlot(request);
    this.timeoutNanos = timeoutNanos;
    ScanRequest scan = request.getScan();
    int waitMillis =
        Math.max(
            request.getRead().getWaitMillis(),
            scan.getCursor().isEmpty() ? scan.getWaitMillis() : 0);
    watchType = waitMillis == 0 ? Request.BodyCase.BODY_NOT_SET : request.getBodyCase();
    waitEndNanos = nowNanos + waitMillis * 1_000_000L;
    deadlineNanos = waitEndNanos + timeoutNanos;
  }

  boolean isWatch() {
    return watchType != Request.BodyCase.BODY_NOT_SET;
  }

  long getRemainingWaitNanos(long nowNanos) {
    return isWatch() ? Math.max(0, waitEndNanos - nowNanos) : 0;
  }

  /** Adds the remaining wait_millis of a watch to the fields of a send. */
  Request.Builder addWait(Request.Builder sendFields, long nowNanos) {
    int waitMillis = (int) Math.max(1, getRemainingWaitNanos(nowNanos) / 1_000_000);
    if (watchType == Request.BodyCase.SCAN) {
      sendFields.getScanBuilder().setWaitMillis(waitMillis);
    } else if (watchType == Request.BodyCase.READ) {
      sendFields.getReadBuilder().setWaitMillis(waitMillis);
    }
    return sendFields;
  }

  boolean isLarge() {
    return serializedRequest.size() >= MIN_LARGE_REQUEST_BYTES;
  }

  /** Returns whether the request is of a kind whose response holds no values. */
  boolean hasSmallResponse() {
    return decidesOutcome || stagesSteps;
  }

  /**
   * Returns whether the answer queues behind another call's long download, and a duplicate is
   * cheap. That of a read is not, since the node would still send its first response, which may be
   * large.
   */
  boolean shouldBypassDownload() {
    // mutation client-download-earlier-commit: replace `Math.max(sentNanos, node.pendingReadNanos)`
    // with `sentNanos`
    return hasSmallResponse()
        && !isLarge()
        && node != null
        && node.isBlockedByDownload()
        && Math.max(sentNanos, node.pendingReadNanos) > node.downloadStartNanos;
  }

  /** Returns the time since the latest send, less its wait and the time that transfers may take. */
  long getWaitedNanos(long nowNanos) {
    long startNanos = sentNanos + transferNanos + getRemainingWaitNanos(sentNanos);
    if (node != null) {
      startNanos = Math.max(startNanos, node.downloadNanos);
      if (isLarge()) {
        startNanos = Math.max(startNanos, computeUploadDeadlineNanos(node));
      }
    }
    return nowNanos - startNanos;
  }

  /** Returns until when the upload to target counts as advancing. */
  private long computeUploadDeadlineNanos(Node target) {
    long contactNanos = Math.max(target.uploadNanos, target.separateProbeNanos);
    if (contactNanos <= sentNanos) {
      return sentNanos;
    }
    // A request below one frame needs less time on the same link.
    long stallNanos =
        MAX_UPLOAD_STALL_NANOS * Math.min(serializedRequest.size(), FRAME_BYTES) / FRAME_BYTES;
    // A node also answers separate probes if a firewall has dropped the upload's connection.
    // mutation client-upload-stall: replace `target.uploadNanos` with `contactNanos`
    return Math.min(
        contactNanos + FailureDetector.PROBE_INTERVAL_NANOS + FailureDetector.PROBE_TIMEOUT_NANOS,
        Math.max(sentNanos, target.uploadNanos) + Math.min(stallNanos, timeoutNanos / 3));
  }

  /** Stops waiting for the latest send, which may still take effect. */
  void abandonSend() {
    inDoubt |= inFlight;
    inFlight = false;
  }

  /**
   * Returns what to report if response ends the call, given that an earlier send may take effect.
   */
  Response adjustResponse(Response response) {
    if (hasUnknownOutcome()) {
      // mutation client-doubt: replace statement with `return response;`
      return Responses.convertToUnknownOutcome(response);
    }
    // mutation client-staging-doubt: replace `inDoubt && stagesSteps` with `false`
    return inDoubt && stagesSteps ? Responses.convertToUnknownStaging(response) : response;
  }

  /** Returns whether a send may have decided, or may yet decide, a transaction's outcome. */
  boolean hasUnknownOutcome() {
    return inDoubt && decidesOutcome;
  }
}
