package io.cedarleaf.tx.transaction.read;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.transaction.intent.DeletionClaims.Deletion;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.ResultPacer;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.timestamp.TimestampWaiter;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One read or scan on a shard leader, up to the moment when nothing can change its snapshot. */
abstract class SnapshotRead implements TimestampWaiter {
  final Reader reader;
  final Leadership leadership;
  private final Responder responder;
  private final long deadlineNanos;

  /** Until the read has started, this is the requested snapshot, or 0 for a new one. */
  private long snapshot;

  /** The queues that hold this read, plus one until the snapshot is confirmed. */
  private int blockerCount;

  private boolean finished;
  private boolean isStalled;

  SnapshotRead(Reader reader, long requestedSnapshot, int timeoutMillis, Responder responder) {
    this.reader = reader;
    this.leadership = reader.leadership;
    this.snapshot = requestedSnapshot;
    this.responder = responder;
    this.deadlineNanos = leadership.context.getDeadlineNanos(timeoutMillis);
  }

  /** Returns why the request may not use its cursor, or null if it may. */
  abstract @Nullable String findCursorError();

  abstract boolean allowsStale();

  /**
   * Returns the lowest snapshot that has every record which the request's cursor has yet to pass.
   */
  long getMinSnapshot() {
    return 0;
  }

  String describeMinSnapshot() {
    return "cursor comes from a read at the later snapshot";
  }

  /** Returns whether garbage collection cannot have removed the records at the snapshot. */
  boolean isSnapshotRetained() {
    return false;
  }

  /** Returns the snapshot of the page that cursor came with, or 0 for an empty cursor. */
  static long getCursorSnapshot(ByteString cursor) {
    return cursor.size() < Long.BYTES ? 0 : cursor.asReadOnlyByteBuffer().getLong();
  }

  /** Calls {@link #waitIfBlocked} for each requested key that is in use. */
  abstract void findBlockers();

  /** Returns whether findBlockers must continue once the present blockers are gone. */
  boolean hasUnvisitedKeys() {
    return false;
  }

  /** Reads at the snapshot, and calls sendResult or sendResponse. */
  abstract void readRecords();

  final long getSnapshot() {
    return snapshot;
  }

  final int getRemainingMillis() {
    return leadership.context.getRemainingMillis(deadlineNanos);
  }

  @Override
  public final boolean isActive() {
    return !finished && leadership.isActiveBefore(deadlineNanos);
  }

  final void start() {
    leadership.context.countEvent(Event.READ);
    // mutation cursor-read-scope: replace `findCursorError()` with `null`
    String cursorError = findCursorError();
    if (cursorError != null) {
      leadership.sendRefusal(responder, RefusalCode.INVALID_ARGUMENT, cursorError);
    } else if (snapshot > 0 && snapshot <= leadership.timestampClient.getNewestTimestamp()) {
      startAt(snapshot);
    } else {
      leadership.timestampClient.fetchTimestamp(this);
    }
  }

  @Override
  public final void onTimestamp(long oracleTimestamp) {
    // mutation transaction-future-snapshot: delete `&& snapshot <= oracleTimestamp`
    if (snapshot >= 0 && snapshot <= oracleTimestamp) {
      startAt(snapshot == 0 ? oracleTimestamp : snapshot);
    } else {
      // Commits could still land below such a snapshot.
      leadership.sendRefusal(
          responder,
          RefusalCode.INVALID_ARGUMENT,
          Messages.describeUnissuedTimestamp("snapshot", snapshot, oracleTimestamp));
    }
  }

  private void startAt(long timestamp) {
    snapshot = timestamp;
    if (snapshot < getMinSnapshot()) {
      leadership.sendRefusal(
          responder,
          RefusalCode.INVALID_ARGUMENT,
          "snapshot is %d, but %s %d".formatted(snapshot, describeMinSnapshot(), getMinSnapshot()));
      return;
    }
    // As the floor, a foreign snapshot would pass its residue on to the snapshots of stale reads.
    if (leadership.isForeignSnapshot(snapshot) && refuseExpiredSnapshot()) {
      return;
    }
    if (allowsStale() && snapshot == getMinSnapshot()) {
      // The previous page has settled the key's intents up to this snapshot. One that seems to
      // block it was pushed under an earlier leader, unless this leader is deposed.
      blockerCount++;
      // mutation transaction-cursor-confirmation: replace statement with `removeBlocker();`
      leadership.confirmLeadership(this::removeBlocker);
      return;
    }
    // From here on, new intents commit above the snapshot, so the set of blockers only shrinks.
    // mutation transaction-read-floor: delete statement
    leadership.raiseFloor(snapshot);
    findBlockers();
    if (blockerCount > 0) {
      leadership.context.countEvent(Event.READ_BLOCKED);
    }
    blockerCount++;
    reader.ceiling.recordRead(snapshot);
    if (reader.ceiling.coversSnapshot(snapshot)) {
      removeBlocker();
    } else {
      reader.ceiling.confirmNewestTimestamp(this::removeBlocker);
    }
  }

  final void waitIfBlocked(KeyState key) {
    key.readTimestamp = Math.max(key.readTimestamp, snapshot);
    if (ReadQueue.mayBeBlocked(key, snapshot)) {
      blockerCount++;
      reader.enqueueRead(this, key);
    }
  }

  final void waitForDeletions(List<Deletion> deletions) {
    for (int index = 0; index < deletions.size(); index++) {
      // mutation range-claim-blocks-read: delete statement
      waitIfBlocked(deletions.get(index).firstKey());
    }
  }

  final void sendStallNotice() {
    if (!isStalled && isActive()) {
      isStalled = true;
      responder.sendStallNotice();
    }
  }

  final void removeBlocker() {
    if (--blockerCount > 0 || !isActive()) {
      return;
    }
    // mutation scan-further-blockers: replace condition with `false`
    if (hasUnvisitedKeys()) {
      blockerCount++;
      // The caller may be iterating over the queues.
      leadership.context.deferTask(this::findFurtherBlockers);
    } else {
      finished = true;
      readRecords();
    }
  }

  /** Returns false if ranges can be searched now. Otherwise findBlockers is called again later. */
  final boolean waitForSortedKeys() {
    if (reader.validator.keys.prepareRangeSearch()) {
      return false;
    }
    blockerCount++;
    reader.validator.keys.awaitSortedKeys(this::findFurtherBlockers);
    return true;
  }

  /** The caller has counted one blocker for this call. */
  private void findFurtherBlockers() {
    if (isActive()) {
      findBlockers();
      removeBlocker();
    }
  }

  /** Ends the read, which may start over below blockedTimestamp, or at its minimum snapshot. */
  final void offerStaleSnapshot(long blockedTimestamp) {
    finished = true;
    leadership.context.countEvent(Event.READ_STALE);
    // mutation transaction-cursor-snapshot: replace `Math.max(blockedTimestamp, getMinSnapshot() +
    // 1)` with `blockedTimestamp`
    responder.sendReply(
        Reply.newBuilder().setBlockedTimestamp(Math.max(blockedTimestamp, getMinSnapshot() + 1)));
  }

  /**
   * Runs load with the callback to give to the store, unless an earlier send of this call is still
   * being served. The reply to that send answers this one too.
   */
  final void loadOnce(Consumer<Consumer<Response>> load, Consumer<Response> callback) {
    if (reader.loadingCalls.add(responder)) {
      leadership.context.countEvent(Event.READ_FROM_STORE);
      load.accept(leadership.guardCallback(response -> finishLoad(response, callback)));
    }
  }

  private void finishLoad(Response response, Consumer<Response> callback) {
    if (response.getSerializedSize() < ResultPacer.MIN_RESULT_BYTES) {
      reader.loadingCalls.remove(responder);
      callback.accept(response);
      return;
    }
    leadership.context.resultPacer.addResult(
        response.getSerializedSize(),
        () -> {
          reader.loadingCalls.remove(responder);
          boolean isAwaited = leadership.isActiveBefore(deadlineNanos);
          if (isAwaited) {
            callback.accept(response);
          }
          return isAwaited;
        });
  }

  final void refuseAsOverloaded(String message) {
    leadership.context.countEvent(Event.OVERLOADED);
    leadership.sendRefusal(responder, RefusalCode.OVERLOADED, message);
  }

  final void sendResponse(Response response) {
    if (!refuseExpiredSnapshot()) {
      responder.sendResponse(response);
    }
  }

  /** Sends the serialized ReadResult at the start of buffer. */
  final void sendResult(DirectBuffer buffer, int length) {
    if (!refuseExpiredSnapshot()) {
      responder
          .reserveReply(MessageType.READ_RESULT, length)
          .putBytes(TransactionMessage.BODY_OFFSET, buffer, 0, length);
    }
  }

  final void sendResult(ReadResult result) {
    if (!refuseExpiredSnapshot()) {
      ProtoBuffers.writeMessage(
          result,
          responder.reserveReply(MessageType.READ_RESULT, result.getSerializedSize()),
          TransactionMessage.BODY_OFFSET);
    }
  }

  /** Must be called after the records are read, since garbage collection may overtake a read. */
  private boolean refuseExpiredSnapshot() {
    // mutation transaction-read-horizon: replace condition with `true &&
    // !leadership.isForeignSnapshot(snapshot)`
    if ((snapshot >= leadership.state.getHorizon() || isSnapshotRetained())
        && !leadership.isForeignSnapshot(snapshot)) {
      return false;
    }
    leadership.context.countEvent(Event.SNAPSHOT_EXPIRED);
    leadership.sendRefusal(
        responder, RefusalCode.SNAPSHOT_EXPIRED, leadership.describeExpiry(snapshot));
    return true;
  }
}
