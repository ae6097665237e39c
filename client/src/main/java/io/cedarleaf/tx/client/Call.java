package io.cedarleaf.tx.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One logical request, over all of its sends. Times are relative to the dispatcher's start. */
final class Call {
  /** A request_id is the call's sequence number followed by this many bits of its send count. */
  static final int SEND_COUNT_BITS = 16;

  /** A request is allowed to travel at 10 MB/s before its wait starts. */
  private static final long TRANSFER_NANOS_PER_BYTE = 100;

  /** One HTTP/2 frame. A node can report the progress of no smaller upload. */
  private static final int MIN_LARGE_REQUEST_BYTES = 16 << 10;

  /**
   * Bounds extendDeadline, since the progress may be that of other calls. It is enough for 80 MiB
   * at 0.4 Mbit/s.
   */
  private static final long MAX_DOWNLOAD_NANOS = 1_800_000_000_000L;

  final ByteString serializedRequest;
  final boolean decidesOutcome;
  final boolean stagesSteps;
  final boolean changesFeed;
  final boolean readsKeys;
  private final boolean readsFeed;

  /** The connection for further sends. */
  Connection.Kind connectionKind;

  /** -1 if the request concerns no shard. */
  final int slot;

  final CompletableFuture<Response> future = new CompletableFuture<>();
  long deadlineNanos;
  final long timeoutNanos;

  /** When the wait_millis of a watch end. For any other call, its start. */
  final long waitEndNanos;

  /** BODY_NOT_SET unless the call is a watch. */
  private final Request.BodyCase watchType;

  private final long transferNanos;
  long sequenceNumber;

  /** The call's index in {@link CallTimers}. */
  int timerIndex;

  /** The request_id of the latest send. */
  long requestId;

  /** The connection of the latest send. */
  @Nullable Connection connection;

  /** The target of the first send, whose window the call counts against. */
  @Nullable Node firstNode;

  /** Whether the latest send is unanswered. Otherwise the call waits until retryNanos. */
  boolean inFlight;

  long sentNanos;
  long retryNanos;
  int sendCount;
  int overloadCount;

  /**
   * Whether a send has gone unanswered, or returned UNKNOWN or, for a staging or a feed,
   * UNAVAILABLE.
   */
  boolean inDoubt;

  @Nullable Response lastRefusal;

  Call(Request request, ByteString serializedRequest, long nowNanos, long timeoutNanos) {
    this.serializedRequest = serializedRequest;
    decidesOutcome = request.hasCommit() || request.hasGetStatus() || request.hasAbort();
    stagesSteps = request.hasStage();
    changesFeed =
        request.hasCreateFeed() || request.hasDeleteFeed() || request.hasAcknowledgeFeed();
    readsKeys = request.hasRead();
    readsFeed = request.hasReadFeed();
    connectionKind = chooseConnectionKind(request, serializedRequest.size());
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

  /**
   * Lets a feed's page arrive while its bytes do, since no smaller page has a large transaction.
   */
  void extendDeadline() {
    if (readsFeed && inFlight && requireNonNull(connection).progressNanos > sentNanos) {
      long pauseEndNanos = connection.progressNanos + getLossTimeoutNanos();
      deadlineNanos =
          Math.max(deadlineNanos, Math.min(pauseEndNanos, sentNanos + MAX_DOWNLOAD_NANOS));
    }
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

  private static Connection.Kind chooseConnectionKind(Request request, int sizeBytes) {
    // mutation client-large-request: delete statement
    if (sizeBytes >= MIN_LARGE_REQUEST_BYTES) {
      return request.hasRead() ? Connection.Kind.DOWNLOAD : Connection.Kind.UPLOAD;
    }
    // Such a page is usually full, and a node that withholds it would have to read it twice.
    boolean readsPage =
        !request.getRead().getCursor().isEmpty()
            || !request.getScan().getCursor().isEmpty()
            || request.hasReadFeed()
            || request.getMaintenance().hasReadPage();
    return readsPage ? Connection.Kind.DOWNLOAD : Connection.Kind.MAIN;
  }

  /** Returns the target of the latest send. */
  @Nullable Node getNode() {
    return connection == null ? null : connection.node;
  }

  /** Returns the time since the latest send, less its wait and the time that transfers may take. */
  long getWaitedNanos(long nowNanos) {
    return nowNanos
        - Math.max(
            sentNanos + transferNanos + getRemainingWaitNanos(sentNanos),
            connection == null ? 0 : connection.progressNanos);
  }

  /** Returns the wait after which a node that serves other calls is presumed to have lost this. */
  long getLossTimeoutNanos() {
    return Math.max(timeoutNanos / 3, EndpointHealth.MIN_PROBE_TIMEOUT_NANOS);
  }

  /** Replaces the latest send with one on target. */
  void startSend(Connection target, long nowNanos) {
    abandonSend();
    target.recordSend(nowNanos);
    connection = target;
    inFlight = true;
    sentNanos = nowNanos;
    requestId = (sequenceNumber << SEND_COUNT_BITS) | (sendCount++ & ((1 << SEND_COUNT_BITS) - 1));
  }

  /** Stops waiting for the latest send, which may still take effect. */
  void abandonSend() {
    inDoubt |= inFlight;
    endSend();
  }

  /** Stops waiting for the latest send, whose effect is known. */
  void endSend() {
    if (inFlight) {
      requireNonNull(connection).inFlightCount--;
      inFlight = false;
    }
  }

  /**
   * Returns what to report if response ends the call, given that an earlier send may take effect.
   */
  Response adjustResponse(Response response) {
    if (hasUnknownOutcome()) {
      // mutation client-doubt: replace statement with `return response;`
      return Responses.convertToUnknownOutcome(response);
    }
    if (inDoubt && changesFeed) {
      return Responses.convertToUnknownFeedChange(response);
    }
    // mutation client-staging-doubt: replace `inDoubt && stagesSteps` with `false`
    return inDoubt && stagesSteps ? Responses.convertToUnknownStaging(response) : response;
  }

  /** Returns whether a send may have decided, or may yet decide, a transaction's outcome. */
  boolean hasUnknownOutcome() {
    return inDoubt && decidesOutcome;
  }
}
