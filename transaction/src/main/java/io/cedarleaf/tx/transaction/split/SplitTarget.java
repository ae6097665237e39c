package io.cedarleaf.tx.transaction.split;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.SplitCommand;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.SplitTable;

/** A new shard's leader: replicates the commands of its parent, and deletes an abandoned copy. */
public final class SplitTarget {
  private static final int DELETION_BYTES = 256 << 10;

  private final Leadership leadership;
  private final SplitTable table;
  private boolean isDeleting;

  public SplitTarget(Leadership leadership) {
    this.leadership = leadership;
    this.table = leadership.state.splits;
  }

  /** Replies with the state after command, which has no effect unless it is the next one. */
  public void handleCall(SplitCommand command, Responder responder) {
    if (!table.isPending()) {
      sendState(responder);
    } else if (command.hasChunk()
        && (leadership.log.getDiskShortage() != null
            || !leadership.store.verifyCopiedRows(command.getChunk().getRows()))) {
      responder.abandonCall();
    } else {
      leadership.proposals.propose(
          Command.newBuilder().setSplit(command), _ -> sendState(responder));
      if (command.hasActivate()) {
        // The next leader object starts from the parent's state, and fetches a floor.
        leadership.proposals.closeQueue();
      }
    }
  }

  public void tick() {
    if (table.getState().getIsClearing() && !isDeleting) {
      isDeleting = true;
      deleteRows(ByteString.EMPTY);
    }
  }

  private void deleteRows(ByteString previousRows) {
    leadership.store.readDeletions(
        previousRows,
        DELETION_BYTES,
        leadership.guardCallback(
            rows ->
                leadership.proposals.propose(
                    Command.newBuilder().setSplit(SplitCommand.newBuilder().setClearRows(rows)),
                    _ -> {
                      isDeleting = !rows.isEmpty();
                      if (isDeleting) {
                        deleteRows(rows);
                      }
                    })));
  }

  private void sendState(Responder responder) {
    responder.sendReply(
        Reply.newBuilder().setSplitState(table.getState().toBuilder().clearStateRows()));
  }
}
