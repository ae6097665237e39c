package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.client.FeedExpiredException;
import io.cedarleaf.tx.client.FeedPrefetcher;
import io.cedarleaf.tx.client.OverloadedException;
import io.cedarleaf.tx.client.UnavailableException;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Reads one part of an archive's feed ahead, and repeats a read through an outage. */
final class FeedPartReader implements FeedPartCursor.PageSource {
  /** The pages of all parts together, in flight or read ahead. They are about half full. */
  private static final long MAX_BUFFER_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** One page of each part together. Small pages delay the commits of their loops only briefly. */
  private static final int TOTAL_PAGE_BYTES = 32 << 20;

  private final ClusterConnection connection;
  private final String feedName;
  private final FeedPrefetcher prefetcher;

  FeedPartReader(ClusterConnection connection, String feedName, int partCount) {
    this.connection = connection;
    this.feedName = feedName;
    var template =
        ReadFeedRequest.newBuilder()
            .setName(feedName)
            .setIncludeOutcomes(true)
            .setSizeBytes(Math.min(TOTAL_PAGE_BYTES / partCount, Limits.MAX_FEED_PAGE_BYTES));
    prefetcher = connection.client.getFeeds().createPrefetcher(template.build(), MAX_BUFFER_BYTES);
  }

  /**
   * Returns the most parts with which each shard serves only one. The leader of a part's only shard
   * sends its pages directly to the client. Fewer parts each get more reads in flight.
   */
  static int choosePartCount(int shardCount) {
    return IntStream.rangeClosed(1, Limits.MAX_FEED_PART_COUNT)
        .filter(count -> shardCount % count == 0)
        .max()
        .orElseThrow();
  }

  @Override
  public FeedPartCursor.PendingPage requestPage(String position, long maxTimestamp) {
    Future<FeedPage> page = prefetcher.readPage(position, maxTimestamp);
    return () -> waitForPage(page, position, maxTimestamp);
  }

  /** Throws IOException for a failure that a later attempt can overcome. */
  private FeedPage waitForPage(Future<FeedPage> firstRead, String position, long maxTimestamp)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (Future<FeedPage> read = firstRead; ; read = prefetcher.readPage(position, maxTimestamp)) {
      try {
        return ClusterConnection.waitForResult(read);
      } catch (UnavailableException | OverloadedException exception) {
        if (connection.hasTimedOut(startNanos)) {
          throw new IOException(exception.getMessage(), exception);
        }
        Thread.sleep(ClusterConnection.RETRY_DELAY_MILLIS);
      } catch (FeedExpiredException exception) {
        throw new ContinuousBackup.FeedExpiredException(
            RefusalCode.FEED_EXPIRED + ": " + exception.getMessage());
      } catch (InvalidRequestException exception) {
        String message = exception.getCode() + ": " + exception.getMessage();
        if (exception.getCode() == RefusalCode.FEED_NOT_FOUND) {
          throw new IOException(message, exception);
        }
        throw new CommandException("the feed %s: %s".formatted(feedName, message), exception);
      }
    }
  }
}
