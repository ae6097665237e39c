package io.cedarleaf.tx.server.loop;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.MessageLite;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.server.proto.Frame;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects messages into one frame for each other node, and sends it at the end of the turn in
 * which its most urgent message is due. A transaction message, or an append that no commit waits
 * for, is due once the link's interval has passed, a lazy one after a timeout, and any other at
 * once.
 */
final class Outbox {
  /** A frame goes this much early rather than have a timer and a turn of its own. */
  private static final long TIMER_SLACK_NANOS = MILLISECONDS.toNanos(1);

  private final LoopContext context;
  private final LoopEnvironment environment;
  private final FrameBudget budget;
  private final Map<Integer, Link> linksByNodeId = new HashMap<>();

  /** The links that have a frame. */
  private final List<Link> pendingLinks = new ArrayList<>();

  /** When the next turn is certain to happen. */
  private long nextTurnNanos;

  private static final class Link {
    final int nodeId;
    Frame.@Nullable Builder frame;
    long sizeBytes;
    long dueNanos;
    long sentNanos;

    /** The interval that the other end has asked for. */
    long peerIntervalNanos;

    Link(int nodeId, long sentNanos) {
      this.nodeId = nodeId;
      this.sentNanos = sentNanos;
    }
  }

  Outbox(LoopContext context, LoopEnvironment environment, FrameBudget budget) {
    this.context = context;
    this.environment = environment;
    this.budget = budget;
    this.nextTurnNanos = context.getNowNanos();
  }

  void send(RaftMessage message, boolean isUrgent) {
    Link link = getLink(message.getTargetId());
    Frame.Builder frame =
        reserveSpace(link, message, isUrgent ? link.sentNanos : getIntervalEndNanos(link));
    frame.addRaftMessages(message);
    if (message.hasSupersededNotice()) {
      frame.setToEachProcess(true);
    }
  }

  void send(int nodeId, TransactionMessage message) {
    Link link = getLink(nodeId);
    reserveSpace(link, message, getIntervalEndNanos(link)).addTransactionMessages(message);
  }

  void sendLazily(int nodeId, TransactionMessage message) {
    context.countEvent(LoopEvent.MESSAGE_DEFERRED);
    long dueNanos = context.getNowNanos() + Environment.MAX_LAZY_DELAY_NANOS;
    reserveSpace(getLink(nodeId), message, dueNanos).addTransactionMessages(message);
  }

  void send(int nodeId, SnapshotMessage message) {
    reserveSpace(nodeId, message).addSnapshotMessages(message);
  }

  void send(int nodeId, ReplicaReport message) {
    reserveSpace(nodeId, message).addReplicaReports(message);
  }

  void send(int nodeId, ComparisonMessage message) {
    reserveSpace(nodeId, message).addComparisonMessages(message);
  }

  void send(int nodeId, MembershipMessage message) {
    reserveSpace(nodeId, message).addMembershipMessages(message);
  }

  /** Takes note of any frame that this loop has received. */
  void observeFrame(Frame frame) {
    if (frame.hasIntervalMicros()) {
      budget.countFrame();
      getLink(frame.getSourceNodeId()).peerIntervalNanos =
          Math.min(MICROSECONDS.toNanos(frame.getIntervalMicros()), FrameBudget.MAX_INTERVAL_NANOS);
    }
  }

  /** Sends the frames that are due, and ensures a turn for the next one. */
  void flush() {
    long nowNanos = context.getNowNanos();
    long waitNanos = NodeLoop.TICK_NANOS;
    for (Link link : pendingLinks) {
      if (link.dueNanos - nowNanos < TIMER_SLACK_NANOS) {
        sendFrame(link);
      } else {
        waitNanos = Math.min(waitNanos, link.dueNanos - nowNanos);
      }
    }
    pendingLinks.removeIf(link -> link.frame == null);
    long scheduledNanos = nextTurnNanos - nowNanos;
    if (waitNanos < NodeLoop.TICK_NANOS && (scheduledNanos <= 0 || scheduledNanos > waitNanos)) {
      nextTurnNanos = nowNanos + waitNanos;
      context.schedule(waitNanos, () -> {});
    }
  }

  private long getIntervalEndNanos(Link link) {
    return link.sentNanos + Math.max(budget.getIntervalNanos(), link.peerIntervalNanos);
  }

  private Link getLink(int nodeId) {
    return linksByNodeId.computeIfAbsent(
        nodeId, _ -> new Link(nodeId, context.getNowNanos() - FrameBudget.MAX_INTERVAL_NANOS));
  }

  private Frame.Builder reserveSpace(int nodeId, MessageLite message) {
    Link link = getLink(nodeId);
    return reserveSpace(link, message, link.sentNanos);
  }

  /** Returns the frame to which message must be added. An oversized message travels alone. */
  private Frame.Builder reserveSpace(Link link, MessageLite message, long dueNanos) {
    // The message caches its size, which serialization needs anyway.
    int messageBytes = message.getSerializedSize();
    if (link.frame == null) {
      pendingLinks.add(link);
    } else if (link.sizeBytes + messageBytes > context.getOptions().batching().frameBytes()) {
      context.countEvent(LoopEvent.FRAME_SPLIT);
      sendFrame(link);
    }
    if (link.frame == null) {
      link.frame = Frame.newBuilder();
      link.dueNanos = dueNanos;
    } else if (dueNanos - link.dueNanos < 0) {
      link.dueNanos = dueNanos;
    }
    link.sizeBytes += messageBytes;
    return link.frame;
  }

  private void sendFrame(Link link) {
    context.countEvent(LoopEvent.FRAME_SENT);
    budget.countFrame();
    environment.sendToNode(
        link.nodeId,
        requireNonNull(link.frame)
            .setSourceNodeId(context.getNodeId())
            .setIntervalMicros((int) NANOSECONDS.toMicros(budget.getIntervalNanos()))
            .build());
    link.frame = null;
    link.sizeBytes = 0;
    link.sentNanos = context.getNowNanos();
  }
}
