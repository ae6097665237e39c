package io.cedarleaf.tx.transaction.read;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.CursorScope;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.storage.ShardStore.Delta;
import io.cedarleaf.tx.storage.index.CachedRow;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One read or scan on a shard leader. */
public final class SnapshotRead {
  /** How long a read with allow_stale waits for intents before it offers an older snapshot. */
  private static final long STALE_DELAY_MILLIS = 250;

  private final Reader reader;
  private final Leadership leadership;
  private final Request request;
  private final Responder responder;
  private final long deadlineNanos;
  private final long staleDeadlineNanos;
  private final Set<ReadQueue> blockers = new LinkedHashSet<>();
  private long snapshot;
  private boolean confirmed;
  private boolean finished;

  public SnapshotRead(Reader reader, Request request, Responder responder) {
    this.reader = reader;
    this.leadership = reader.leadership;
    this.request = request;
    this.responder = responder;
    this.deadlineNanos = leadership.context.getDeadlineNanos(request.getTimeoutMillis());
    this.staleDeadlineNanos = leadership.context.getDeadlineNanos(STALE_DELAY_MILLIS);
  }

  long getSnapshot() {
    return snapshot;
  }

  boolean isActive() {
    return !finished && leadership.isActiveBefore(deadlineNanos);
  }

  public void start() {
    leadership.context.countEvent(Event.READ);
    if (refuseForeignCursor()) {
      return;
    }
    long requested = getRequestedSnapshot();
    if (requested > 0 && requested <= leadership.ticks.getNewestTick()) {
      startAt(requested);
      return;
    }
    leadership.ticks.fetchTick(
        this::isActive,
        tick -> {
          if (requested >= 0 && requested <= tick) {
            startAt(requested == 0 ? tick : requested);
          } else {
            // Commits could still land below such a snapshot.
            leadership.sendRefusal(
                responder,
                RefusalCode.INVALID_ARGUMENT,
                Messages.describeUnissuedTimestamp("snapshot", requested, tick));
          }
        });
  }

  private boolean refuseForeignCursor() {
    boolean isScan = request.hasScan();
    ByteString cursor = isScan ? request.getScan().getCursor() : request.getRead().getCursor();
    CursorScope scope =
        isScan
            ? CursorScope.ofScan(request.getScan())
            : CursorScope.ofLog(request.getRead().getKeys(0));
    if (scope.acceptsCursor(cursor)) {
      return false;
    }
    leadership.sendRefusal(
        responder,
        RefusalCode.INVALID_ARGUMENT,
        isScan
            ? "cursor must come from a scan with the same partition and prefix"
            : "cursor must come from a log record with the same partition and item");
    return true;
  }

  private long getRequestedSnapshot() {
    if (request.hasRead()) {
      return request.getRead().getSnapshot();
    }
    ScanRequest scan = request.getScan();
    return scan.getSnapshot() == 0 && scan.getCursor().size() >= Long.BYTES
        ? scan.getCursor().asReadOnlyByteBuffer().getLong()
        : scan.getSnapshot();
  }

  private void startAt(long timestamp) {
    snapshot = timestamp;
    // From here on, new intents commit above the snapshot, so the set of blockers only shrinks.
    leadership.raiseFloor(snapshot);
    findBlockers();
    if (!blockers.isEmpty()) {
      leadership.context.countEvent(Event.READ_BLOCKED);
      if (request.getRead().getAllowStale()) {
        reader.addStaleRead(this);
      }
    }
    reader.ceiling.recordRead(snapshot);
    if (reader.ceiling.coversSnapshot(snapshot)) {
      onConfirmed();
    } else {
      reader.ceiling.confirmNewestTick(this::onConfirmed);
    }
  }

  private void onConfirmed() {
    confirmed = true;
    readIfReady();
  }

  private void findBlockers() {
    for (Key key : request.getRead().getKeysList()) {
      KeyState state = reader.validator.keys.findKey(EncodedKey.encodeKey(key));
      if (state != null) {
        waitIfBlocked(state);
      }
    }
    if (request.hasScan()) {
      Key range = Steps.key(request.getScan().getPartition(), request.getScan().getPrefix());
      reader
          .validator
          .keys
          .findKeysInRange(EncodedKey.encodeKey(range))
          .forEach(this::waitIfBlocked);
    }
  }

  private void waitIfBlocked(KeyState key) {
    if (ReadQueue.mayBeBlocked(key, snapshot)) {
      ReadQueue queue = reader.getQueue(key);
      if (blockers.add(queue)) {
        queue.addRead(this);
      }
    }
  }

  void removeBlocker(ReadQueue queue) {
    blockers.remove(queue);
    readIfReady();
  }

  /** Offers an older snapshot if that is due. Returns whether this read needs no further check. */
  boolean offerStaleSnapshot() {
    if (!isActive() || blockers.isEmpty()) {
      return true;
    }
    if (!leadership.context.hasPassed(staleDeadlineNanos)) {
      return false;
    }
    finished = true;
    long blockedTimestamp = snapshot;
    for (ReadQueue queue : blockers) {
      blockedTimestamp = Math.min(blockedTimestamp, queue.getBlockedTimestamp());
    }
    leadership.context.countEvent(Event.READ_STALE);
    responder.sendReply(Reply.newBuilder().setBlockedTimestamp(blockedTimestamp));
    return true;
  }

  private void readIfReady() {
    if (!confirmed || !blockers.isEmpty() || !isActive()) {
      return;
    }
    finished = true;
    if (request.hasScan()) {
      leadership.store.scanRecords(
          request.getScan().toBuilder().setSnapshot(snapshot).build(),
          leadership.guardCallback(this::sendResult));
      return;
    }
    readKeys();
  }

  /** Takes counters from memory: in the store, a hot one may have many deltas to add up. */
  private void readKeys() {
    Map<Integer, KeyRecord> countersByIndex = new LinkedHashMap<>();
    ReadRequest.Builder storeRead = request.getRead().toBuilder().setSnapshot(snapshot).clearKeys();
    for (int index = 0; index < request.getRead().getKeysCount(); index++) {
      Key key = request.getRead().getKeys(index);
      KeyRecord counter = findCachedCounter(key);
      if (counter == null) {
        storeRead.addKeys(key);
      } else {
        countersByIndex.put(index, counter);
      }
    }
    if (countersByIndex.isEmpty()) {
      readStore(storeRead.build(), this::sendResult);
    } else if (storeRead.getKeysCount() == 0) {
      sendMergedResult(ReadResult.newBuilder().setSnapshot(snapshot), countersByIndex);
    } else {
      readStore(
          storeRead.build(),
          response -> {
            if (response.hasReadResult()) {
              sendMergedResult(response.getReadResult().toBuilder(), countersByIndex);
            } else {
              sendResult(response);
            }
          });
    }
  }

  private void readStore(ReadRequest read, Consumer<Response> receiver) {
    if (read.getKeysCount() == 1 && read.getCursor().isEmpty()) {
      Key key = read.getKeys(0);
      CachedRow row = leadership.store.findNewestRow(EncodedKey.encodeKey(key), snapshot);
      if (row != null && (row.getKind() != RecordKind.LOG || read.getEntryLimit() == 1)) {
        var result =
            ReadResult.newBuilder().setSnapshot(snapshot).addRecords(row.toRecord(key, snapshot));
        receiver.accept(Response.newBuilder().setReadResult(result).build());
        return;
      }
    }
    leadership.store.readRecords(read, leadership.guardCallback(receiver));
  }

  private @Nullable KeyRecord findCachedCounter(Key key) {
    KeyState state = reader.validator.keys.findKey(EncodedKey.encodeKey(key));
    Delta total =
        state == null || state.counter == null ? null : state.counter.getTotalAt(snapshot);
    return total == null
        ? null
        : KeyRecord.newBuilder()
            .setKey(key)
            .setKind(RecordKind.COUNTER)
            .setVersion(Versions.ofTimestamp(total.timestamp()))
            .setCounter(total.amount())
            .build();
  }

  private void sendMergedResult(
      ReadResult.Builder result, Map<Integer, KeyRecord> countersByIndex) {
    countersByIndex.forEach(result::addRecords);
    sendResult(Response.newBuilder().setReadResult(result).build());
  }

  /** Checks the horizon last, since garbage collection may have overtaken the read. */
  private void sendResult(Response response) {
    if (snapshot < leadership.state.getHorizon()) {
      leadership.context.countEvent(Event.SNAPSHOT_EXPIRED);
      leadership.sendRefusal(
          responder, RefusalCode.SNAPSHOT_EXPIRED, leadership.describeExpiry(snapshot));
    } else {
      responder.sendResponse(response);
    }
  }
}
