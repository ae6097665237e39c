package io.cedarleaf.tx.server.loop.messaging;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.LoopIdentity;
import io.cedarleaf.tx.server.loop.context.RecordHandler;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.netty.buffer.ByteBuf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each message of a received frame to its handler on this loop, or to the loop or node that
 * owns it.
 */
public final class FrameRouter {
  private static final Logger logger = LoggerFactory.getLogger(FrameRouter.class);

  private final LoopContext context;
  private final LoopIdentity identity;

  private final LocalFrames forwardedFrames;
  private final FrameBatcher frameBatcher;
  private final RecordHandlers handlers;
  private final FrameReader reader = new FrameReader();
  private boolean malformedRecordLogged;

  public FrameRouter(
      LoopContext context,
      LoopEnvironment environment,
      FrameBatcher frameBatcher,
      RecordHandlers handlers) {
    handlers.checkComplete();
    this.context = context;
    this.frameBatcher = frameBatcher;
    this.handlers = handlers;
    identity = context.getIdentity();
    forwardedFrames = new LocalFrames(context, environment);
  }

  /** Until this loop has started, its own messages are dropped, and only the others are routed. */
  public void routeFrame(ByteBuf frame, boolean started) {
    reader.wrapFrame(frame);
    int sourceId = reader.getSourceNodeId();
    boolean hasPayload = false;
    while (reader.readRecord()) {
      hasPayload |= reader.getKind() != RecordKind.LINK;
      // A reply to an earlier start with more loops may name a loop that no longer exists. Any loop
      // then discards it, as it knows no such call.
      int target = reader.getTarget();
      // mutation upgrade-unknown-record: replace condition with `false`
      if (reader.getKind() == RecordKind.UNKNOWN) {
        // The other records of the frame may carry the map that tells this node to stop.
        context.countEvent(LoopEvent.UNKNOWN_RECORD_DROPPED);
      } else if (reader.isRouted() && reader.getDestinationNodeId() != identity.nodeId()) {
        if (started) {
          frameBatcher.forwardRecord(reader);
        }
      } else if (!identity.ownsGroup(target)) {
        forwardedFrames.copyRecord(reader);
      } else if (started) {
        handleRecord(reader);
      }
    }
    frameBatcher.observeFrame(sourceId, reader.getIntervalMicros(), hasPayload);
    forwardedFrames.sendSiblingFrames(sourceId);
  }

  /** Handles the record of a frame that has arrived in chunks. May be called within routeFrame. */
  public void routeAssembledFrame(ByteBuf frame) {
    var record = new FrameReader();
    try {
      record.wrapFrame(frame);
      checkArgument(
          record.readRecord()
              && record.getKind() != RecordKind.CHUNK
              && record.getKind() != RecordKind.UNKNOWN
              && !record.isRouted()
              && identity.ownsGroup(record.getTarget()),
          "chunks have formed no record for this loop");
    } catch (RuntimeException e) {
      reportMalformedRecord(reader, e);
      return;
    }
    handleRecord(record);
  }

  private void handleRecord(FrameReader record) {
    RecordHandler handler = handlers.getHandler(record.getKind());
    try {
      handler.checkRecord(record);
    } catch (RuntimeException e) {
      // mutation transport-malformed-record: replace statement with `if (e != null) throw e;`
      reportMalformedRecord(record, e);
      return;
    }
    handler.handleRecord(record);
  }

  /** Every protocol tolerates the loss of a record. */
  private void reportMalformedRecord(FrameReader record, RuntimeException cause) {
    context.countEvent(LoopEvent.MALFORMED_RECORD_DROPPED);
    if (!malformedRecordLogged) {
      malformedRecordLogged = true;
      logger.error(
          "Dropped a malformed {} record from node {}; check its memory and the network."
              + " The event malformed_record_dropped counts further ones",
          record.getKind(),
          record.getOriginNodeId(),
          cause);
    }
  }
}
