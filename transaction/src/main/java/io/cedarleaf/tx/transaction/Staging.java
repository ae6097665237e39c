package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Fence;
import io.cedarleaf.tx.transaction.proto.Finish;
import io.cedarleaf.tx.transaction.proto.Participants;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.StagingRecord;
import io.cedarleaf.tx.transaction.proto.Validated;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The STAGING record of a parallel commit, at its home leader. The attempt has committed if this
 * record and an intent on every listed shard are durable, unless its own coordinator has removed
 * the record instead of acknowledging it. No intent is resolved while the record exists, so a later
 * leader finds the same intents and computes the same commit timestamp.
 */
final class Staging {
  /** The steps on the home shard. */
  final Intent intent;

  private final Coordinator coordinator;
  private final Leadership leadership;
  private final ClaimTable claims;
  private final StatusRecord status;
  private final StagingRecord content;
  private final SortedMap<Integer, Validated> recoveredIntents = new TreeMap<>();
  private boolean intentMissing;

  private Staging(Coordinator coordinator, StatusRecord status, StagingRecord content) {
    this.coordinator = coordinator;
    this.leadership = coordinator.leadership;
    this.claims = coordinator.validator.claims;
    this.status = status;
    this.content = content;
    this.intent = claims.addIntent(content.getIntent(), false);
  }

  static void proposeRecord(
      Coordinator coordinator, StatusRecord status, StagingRecord content, Runnable onApplied) {
    var staging = new Staging(coordinator, status, content);
    status.staging = staging;
    coordinator.leadership.proposals.proposeRecord(
        Command.newBuilder().setStaging(content),
        index -> {
          staging.intent.markApplied(index);
          onApplied.run();
        },
        () -> {
          if (status.commit != null) {
            status.commit.cancel();
            status.commit = null;
          }
          staging.releaseIntent();
          coordinator.records.resumeRequests(status);
        });
  }

  /** Decides an attempt of an earlier leader, by fencing and querying its participants. */
  static void recoverAttempt(Coordinator coordinator, StagingRecord content) {
    Leadership leadership = coordinator.leadership;
    StatusRecord status = coordinator.records.addStagingRecord(content.getIntent().getId());
    // The intent is never marked as applied, so it is not settled: its waiters wait for this.
    var staging = new Staging(coordinator, status, content);
    status.staging = staging;
    Fence.Builder fence =
        Fence.newBuilder()
            .setId(status.id)
            .setAttempt(content.getIntent().getAttempt())
            .setHomeShard(leadership.shard);
    for (int shard : content.getShardsList()) {
      leadership.router.call(
          shard,
          Call.newBuilder().setFence(fence).build(),
          () -> leadership.isActive() && !staging.intentMissing,
          reply -> staging.receiveFenceReply(shard, reply));
    }
  }

  private void receiveFenceReply(int shard, Reply reply) {
    if (!reply.hasValidated()) {
      intentMissing = true;
      leadership.context.countEvent(Event.RECOVERY_DROPPED);
      proposeDrop(() -> {});
      return;
    }
    recoveredIntents.put(shard, reply.getValidated());
    if (recoveredIntents.size() == content.getShardsCount()) {
      // If the offset has overflowed, this tick keeps later ones above the commit timestamp.
      leadership.ticks.fetchTick(
          leadership::isActive,
          _ -> {
            leadership.context.countEvent(Event.RECOVERY_COMMITTED);
            // No early acknowledgment: this leader may be deposed, and the transaction finished.
            proposeCommit(recoveredIntents);
          });
    }
  }

  boolean isDurable() {
    return intent.logIndex != 0;
  }

  long computeCommitTimestamp(SortedMap<Integer, Validated> replies) {
    long commitTimestamp = content.getIntent().getMinCommitTimestamp();
    for (Validated reply : replies.values()) {
      commitTimestamp = Math.max(commitTimestamp, reply.getMinCommitTimestamp());
    }
    return commitTimestamp;
  }

  /** Proposes and returns the COMMITTED record. replies must have every participant's intent. */
  FinalRecord proposeCommit(SortedMap<Integer, Validated> replies) {
    long commitTimestamp = computeCommitTimestamp(replies);
    FinalRecord finalRecord =
        FinalRecord.newBuilder()
            .setFingerprint(content.getFingerprint())
            .setCommitTimestamp(commitTimestamp)
            .build();
    var participants =
        Participants.newBuilder()
            .setAttempt(content.getIntent().getAttempt())
            .setCommitTimestamp(commitTimestamp);
    replies.forEach(
        (shard, reply) -> participants.addShards(shard).addLogIndexes(reply.getLogIndex()));
    // Waiters on the home shard need not ask about the intent any more.
    intent.resolving = true;
    coordinator.records.proposeFinish(
        status,
        Finish.newBuilder().setFinalRecord(finalRecord).setParticipants(participants),
        () -> {
          leadership.context.countEvent(Event.COMMITTED);
          claims.commitIntent(intent, commitTimestamp);
          coordinator.records.resolveParticipants(status.id, participants.build());
        },
        () -> {});
    return finalRecord;
  }

  /** Ends the attempt, but not the transaction. It is dead only once this entry is applied. */
  void proposeDrop(Runnable onApplied) {
    leadership.proposals.propose(
        Command.newBuilder().setDropStaging(status.id),
        _ -> {
          releaseIntent();
          onApplied.run();
          coordinator.records.resumeRequests(status);
        });
  }

  /** Must be called once the entry that removes the record has been applied. */
  void releaseIntent() {
    claims.releaseClaim(intent);
    if (equals(status.staging)) {
      status.staging = null;
    }
  }
}
