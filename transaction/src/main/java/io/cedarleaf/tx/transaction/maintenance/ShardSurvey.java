package io.cedarleaf.tx.transaction.maintenance;

import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.FeedCall;
import io.cedarleaf.tx.transaction.proto.FeedRecord;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.BitSet;
import java.util.List;

/**
 * One round of calls, which shows whether a feed's consumer can advance. That needs every shard.
 * The relay shard calls all others, and those call only it, so the number of calls is linear.
 */
final class ShardSurvey {
  /** Longer than a failover. */
  private static final long MIN_OUTAGE_MILLIS = 2_000;

  /** A shard answers it only with a majority and the oracle. A call that times out is resent. */
  private static final Call LIST_FEEDS =
      Call.newBuilder().setFeed(FeedCall.newBuilder().setTimeoutMillis(5_000)).build();

  private final Leadership leadership;
  private final long outageNanos;
  private final BitSet pendingShards = new BitSet();
  private List<FeedRecord> relayFeeds = List.of();

  ShardSurvey(Leadership leadership) {
    this.leadership = leadership;
    this.outageNanos = leadership.context.getDeadlineNanos(MIN_OUTAGE_MILLIS);
    for (int shard : FeedExpirySender.listPeerShards(leadership)) {
      pendingShards.set(shard);
      leadership.rpcClient.call(
          shard,
          LIST_FEEDS,
          () -> leadership.isActive() && pendingShards.get(shard),
          reply -> {
            pendingShards.clear(shard);
            if (shard == FeedExpirySender.RELAY_SHARD) {
              relayFeeds = reply.getFeed().getFeedsList();
            }
          });
    }
  }

  boolean isComplete() {
    return pendingShards.isEmpty();
  }

  boolean hasFoundOutage() {
    return !isComplete() && leadership.context.hasPassed(outageNanos);
  }

  /** Returns whether another shard is the relay, and decides when the lag of feed is too high. */
  boolean isActiveOnRelay(FeedRecord feed) {
    return relayFeeds.stream()
        .anyMatch(
            other ->
                other.getOptions().equals(feed.getOptions()) && other.getExpiryReason().isEmpty());
  }

  void cancel() {
    pendingShards.clear();
  }
}
