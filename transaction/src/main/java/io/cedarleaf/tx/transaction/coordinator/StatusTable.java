package io.cedarleaf.tx.transaction.coordinator;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Finish;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.state.AbortDetailTable;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.ParticipantList;
import io.cedarleaf.tx.transaction.state.Proposer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serializes all work on each status record of a home leader. The leader knows every earlier entry,
 * so a final record proposed here is the first in the log, and no replica needs to check that.
 */
public final class StatusTable {
  private final Leadership leadership;
  private final Map<UUID, StatusRecord> records = new LinkedHashMap<>();

  public StatusTable(Leadership leadership) {
    this.leadership = leadership;
  }

  @Nullable StatusRecord findRecord(UUID id) {
    return records.get(id);
  }

  /** Runs action once the record is loaded, unless deadlineNanos passes first. */
  void loadRecord(TransactionId id, long deadlineNanos, Consumer<StatusRecord> action) {
    UUID uuid = Messages.toUuid(id);
    StatusRecord existing = records.get(uuid);
    if (existing != null) {
      if (existing.loaded) {
        action.accept(existing);
        removeIfIdle(existing);
      } else {
        waitForChange(existing, deadlineNanos, action);
      }
      return;
    }
    var created = new StatusRecord(id, uuid);
    records.put(uuid, created);
    waitForChange(created, deadlineNanos, action);
    if (leadership.state.openRecords.get(id) != null) {
      finishLoad(created, Optional.empty());
    } else {
      leadership.store.loadFinalRecord(
          id, leadership.guardCallback(stored -> finishLoad(created, stored)));
    }
  }

  private void finishLoad(StatusRecord status, Optional<FinalRecord> stored) {
    status.loaded = true;
    status.finalRecord = stored.orElse(null);
    resumeRequests(status);
  }

  /** Runs action, which must start over, at the record's next change. */
  void waitForChange(StatusRecord status, long deadlineNanos, Consumer<StatusRecord> action) {
    status.pendingRequests.add(new StatusRecord.Pending(deadlineNanos, action));
  }

  /** Must be called after each change of the record. */
  void resumeRequests(StatusRecord status) {
    List<StatusRecord.Pending> requests = List.copyOf(status.pendingRequests);
    status.pendingRequests.clear();
    for (StatusRecord.Pending request : requests) {
      if (!leadership.context.hasPassed(request.deadlineNanos())) {
        request.action().accept(status);
      }
    }
    removeIfIdle(status);
  }

  private void removeIfIdle(StatusRecord status) {
    if (!status.isBusy() && status.proposedSteps.isEmpty() && status.pendingRequests.isEmpty()) {
      records.remove(status.uuid, status);
    }
  }

  /** Proposes the final record, and ends the running commit's part in deciding it. */
  Proposer beginFinish(
      StatusRecord status,
      FinalRecord finalRecord,
      ParticipantList participants,
      Runnable onApplied,
      Runnable onExpired) {
    verify(
        status.loaded && status.finalRecord == null && status.proposedFinish == null,
        "transaction %s already has a final record",
        status.uuid);
    status.commit = null;
    status.proposedFinish = participants;
    return new Proposer() {
      @Override
      public void onApplied(long index) {
        status.proposedFinish = null;
        status.finalRecord = finalRecord;
        onApplied.run();
        resumeRequests(status);
      }

      @Override
      public void onExpired() {
        status.proposedFinish = null;
        onExpired.run();
        resumeRequests(status);
      }
    };
  }

  /** Calls back with the final outcome, which is abort unless another was proposed first. */
  void abortUnlessFinal(
      StatusRecord status, Outcome abort, long deadlineNanos, Consumer<Response> callback) {
    if (status.finalRecord != null) {
      callback.accept(Messages.createResponse(status.finalRecord));
      return;
    }
    if (leadership.state.isExpired(status.id)) {
      callback.accept(Messages.EXPIRED);
      return;
    }
    if (status.proposedFinish == null) {
      proposeAbort(status, 0, abort);
    }
    waitForChange(
        status,
        deadlineNanos,
        changed -> abortUnlessFinal(changed, abort, deadlineNanos, callback));
  }

  /** Ends any running commit, proposes ABORTED, and then tells the shards that may hold intents. */
  void proposeAbort(StatusRecord status, long fingerprint, Outcome abort) {
    Set<Integer> shards = new TreeSet<>();
    if (status.commit != null) {
      shards.addAll(status.commit.getParticipantShards());
      status.commit.cancel();
    }
    OpenRecord open = leadership.state.openRecords.get(status.id);
    if (open != null) {
      open.getStepsList()
          .forEach(step -> shards.add(leadership.context.getShard(step.getKey().getPartition())));
    }
    shards.remove(leadership.shard);
    FinalRecord.Builder finalRecord =
        FinalRecord.newBuilder().setFingerprint(fingerprint).setAbort(abort);
    Proposer proposer =
        beginFinish(
            status,
            finalRecord.build(),
            new ParticipantList(),
            () -> {
              leadership.context.countEvent(Event.ofAbort(abort.getReason()));
              Call call = Call.newBuilder().setDropIntents(status.id).build();
              // The sweeper of a shard that misses this call finds the intents by itself.
              long deadlineNanos = leadership.context.getDeadlineNanos(1_000);
              for (int shard : shards) {
                leadership.router.call(
                    shard, call, () -> leadership.isActiveBefore(deadlineNanos), _ -> {});
              }
            },
            () -> {});
    Finish.Builder finish =
        Finish.newBuilder()
            .setId(status.id)
            .setFinalRecord(finalRecord)
            .setDetailsTimestamp(
                AbortDetailTable.hasDetails(abort) ? leadership.ticks.getNewestTick() : 0);
    leadership.proposals.propose(Command.newBuilder().setFinish(finish), proposer);
  }

  /** Aborts the commits whose deadline has passed, and forgets the requests whose deadline has. */
  public void checkDeadlines() {
    for (StatusRecord status : records.values()) {
      status.pendingRequests.removeIf(
          request -> leadership.context.hasPassed(request.deadlineNanos()));
      if (status.commit != null) {
        status.commit.checkDeadline();
      }
    }
  }
}
