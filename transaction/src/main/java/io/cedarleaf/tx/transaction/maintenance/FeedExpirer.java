package io.cedarleaf.tx.transaction.maintenance;

import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.FeedCommand;
import io.cedarleaf.tx.transaction.proto.FeedExpiries;
import io.cedarleaf.tx.transaction.proto.FeedRecord;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.state.FeedTable;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A leader's decisions on the expiry of change feeds. */
public final class FeedExpirer {
  /** The time to catch up after an outage of any shard, during which no consumer could advance. */
  private static final long GRACE_MILLIS = 30_000;

  /** Each check needs a new timestamp, so a longer interval shows an outage of the oracle. */
  private static final long MAX_CHECK_INTERVAL_MILLIS = 4_000;

  private final Leadership leadership;
  private final FeedTable table;
  private final FeedExpirySender expirySender;

  /** This term may follow an outage, which adds to each lag but retains nothing. */
  private final long diskGraceEndNanos;

  /** For each feed above its maximum lag, when it expires. */
  private Map<String, Long> expiryNanosByName = Map.of();

  /** Null unless a feed is above its maximum lag. */
  private @Nullable ShardSurvey survey;

  /** The latest time for the next call of expireFeeds without such an outage. */
  private long nextCheckNanos;

  /** The creations and deletions that are proposed, and not applied yet. */
  private int pendingChangeCount;

  public FeedExpirer(Leadership leadership) {
    this.leadership = leadership;
    this.table = leadership.state.feeds;
    this.expirySender = new FeedExpirySender(leadership);
    diskGraceEndNanos = leadership.context.getDeadlineNanos(GRACE_MILLIS);
  }

  /** Call it before proposing a feed's creation or deletion. */
  void beginFeedChange() {
    pendingChangeCount++;
  }

  /** Call it once that command has been applied. */
  void endFeedChange() {
    pendingChangeCount--;
  }

  /** Expires the feeds that have expired on another shard. */
  void adoptExpiries(FeedExpiries expiries) {
    for (FeedRecord feed : table.listActiveFeeds()) {
      String reason = FeedExpirySender.findReason(expiries, feed);
      if (reason != null) {
        proposeExpiry(feed, reason);
      }
    }
  }

  /** Expires the feeds that hold the horizon for too long, or on a disk that has no room for it. */
  public void expireFeeds(long oracleTimestamp) {
    // mutation feed-grace-after-outage: replace condition with `false`
    // mutation feed-grace-after-oracle-outage: delete `||
    // leadership.context.hasPassed(nextCheckNanos)`
    if (survey != null
        && (survey.hasFoundOutage() || leadership.context.hasPassed(nextCheckNanos))) {
      expiryNanosByName = Map.of();
    }
    nextCheckNanos =
        leadership.context.getDeadlineNanos(
            MAX_CHECK_INTERVAL_MILLIS * leadership.context.getIntervalFactor());
    Map<String, Long> deadlines = new HashMap<>();
    for (FeedRecord feed : table.listActiveFeeds()) {
      int maxLagSeconds = feed.getOptions().getMaxLagSeconds();
      if (FeedTable.getReleasedTimestamp(feed)
          < leadership
              .timestampClient
              .getLifetimes()
              .findMaxTimestamp(Duration.ofSeconds(maxLagSeconds))) {
        String name = feed.getOptions().getName();
        long deadlineNanos =
            expiryNanosByName.getOrDefault(name, leadership.context.getDeadlineNanos(GRACE_MILLIS));
        deadlines.put(name, deadlineNanos);
        // mutation feed-max-lag: replace condition with `false`
        if (leadership.context.hasPassed(deadlineNanos)
            && survey != null
            && survey.isComplete()
            && !survey.isActiveOnRelay(feed)) {
          proposeExpiry(feed, "its lag exceeded max_lag_seconds=" + maxLagSeconds);
        }
      }
      // mutation feed-disk-space: replace condition with `false`
      if (lacksDiskSpace(FeedTable.getReleasedTimestamp(feed), oracleTimestamp)) {
        proposeExpiry(feed, "a disk had no space for the changes that were not acknowledged");
      }
    }
    expiryNanosByName = deadlines;
    updateSurvey();
    // mutation feed-expiry-all-shards: delete statement
    expirySender.sendExpiries(oracleTimestamp);
  }

  private boolean lacksDiskSpace(long timestamp, long oracleTimestamp) {
    // mutation retention-feed-grace: replace `leadership.context.hasPassed(diskGraceEndNanos)` with
    // `true`
    boolean isDue =
        leadership.context.hasPassed(diskGraceEndNanos) || leadership.log.getDiskShortage() != null;
    return isDue
        ? RetentionLimit.isExceeded(leadership, timestamp, oracleTimestamp)
        : RetentionLimit.isExceededByPin(leadership, timestamp, oracleTimestamp);
  }

  private void updateSurvey() {
    if (!expiryNanosByName.isEmpty()) {
      survey = survey == null || survey.isComplete() ? new ShardSurvey(leadership) : survey;
    } else if (survey != null) {
      survey.cancel();
      survey = null;
    }
  }

  private void proposeExpiry(FeedRecord feed, String reason) {
    // The command would follow them in the log, and could expire the next feed of that name.
    // mutation late-feed-expiry: replace condition with `false`
    if (pendingChangeCount > 0) {
      return;
    }
    var expiry =
        FeedCommand.newBuilder().setName(feed.getOptions().getName()).setExpiryReason(reason);
    leadership.proposals.propose(
        Command.newBuilder().setFeed(expiry),
        _ -> leadership.context.countEvent(Event.FEED_EXPIRED));
  }
}
