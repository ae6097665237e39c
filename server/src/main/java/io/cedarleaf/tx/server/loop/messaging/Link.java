package io.cedarleaf.tx.server.loop.messaging;

import io.cedarleaf.tx.server.frame.FrameWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What one loop knows of its direct link to another node. */
final class Link {
  final int nodeId;
  final FrameWriter frame;
  long dueNanos;
  long sentNanos;

  /** The frame has a record other than a link message. */
  boolean hasPayload;

  /** The records in the frame that wait for the link interval. */
  int pacedRecordCount;

  /** The sum of the times at which those were added, relative to sentNanos. */
  long pacedOffsetSumNanos;

  /** The interval that the other end has asked for. */
  long peerIntervalNanos;

  /** When a payload last arrived on this link. */
  long heardNanos;

  /** The frames with a payload that were sent since then. */
  long unansweredFrameCount;

  /** When the last payload for this node was sent, directly or not. */
  long usedNanos;

  /** When the link last carried Raft or timestamp messages, which never take two hops. */
  long pinnedNanos;

  /** When a record of this node last asked for two hops. */
  long aggregationRequestNanos;

  /** Set while {@link LinkMonitor} observes the link. */
  boolean monitored;

  long nextProbeNanos;

  /** Set from the first probe until the link answers. */
  @Nullable LinkOutage outage;

  /** The link that carries this one's records while it is cut. */
  @Nullable Link detour;

  /** The nodes whose records were forwarded to this one since it last refused a connection. */
  final BitSet originNodeIds = new BitSet();

  Link(int nodeId, FrameWriter frame, long pastNanos) {
    this.nodeId = nodeId;
    this.frame = frame;
    sentNanos = pastNanos;
    heardNanos = pastNanos;
    usedNanos = pastNanos;
    pinnedNanos = pastNanos;
    aggregationRequestNanos = pastNanos;
  }
}
