package io.cedarleaf.tx.server.loop;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.server.proto.ValueReply;
import io.cedarleaf.tx.server.proto.ValueRequest;
import io.cedarleaf.tx.storage.LostValueTable;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks each peer, again and again, for intact copies of one replica's lost values, and answers such
 * requests. A pass covers all lost rows, one page at a time.
 */
final class ValueSalvager {
  private static final long REPLY_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long PASS_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private static final class Pass {
    final long id;
    ByteString lastRowKey = ByteString.EMPTY;
    long nextRequestNanos;
    boolean finished;

    Pass(long id, long nowNanos) {
      this.id = id;
      nextRequestNanos = nowNanos;
    }
  }

  private final int group;
  private final LoopContext context;
  private final Outbox outbox;
  private final LostValueTable lostValues;
  private final Map<Integer, Pass> passesByPeer = new TreeMap<>();

  ValueSalvager(int group, LoopContext context, Outbox outbox, LostValueTable lostValues) {
    this.group = group;
    this.context = context;
    this.outbox = outbox;
    this.lostValues = lostValues;
  }

  /** Makes {@link #mayReplaceRows} wait for a new pass. */
  void restartPass(int peerId) {
    passesByPeer.remove(peerId);
  }

  /** Returns false while the peer may hold the last copy of a value that is lost here. */
  boolean mayReplaceRows(int peerId) {
    Pass pass = passesByPeer.get(peerId);
    return lostValues.getKeys().isEmpty() || (pass != null && pass.finished);
  }

  void tick(ReplicaDriver replica) {
    if (lostValues.getKeys().isEmpty() || !replica.isRunning()) {
      passesByPeer.clear();
      return;
    }
    long nowNanos = context.getNowNanos();
    for (int peerId : replica.getMemberIds()) {
      Pass pass = passesByPeer.get(peerId);
      if (peerId == context.getNodeId() || (pass != null && nowNanos - pass.nextRequestNanos < 0)) {
        continue;
      }
      if (pass == null || pass.finished) {
        pass = new Pass(context.getRandom().nextLong(), nowNanos);
        passesByPeer.put(peerId, pass);
      }
      requestPage(peerId, pass);
    }
  }

  /** Returns false if message is neither a request nor a reply. */
  boolean tryReceive(int peerId, SnapshotMessage message) {
    if (message.getValueRequest().getRowKeysCount() > 0) {
      answerRequest(peerId, message);
    } else if (message.hasValueReply()) {
      receiveReply(peerId, message);
    }
    return message.hasValueRequest() || message.hasValueReply();
  }

  private void requestPage(int peerId, Pass pass) {
    pass.nextRequestNanos = context.getNowNanos() + REPLY_TIMEOUT_NANOS;
    lostValues.loadRowKeys(
        pass.lastRowKey,
        rowKeys -> {
          if (rowKeys.isEmpty()) {
            pass.finished = true;
            pass.nextRequestNanos = context.getNowNanos() + PASS_INTERVAL_NANOS;
          } else {
            var request = ValueRequest.newBuilder().addAllRowKeys(rowKeys);
            outbox.send(peerId, createMessage(pass.id).setValueRequest(request).build());
          }
        });
  }

  private void answerRequest(int peerId, SnapshotMessage request) {
    lostValues.loadIntactValues(
        request.getValueRequest().getRowKeysList(),
        page -> {
          var reply =
              ValueReply.newBuilder().setChunk(page.chunk()).setLastRowKey(page.lastRowKey());
          outbox.send(peerId, createMessage(request.getTransferId()).setValueReply(reply).build());
        });
  }

  private void receiveReply(int peerId, SnapshotMessage message) {
    Pass pass = passesByPeer.get(peerId);
    if (pass == null || pass.id != message.getTransferId()) {
      return;
    }
    ValueReply reply = message.getValueReply();
    lostValues.restoreValues(
        reply.getChunk(),
        () -> {
          // A repeated request has two replies, of which only the first continues the pass.
          if (ByteString.unsignedLexicographicalComparator()
                  .compare(reply.getLastRowKey(), pass.lastRowKey)
              > 0) {
            pass.lastRowKey = reply.getLastRowKey();
            requestPage(peerId, pass);
          }
        });
  }

  private SnapshotMessage.Builder createMessage(long passId) {
    return SnapshotMessage.newBuilder().setGroup(group).setTransferId(passId);
  }
}
