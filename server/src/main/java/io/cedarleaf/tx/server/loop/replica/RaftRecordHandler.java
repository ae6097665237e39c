package io.cedarleaf.tx.server.loop.replica;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.sbe.AppendRequestDecoder;
import io.cedarleaf.tx.raft.sbe.AppendResponseDecoder;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import io.cedarleaf.tx.raft.sbe.HeaderDecoder;
import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.loop.context.RecordHandler;
import java.util.Map;
import java.util.function.BiPredicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Checks received Raft messages, and passes them to their replicas. */
final class RaftRecordHandler implements RecordHandler {
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private final BiPredicate<ReplicaDriver, RaftMessage> dropsMessage;
  private final RaftMessage raftMessage = new RaftMessage();
  private @Nullable ReplicaDriver targetReplica;
  private boolean hasData;

  RaftRecordHandler(
      Map<Integer, ReplicaDriver> replicasByGroup,
      BiPredicate<ReplicaDriver, RaftMessage> dropsMessage) {
    this.dropsMessage = dropsMessage;
    this.replicasByGroup = replicasByGroup;
  }

  @Override
  public void checkRecord(FrameReader record) {
    hasData = checkRaftMessage(raftMessage.wrapBuffer(record.getBody()));
    targetReplica = replicasByGroup.get(record.getTarget());
    if (targetReplica != null) {
      targetReplica.getRaft().checkMessage(raftMessage);
    }
  }

  @Override
  public void handleRecord(FrameReader record) {
    ReplicaDriver replica = targetReplica;
    if (replica != null
        && !dropsMessage.test(replica, raftMessage)
        && replica.tryAcceptRaftRecord(record.getBody().capacity(), hasData)) {
      replica.getRaft().receive(raftMessage);
      replica.markRaftChanged();
    }
  }

  /** Returns whether message has a data entry. */
  private static boolean checkRaftMessage(RaftMessage message) {
    boolean hasData = false;
    DirectBuffer body = message.getBuffer();
    if (message.hasAppendRequest()) {
      AppendRequestDecoder request = message.getAppendRequest();
      for (AppendRequestDecoder.EntriesDecoder entry : request.entries()) {
        EntryKind kind = entry.kind();
        int length = entry.skipBody();
        checkArgument(
            kind != EntryKind.NULL_VAL && length >= 0 && request.limit() <= body.capacity(),
            "an entry has kind=%s and length=%s",
            kind,
            length);
        hasData |= kind == EntryKind.DATA;
        if (kind == EntryKind.MEMBERSHIP) {
          ProtoBuffers.parseInPlace(Membership.parser(), body, request.limit() - length, length);
        }
      }
    } else if (!message.hasControl()) {
      checkArgument(
          message.hasAppendResponse()
              && body.capacity() >= HeaderDecoder.BLOCK_LENGTH + AppendResponseDecoder.BLOCK_LENGTH,
          "a message of length=%s is no append response",
          body.capacity());
    }
    return hasData;
  }
}
