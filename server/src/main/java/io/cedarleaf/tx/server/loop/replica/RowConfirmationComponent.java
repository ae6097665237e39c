package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.proto.RowConfirmation;
import java.util.Map;

/** Passes messages and ticks to each replica's {@link RowConfirmer}. */
public record RowConfirmationComponent(Map<Integer, ReplicaDriver> replicasByGroup)
    implements LoopComponent {
  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addListener(
        RecordKind.ROW_CONFIRMATION,
        RowConfirmation.parser(),
        (originId, group, message) -> {
          ReplicaDriver replica = replicasByGroup.get(group);
          if (replica != null) {
            replica.getRowConfirmer().receiveMessage(originId, message);
          }
        });
  }

  @Override
  public void tick(long tickNumber) {
    replicasByGroup.values().forEach(replica -> replica.getRowConfirmer().resendQueries());
  }
}
