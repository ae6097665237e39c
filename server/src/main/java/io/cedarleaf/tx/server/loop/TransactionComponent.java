package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.RecordHandler;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.transaction.TransactionService;
import java.util.Map;

/** Passes ticks and received records to the transaction protocol. */
record TransactionComponent(FrameBatcher frameBatcher, TransactionService transactions)
    implements LoopComponent, RecordHandler {
  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addHandler(RecordKind.TRANSACTION, this);
  }

  @Override
  public void checkRecord(FrameReader record) {
    transactions.checkMessage(record.getBody());
  }

  @Override
  public void handleRecord(FrameReader record) {
    frameBatcher.observeMessage(record);
    transactions.receiveCheckedMessage(record.getOriginNodeId());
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
