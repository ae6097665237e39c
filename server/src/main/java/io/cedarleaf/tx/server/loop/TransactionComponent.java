package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.RecordHandler;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.transaction.TransactionService;
import io.cedarleaf.tx.transaction.rpc.MessageStructure;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Passes ticks and received records to the transaction protocol. */
record TransactionComponent(
    LoopContext context, FrameBatcher frameBatcher, TransactionService transactions)
    implements LoopComponent, RecordHandler {
  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addHandler(RecordKind.TRANSACTION, this);
  }

  @Override
  public void checkRecord(FrameReader record) {
    MessageStructure.checkMessage(record.getBody(), context.getShardMap());
  }

  @Override
  public void handleRecord(FrameReader record) {
    DirectBuffer body = record.getBody();
    frameBatcher.observeMessage(record);
    transactions.receive(record.getOriginNodeId(), body, 0, body.capacity());
  }

  @Override
  public void tick(long tickNumber) {
    transactions.tick();
  }

  @Override
  public void addEventCounts(Map<String, Long> counts) {
    transactions.addEventCounts(counts);
  }
}
