package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.rpc.PendingCall;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.ResolveCallEncoder;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.Proposer;
import io.cedarleaf.tx.transaction.state.UnresolvedCommits;
import java.util.Iterator;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Tells participants of a home's commits, and drops a committed intent from the replicated state
 * once its shard's watermark shows that it is resolved. A resolution has no reply; if it is lost,
 * the participant's sweeper settles the intent.
 */
public final class ParticipantResolver {
  private static final long PROPOSAL_INTERVAL_MILLIS = 1_000;
  private static final long MIN_POLL_INTERVAL_MILLIS = 500;

  /** Limits a home to about 30 polls a second, however many participants it has. */
  private static final long POLL_INTERVAL_MILLIS_PER_SHARD = 30;

  /** A shard with listed intents, and the call that polls for its watermark. */
  private final class TrackedShard extends PendingCall {
    final int shard;

    long watermark;

    /** The shard's loss term when watermark was recorded. */
    long lossTerm;

    long nextPollNanos = computeNextPollNanos();

    TrackedShard(int shard) {
      this.shard = shard;
    }

    /** Log indexes repeat after a data loss. */
    void clearWatermarkAfterLoss() {
      // mutation loss-clear-watermark: replace condition with `false`
      if (lossTerm != context.getLossTerm(shard)) {
        lossTerm = context.getLossTerm(shard);
        watermark = 0;
      }
    }

    @Override
    protected boolean isActive() {
      return leadership.isActive();
    }

    @Override
    protected void send() {
      sendCall(Call.newBuilder().setGetWatermark(leadership.shard).build());
    }

    @Override
    protected void onReply(TransactionMessage reply) {
      recordWatermark(shard, reply.getReply().getWatermark());
      // mutation transaction-watermark-resend: delete statement
      resendResolutions(shard, reply.getReply().getWatermark());
    }
  }

  private final Leadership leadership;
  private final ProtocolContext context;
  private final Int2ObjectHashMap<TrackedShard> trackedShards = new Int2ObjectHashMap<>();
  private final ResolveCallEncoder encoder = new ResolveCallEncoder();
  private long nextProposalNanos;

  public ParticipantResolver(Leadership leadership) {
    this.leadership = leadership;
    this.context = leadership.context;
    this.nextProposalNanos = context.getNowNanos();
  }

  /** Takes over the commits of earlier leaders, whose resolutions may not have been sent. */
  public void resumeResolutions() {
    leadership.state.unresolvedCommits.forEachIntent(
        (shard, _, _, _, _, _, _) -> trackShard(shard).nextPollNanos = context.getNowNanos());
  }

  private TrackedShard trackShard(int shard) {
    TrackedShard tracked = trackedShards.get(shard);
    if (tracked == null) {
      tracked = new TrackedShard(shard);
      trackedShards.put(shard, tracked);
    }
    return tracked;
  }

  /** The first sends may have gone to a former leader. The poll has found the current one. */
  private void resendResolutions(int polledShard, long watermark) {
    UnresolvedCommits commits = leadership.state.unresolvedCommits;
    if (commits.getHighestLogIndex(polledShard) <= watermark) {
      return;
    }
    commits.forEachIntent(
        (shard, idHigh, idLow, attemptTerm, attemptSequence, logIndex, commitTimestamp) -> {
          if (shard == polledShard && logIndex > watermark) {
            context.countEvent(Event.RESOLUTION_RESUMED);
            reserveResolution(shard, /* isLazy= */ false)
                .idHigh(idHigh)
                .idLow(idLow)
                .attemptTerm(attemptTerm)
                .attemptSequence(attemptSequence)
                .logIndex(logIndex)
                .commitTimestamp(commitTimestamp);
          }
        });
  }

  /** Returns the resolution of a listed intent of shard. The caller must set all its fields. */
  ResolveCallEncoder reserveResolution(int shard, boolean isLazy) {
    trackShard(shard);
    MutableDirectBuffer buffer =
        leadership.rpcClient.reserveOneWayCall(
            shard, MessageType.RESOLVE, ResolveCallEncoder.BLOCK_LENGTH, isLazy);
    return encoder.wrap(buffer, TransactionMessage.BODY_OFFSET);
  }

  /** Takes note that shard has resolved this home's intents up to the log index watermark. */
  void recordWatermark(int shard, long watermark) {
    TrackedShard tracked = trackedShards.get(shard);
    if (tracked != null) {
      tracked.clearWatermarkAfterLoss();
      // mutation transaction-watermark-per-participant: replace statement with
      // `trackedShards.forEach((_, each) -> each.watermark = Math.max(each.watermark, watermark));`
      tracked.watermark = Math.max(tracked.watermark, watermark);
      tracked.nextPollNanos = computeNextPollNanos();
    }
  }

  private long computeNextPollNanos() {
    return context.getDeadlineNanos(
        Math.max(
            MIN_POLL_INTERVAL_MILLIS,
            POLL_INTERVAL_MILLIS_PER_SHARD * context.shardMap.getShardCount()));
  }

  public void tick() {
    if (trackedShards.isEmpty() || !context.hasPassed(nextProposalNanos)) {
      return;
    }
    nextProposalNanos = context.getDeadlineNanos(PROPOSAL_INTERVAL_MILLIS);
    for (Iterator<TrackedShard> iterator = trackedShards.values().iterator();
        iterator.hasNext(); ) {
      TrackedShard tracked = iterator.next();
      tracked.clearWatermarkAfterLoss();
      long lowestLogIndex = leadership.state.unresolvedCommits.getLowestLogIndex(tracked.shard);
      if (lowestLogIndex == 0) {
        leadership.rpcClient.cancelCall(tracked);
        iterator.remove();
      } else if (tracked.watermark >= lowestLogIndex) {
        context.countEvent(Event.WATERMARK_PROPOSED);
        leadership
            .proposals
            .proposeLazily(Proposer.NONE)
            .writeWatermark(tracked.shard, tracked.watermark);
      } else if (context.hasPassed(tracked.nextPollNanos) && !tracked.isPending()) {
        context.countEvent(Event.WATERMARK_POLLED);
        // mutation transaction-watermark-poll: delete statement
        leadership.rpcClient.startCall(tracked.shard, tracked);
      }
      tracked.watermark = 0;
    }
  }
}
