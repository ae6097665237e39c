package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.CommandBatch;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The commands of one leader, from proposal to application. Packs them into log entries. */
public final class ProposalQueue {
  /** An entry takes commands until it has reached this size. */
  private static final int TARGET_ENTRY_BYTES = 1 << 20;

  /** onApplied receives the log index. onExpired runs instead if the command's ID has expired. */
  public record Proposal(Command command, LongConsumer onApplied, Runnable onExpired) {}

  private final ReplicatedLog log;
  private final ArrayDeque<Proposal> waiting = new ArrayDeque<>();
  private final ArrayDeque<List<Proposal>> appended = new ArrayDeque<>();
  private boolean sealed;

  ProposalQueue(ReplicatedLog log) {
    this.log = log;
  }

  public void propose(Command.Builder command, LongConsumer onApplied) {
    proposeLazily(command, onApplied);
    flush();
  }

  /** The command goes with the next entry, or at the next {@link #flush}. */
  public void proposeLazily(Command.Builder command, LongConsumer onApplied) {
    addProposal(new Proposal(command.build(), onApplied, () -> {}));
  }

  /** Proposes a command that may create a status record. */
  public void proposeRecord(Command.Builder command, LongConsumer onApplied, Runnable onExpired) {
    addProposal(new Proposal(command.build(), onApplied, onExpired));
    flush();
  }

  private void addProposal(Proposal proposal) {
    if (!sealed) {
      waiting.add(proposal);
    }
  }

  /** Drops all later proposals, as the log does with those of a deposed leader. */
  public void closeQueue() {
    sealed = true;
  }

  /** Returns whether the queue is sealed and its last entry has been taken for application. */
  public boolean isFinished() {
    return sealed && waiting.isEmpty() && appended.isEmpty();
  }

  public void flush() {
    if (!waiting.isEmpty()) {
      log.requestProposal();
    }
  }

  public @Nullable ByteString takeEntry() {
    if (waiting.isEmpty()) {
      return null;
    }
    var batch = CommandBatch.newBuilder();
    List<Proposal> proposals = new ArrayList<>();
    for (int sizeBytes = 0; sizeBytes < TARGET_ENTRY_BYTES && !waiting.isEmpty(); ) {
      Proposal proposal = waiting.remove();
      proposals.add(proposal);
      batch.addCommands(proposal.command());
      sizeBytes += proposal.command().getSerializedSize();
    }
    appended.add(proposals);
    flush();
    return batch.build().toByteString();
  }

  /** Returns the content of the next committed entry: a leader's entries commit in order. */
  public List<Proposal> takeCommittedEntry() {
    return appended.remove();
  }
}
