package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.state.ParticipantList;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A transaction's status record while its home leader is working on it. */
final class StatusRecord {
  /** A request that waits until the record is loaded, and then until it can proceed. */
  record Pending(long deadlineNanos, Consumer<StatusRecord> action) {}

  final TransactionId id;
  final UUID uuid;
  final List<Pending> pendingRequests = new ArrayList<>(1);

  /** Steps whose entries into the OPEN record are proposed but not applied. */
  final List<OpenRecord> proposedSteps = new ArrayList<>();

  boolean loaded;

  /** The applied final record. */
  @Nullable FinalRecord finalRecord;

  /** The participants of the final record that is proposed but not applied. */
  @Nullable ParticipantList proposedFinish;

  /** The commit request in progress, until it proposes a final record or is refused. */
  @Nullable Commit commit;

  StatusRecord(TransactionId id, UUID uuid) {
    this.id = id;
    this.uuid = uuid;
  }

  /** Returns whether a commit is running or a final record is on its way. */
  boolean isBusy() {
    return commit != null || proposedFinish != null;
  }
}
