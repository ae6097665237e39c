package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.server.transport.FrameReader;
import io.cedarleaf.tx.server.transport.RecordKind;
import io.netty.buffer.ByteBuf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each message of a received frame to its handler on this loop, or to the loop or node that
 * owns it.
 */
final class FrameRouter {
  private static final Logger logger = LoggerFactory.getLogger(FrameRouter.class);

  private final LoopContext context;
  private final LoopIdentity identity;

  private final LocalFrames forwardedFrames;
  private final Outbox outbox;
  private final RecordHandlers handlers;
  private final FrameReader reader = new FrameReader();
  private boolean malformedRecordLogged;

  FrameRouter(
      LoopContext context, LoopEnvironment environment, Outbox outbox, RecordHandlers handlers) {
    handlers.checkComplete();
    this.context = context;
    this.outbox = outbox;
    this.handlers = handlers;
    identity = context.getIdentity();
    forwardedFrames = new LocalFrames(context, environment);
  }

  /** Until this loop has started, its own messages are dropped, and only the others are routed. */
  void routeFrame(ByteBuf frame, boolean started) {
    reader.wrapFrame(frame);
    int sourceId = reader.getSourceNodeId();
    boolean hasPayload = false;
    while (reader.readRecord()) {
      hasPayload |= reader.getKind() != RecordKind.LINK;
      // A reply to an earlier start with more loops may name a loop that no longer exists. Any loop
      // then discards it, as it knows no such call.
      int target = reader.getTarget();
      // mutation transport-malformed-record: delete `&& isDecodable(reader)`
      if (reader.isRouted() && reader.getDestinationNodeId() != identity.nodeId()) {
        if (started) {
          outbox.forwardRecord(reader);
        }
      } else if (!identity.ownsGroup(target)) {
        forwardedFrames.copyRecord(reader);
      } else if (started && isDecodable(reader)) {
        handlers.getHandler(reader.getKind()).handleRecord(reader);
      }
    }
    outbox.observeFrame(sourceId, reader.getIntervalMicros(), hasPayload);
    forwardedFrames.sendSiblingFrames(sourceId);
  }

  /** Every protocol tolerates the loss of a record. */
  private boolean isDecodable(FrameReader record) {
    try {
      handlers.getHandler(record.getKind()).checkRecord(record);
      return true;
    } catch (RuntimeException e) {
      context.countEvent(LoopEvent.MALFORMED_RECORD_DROPPED);
      if (!malformedRecordLogged) {
        malformedRecordLogged = true;
        logger.error(
            "Dropped a malformed {} record from node {}; check its memory and the network."
                + " The event malformed_record_dropped counts further ones",
            record.getKind(),
            record.getOriginNodeId(),
            e);
      }
      return false;
    }
  }
}
