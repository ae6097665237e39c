package io.cedarleaf.tx.transaction.maintenance;

import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.FeedCall;
import io.cedarleaf.tx.transaction.proto.FeedExpiries;
import io.cedarleaf.tx.transaction.proto.FeedRecord;
import io.cedarleaf.tx.transaction.state.FeedTable;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Extends a feed's expiry on one shard, or a shard's data loss, to all shards. Each leader sends
 * its own to shard 0, whose leader sends its own to every other, so the number of calls is linear.
 * See journal/feed-limits.md.
 */
final class FeedExpirySender {
  static final int RELAY_SHARD = 0;
  private static final int CALL_TIMEOUT_MILLIS = 5_000;

  /** A delayed creation can give a shard the feed after that shard's reply. */
  private static final long REPEAT_INTERVAL_MILLIS = 60_000;

  private final Leadership leadership;
  private final FeedTable table;

  /** Those that had no active feed left to expire, since the last change of the next two fields. */
  private BitSet finishedShards = new BitSet();

  private List<FeedRecord> expiredFeeds = List.of();
  private long repeatNanos;

  FeedExpirySender(Leadership leadership) {
    this.leadership = leadership;
    this.table = leadership.state.feeds;
    this.repeatNanos = leadership.context.getNowNanos();
  }

  /** Returns why expiries applies to feed, or null if it does not. */
  static @Nullable String findReason(FeedExpiries expiries, FeedRecord feed) {
    if (!feed.getExpiryReason().isEmpty()) {
      return null;
    }
    if (feed.getStartTimestamp() <= expiries.getLossTimestamp()) {
      return FeedTable.LOSS_REASON;
    }
    // mutation feed-expiry-incarnation: replace condition with `false`
    if (feed.getStartTimestamp() > expiries.getOracleTimestamp()) {
      return null;
    }
    return expiries.getFeedsList().stream()
        .filter(expired -> expired.getOptions().getName().equals(feed.getOptions().getName()))
        .map(FeedRecord::getExpiryReason)
        .findFirst()
        .orElse(null);
  }

  /** Calls the shards that may still have an active feed that has expired here. */
  void sendExpiries(long oracleTimestamp) {
    if (!expiredFeeds.equals(table.listExpiredFeeds())
        || leadership.context.hasPassed(repeatNanos)) {
      expiredFeeds = table.listExpiredFeeds();
      repeatNanos = leadership.context.getDeadlineNanos(REPEAT_INTERVAL_MILLIS);
      // The replies to earlier calls go to the previous set.
      finishedShards = new BitSet();
    }
    if ((expiredFeeds.isEmpty() && table.getLossTimestamp() == 0) || listTargets().isEmpty()) {
      return;
    }
    // A feed that is still here after the confirmation was not deleted at oracleTimestamp, so the
    // next feed of its name starts above that.
    // mutation feed-expiry-confirmation: replace statement with `callTargets(oracleTimestamp);`
    leadership.confirmLeadership(() -> callTargets(oracleTimestamp));
  }

  /** Returns all other shards for the relay shard, and only that one for any other. */
  static List<Integer> listPeerShards(Leadership leadership) {
    return leadership.context.shardMap.listShardsOfSlots(1, 0).stream()
        .filter(shard -> (shard == RELAY_SHARD) != (leadership.shard == RELAY_SHARD))
        .toList();
  }

  private List<Integer> listTargets() {
    return listPeerShards(leadership).stream().filter(shard -> !finishedShards.get(shard)).toList();
  }

  private void callTargets(long oracleTimestamp) {
    FeedExpiries expiries =
        FeedExpiries.newBuilder()
            .addAllFeeds(
                table.listExpiredFeeds().stream()
                    .map(feed -> feed.toBuilder().clearAcknowledged().build())
                    .toList())
            .setOracleTimestamp(oracleTimestamp)
            .setLossTimestamp(table.getLossTimestamp())
            .build();
    Call call =
        Call.newBuilder()
            .setFeed(
                FeedCall.newBuilder().setExpire(expiries).setTimeoutMillis(CALL_TIMEOUT_MILLIS))
            .build();
    long deadlineNanos = leadership.context.getDeadlineNanos(CALL_TIMEOUT_MILLIS);
    BitSet shards = finishedShards;
    for (int shard : listTargets()) {
      leadership.rpcClient.call(
          shard,
          call,
          () -> leadership.isActiveBefore(deadlineNanos),
          reply ->
              shards.set(
                  shard,
                  reply.hasFeed()
                      && reply.getFeed().getFeedsList().stream()
                          .allMatch(feed -> findReason(expiries, feed) == null)));
    }
  }
}
