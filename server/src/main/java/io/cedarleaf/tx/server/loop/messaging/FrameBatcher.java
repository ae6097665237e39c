package io.cedarleaf.tx.server.loop.messaging;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.MessageLite;
import io.cedarleaf.tx.api.NodeGrid;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.FrameWriter;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.frame.RecordRoute;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import io.cedarleaf.tx.server.proto.LinkMessage;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.transaction.runtime.Environment;
import io.cedarleaf.tx.transaction.runtime.Urgency;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects messages into one frame for each other node, and sends it at the end of the turn in
 * which its most urgent message is due.
 */
public final class FrameBatcher implements LoopComponent {
  /** The age of the events that a new link has not had. */
  private static final long NEVER_NANOS = HOURS.toNanos(1);

  /** Longer than Raft's heartbeat interval. */
  private static final long PIN_NANOS = MILLISECONDS.toNanos(250);

  /** For how long one request of a node for two hops is followed, in a small cluster. */
  private static final long AGGREGATION_REQUEST_NANOS = MILLISECONDS.toNanos(500);

  private static final int NODES_PER_TIMEOUT_FACTOR = 200;
  private static final int MAX_TIMEOUT_FACTOR = 5;

  /** A frame goes this much early rather than have a timer and a turn of its own. */
  private static final long TIMER_SLACK_NANOS = MILLISECONDS.toNanos(1);

  /**
   * A frame of replies also carries the calls that wait, so two busy nodes send in turn, and a
   * validation waits for one frame instead of two. See journal/frame-waits.md.
   */
  private static final int REPLIES_PER_INTERVAL = 4;

  /** A reply gets no answer, so one unanswered frame is no sign of a cut link. */
  static final int MIN_UNANSWERED_FRAME_COUNT = 2;

  private final LoopContext context;
  private final LoopEnvironment environment;
  private final FrameBudget budget;
  private final ChunkSender chunkSender;
  private final Int2ObjectHashMap<Link> linksByNodeId = new Int2ObjectHashMap<>();

  private final List<Link> links = new ArrayList<>();
  private final List<Link> monitoredLinks = new ArrayList<>();

  /** The links that have a frame. */
  private final List<Link> pendingLinks = new ArrayList<>();

  /** When the next turn is certain to happen. */
  private long nextTurnNanos;

  private long forwardedRecordCount;
  private long pacedRecordCount;
  private long pacedWaitMicros;

  public FrameBatcher(LoopContext context, LoopEnvironment environment, FrameBudget budget) {
    this.context = context;
    this.environment = environment;
    this.budget = budget;
    this.chunkSender = new ChunkSender(context, this, environment.getFrameAllocator());
    this.nextTurnNanos = context.getTaskStartNanos();
  }

  public ChunkSender getChunkSender() {
    return chunkSender;
  }

  /**
   * Adds a record, and returns its body, which the caller must fill before the next call. Later
   * records may overtake a large one.
   */
  public MutableDirectBuffer reserveRecord(
      int nodeId, RecordKind kind, int target, int length, Urgency urgency) {
    if (length > ChunkSender.MAX_SMALL_BYTES && kind != RecordKind.CHUNK) {
      return chunkSender.reserveRecord(nodeId, kind, target, length);
    }
    Link link = getLink(nodeId);
    long nowNanos = context.getTaskStartNanos();
    if (kind != RecordKind.TRANSACTION) {
      link.pinnedNanos = kind == RecordKind.RAFT ? nowNanos : link.pinnedNanos;
    } else if (target == context.getShardMap().getMetadataGroup()) {
      link.pinnedNanos = nowNanos;
    } else if (nowNanos - link.pinnedNanos > PIN_NANOS) {
      budget.countMessage();
      Link hop = findAggregationHop(link, nowNanos);
      if (hop != null) {
        int flags =
            RecordRoute.MAY_DETOUR
                | (budget.isAggregating() ? RecordRoute.REQUESTS_AGGREGATION : 0);
        return prepareFrame(hop, kind, length, urgency)
            .reserveRoutedRecord(kind, target, length, context.getNodeId(), nodeId, flags);
      }
    }
    link.usedNanos = nowNanos;
    Link hop = link.detour;
    if (hop == null) {
      return prepareFrame(link, kind, length, urgency).reserveRecord(kind, target, length);
    }
    return prepareFrame(hop, kind, length, urgency)
        .reserveRoutedRecord(kind, target, length, context.getNodeId(), nodeId, /* flags= */ 0);
  }

  /** In a large cluster, a pair talks rarely, and all nodes may probe one slow node. */
  private int getTimeoutFactor() {
    return Math.clamp(
        context.getGrid().getNodeCount() / NODES_PER_TIMEOUT_FACTOR, 1, MAX_TIMEOUT_FACTOR);
  }

  /** Returns null unless one end of link asks for two hops, and a common neighbour answers. */
  private @Nullable Link findAggregationHop(Link link, long nowNanos) {
    if (!budget.isAggregating()
        && nowNanos - link.aggregationRequestNanos
            > AGGREGATION_REQUEST_NANOS * getTimeoutFactor()) {
      return null;
    }
    for (int choice = 0; choice < 2; choice++) {
      int hopId =
          context.getGrid().findCommonNeighbor(context.getNodeId(), link.nodeId, choice == 1);
      if (hopId != NodeGrid.NO_NODE) {
        Link hop = getLink(hopId);
        // This also keeps a silent neighbour under observation.
        hop.usedNanos = nowNanos;
        if (hop.outage == null) {
          return hop;
        }
      }
    }
    return null;
  }

  /** Takes note of the current record of reader, a transaction message for this loop. */
  public void observeMessage(FrameReader reader) {
    if (reader.isRouted()) {
      Link link = getLink(reader.getOriginNodeId());
      // The answer to a direct frame may take two hops.
      link.unansweredFrameCount = 0;
      if ((reader.getRouteFlags() & RecordRoute.REQUESTS_AGGREGATION) != 0) {
        link.aggregationRequestNanos = context.getTaskStartNanos();
      }
    } else if (reader.getTarget() == context.getShardMap().getMetadataGroup()) {
      getLink(reader.getOriginNodeId()).pinnedNanos = context.getTaskStartNanos();
    }
  }

  /** Passes on the current record of reader, which is for another node. */
  void forwardRecord(FrameReader reader) {
    int nodeCount = context.getMap().getNodesCount();
    if (reader.getDestinationNodeId() >= nodeCount || reader.getOriginNodeId() >= nodeCount) {
      return;
    }
    forwardedRecordCount++;
    Link link = getLink(reader.getDestinationNodeId());
    // mutation relay-node-down: delete statement
    link.originNodeIds.set(reader.getOriginNodeId());
    if (reader.getKind() != RecordKind.LINK) {
      link.usedNanos = context.getTaskStartNanos();
    }
    int flags = reader.getRouteFlags();
    boolean isAggregated = (flags & RecordRoute.MAY_DETOUR) != 0;
    Link hop = isAggregated && link.detour != null ? link.detour : link;
    if (reader.isToEachProcess()) {
      sendPendingFrame(hop);
    }
    prepareFrame(
            hop,
            reader.getKind(),
            reader.getBody().capacity(),
            isAggregated ? Urgency.NORMAL : Urgency.IMMEDIATE)
        .copyRecord(reader, flags & ~RecordRoute.MAY_DETOUR);
    if (reader.isToEachProcess()) {
      // mutation relay-each-process: delete statement
      hop.frame.markToEachProcess();
      sendPendingFrame(hop);
    }
  }

  /** Sends message to a loop of nodeId through hopId, which may be nodeId itself. */
  public void sendLinkMessage(
      int nodeId, int hopId, int loopIndex, LinkMessage message, Urgency urgency) {
    int length = message.getSerializedSize();
    FrameWriter frame = prepareFrame(getLink(hopId), RecordKind.LINK, length, urgency);
    MutableDirectBuffer body =
        hopId == nodeId
            ? frame.reserveRecord(RecordKind.LINK, loopIndex, length)
            : frame.reserveRoutedRecord(
                RecordKind.LINK, loopIndex, length, context.getNodeId(), nodeId, /* flags= */ 0);
    ProtoBuffers.writeMessage(message, body, 0);
  }

  /** Returns the frame of link, to which the caller must add a record of that kind and length. */
  private FrameWriter prepareFrame(Link link, RecordKind kind, int length, Urgency urgency) {
    if (link.frame.isEmpty()) {
      pendingLinks.add(link);
    } else if (link.frame.getSizeBytes() + length > context.getOptions().batching().frameBytes()) {
      context.countEvent(LoopEvent.FRAME_SPLIT);
      sendFrame(link);
    }
    long intervalNanos = Math.max(budget.getIntervalNanos(), link.peerIntervalNanos);
    long dueNanos =
        switch (urgency) {
          case IMMEDIATE -> link.sentNanos;
          case BATCHED_REPLY -> link.sentNanos + intervalNanos / REPLIES_PER_INTERVAL;
          case NORMAL -> link.sentNanos + intervalNanos;
          case LAZY -> context.getTaskStartNanos() + Environment.MAX_LAZY_DELAY_NANOS;
        };
    if (link.frame.isEmpty() || dueNanos - link.dueNanos < 0) {
      link.dueNanos = dueNanos;
    }
    if (urgency == Urgency.NORMAL || urgency == Urgency.BATCHED_REPLY) {
      link.pacedRecordCount++;
      link.pacedOffsetSumNanos += context.getTaskStartNanos() - link.sentNanos;
    }
    link.hasPayload |= kind != RecordKind.LINK;
    return link.frame;
  }

  public void sendMessage(int nodeId, RecordKind kind, int group, MessageLite message) {
    ProtoBuffers.writeMessage(
        message,
        reserveRecord(nodeId, kind, group, message.getSerializedSize(), Urgency.IMMEDIATE),
        0);
  }

  public void send(int nodeId, SnapshotMessage message) {
    sendMessage(nodeId, RecordKind.SNAPSHOT, message.getGroup(), message);
  }

  /**
   * Sends a Raft message to each process that may run as nodeId. One process may get the frame
   * twice, so it has no other record: one copy of a commit could be refused and the other applied.
   */
  public void sendToEachProcess(int nodeId, int group, DirectBuffer message) {
    Link hop = getFirstHop(nodeId);
    sendPendingFrame(hop);
    reserveRecord(nodeId, RecordKind.RAFT, group, message.capacity(), Urgency.IMMEDIATE)
        .putBytes(0, message, 0, message.capacity());
    hop.frame.markToEachProcess();
    sendPendingFrame(hop);
  }

  /** Sends the frame that has the last record for nodeId, which was no transaction message. */
  void sendFrameNow(int nodeId) {
    sendPendingFrame(getFirstHop(nodeId));
  }

  private Link getFirstHop(int nodeId) {
    Link link = getLink(nodeId);
    return link.detour == null ? link : link.detour;
  }

  /** Takes note of any frame that this loop has received. */
  void observeFrame(int sourceNodeId, int intervalMicros, boolean hasPayload) {
    if (sourceNodeId == context.getNodeId()) {
      return;
    }
    Link link = getLink(sourceNodeId);
    if (hasPayload) {
      link.heardNanos = context.getTaskStartNanos();
      link.unansweredFrameCount = 0;
    }
    if (intervalMicros != FrameWriter.NO_INTERVAL) {
      budget.countFrame();
      link.peerIntervalNanos =
          Math.min(MICROSECONDS.toNanos(intervalMicros), FrameBudget.MAX_DELAY_NANOS);
    }
  }

  /** Sends the frames that are due, and ensures a turn for the next one. */
  public void flush() {
    chunkSender.sendChunks();
    long nowNanos = context.getTaskStartNanos();
    long waitNanos = TickTimer.TICK_NANOS;
    for (Link link : pendingLinks) {
      if (link.dueNanos - nowNanos < TIMER_SLACK_NANOS) {
        sendFrame(link);
      } else {
        waitNanos = Math.min(waitNanos, link.dueNanos - nowNanos);
      }
    }
    pendingLinks.removeIf(link -> link.frame.isEmpty());
    long scheduledNanos = nextTurnNanos - nowNanos;
    if (waitNanos < TickTimer.TICK_NANOS && (scheduledNanos <= 0 || scheduledNanos > waitNanos)) {
      nextTurnNanos = nowNanos + waitNanos;
      context.schedule(waitNanos, () -> {});
    }
  }

  /** Releases the frames that a stopped loop has not sent. */
  @Override
  public void close() {
    links.forEach(link -> link.frame.discardFrame());
  }

  @Override
  public void addEventCounts(Map<String, Long> counts) {
    counts.merge("record_forwarded", forwardedRecordCount, Long::sum);
    counts.merge("record_paced", pacedRecordCount, Long::sum);
    counts.merge("record_paced_micros", pacedWaitMicros, Long::sum);
  }

  /** Returns the least time that this loop asks for between the frames of one link. */
  public int getIntervalMicros() {
    return (int) NANOSECONDS.toMicros(budget.getIntervalNanos());
  }

  List<Link> getLinks() {
    return links;
  }

  /** Returns the links that may be cut. {@link LinkMonitor} removes those that are not. */
  List<Link> getMonitoredLinks() {
    return monitoredLinks;
  }

  void monitorLink(Link link) {
    if (!link.monitored) {
      link.monitored = true;
      monitoredLinks.add(link);
    }
  }

  Link getLink(int nodeId) {
    Link link = linksByNodeId.get(nodeId);
    if (link == null) {
      link =
          new Link(
              nodeId,
              new FrameWriter(environment.getFrameAllocator()),
              context.getTaskStartNanos() - NEVER_NANOS);
      linksByNodeId.put(nodeId, link);
      links.add(link);
    }
    return link;
  }

  private void sendPendingFrame(Link link) {
    // mutation relay-separate-notice: replace condition with `false`
    if (pendingLinks.remove(link)) {
      sendFrame(link);
    }
  }

  private void sendFrame(Link link) {
    context.countEvent(LoopEvent.FRAME_SENT);
    budget.countFrame();
    ByteBuf frame = link.frame.finishFrame(context.getNodeId(), getIntervalMicros());
    context.getRelease().encodeFrame(frame, context.getActiveVersion());
    environment.sendToNode(link.nodeId, frame);
    long intervalNanos = context.getTaskStartNanos() - link.sentNanos;
    pacedRecordCount += link.pacedRecordCount;
    pacedWaitMicros +=
        NANOSECONDS.toMicros(link.pacedRecordCount * intervalNanos - link.pacedOffsetSumNanos);
    link.pacedRecordCount = 0;
    link.pacedOffsetSumNanos = 0;
    link.sentNanos = context.getTaskStartNanos();
    if (link.hasPayload
        && ++link.unansweredFrameCount == MIN_UNANSWERED_FRAME_COUNT
        && link.outage == null) {
      link.nextProbeNanos = link.sentNanos + LinkMonitor.SILENCE_NANOS * getTimeoutFactor();
      monitorLink(link);
    }
    link.hasPayload = false;
  }
}
