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

  /** The pages of all parts together in the mode LARGE. */
  private static final long MAX_LARGE_PAGE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** One page of each part together. Small pages delay the commits of their loops only briefly. */
  private static final int TOTAL_PAGE_BYTES = 32 << 20;

  /** A part that reads without a bound holds two pages, and copies one of them. */
  private static final long UNBOUNDED_PART_BYTES = 4L * Limits.MAX_TRANSACTION_BYTES;

  /** The next one is used if a read has not advanced, as in front of a large transaction. */
  private enum ReadMode {
    /** Pages of at most the template's size, which the prefetcher reads ahead. */
    PREFETCHED,
    /** One page of at most this part's share of MAX_LARGE_PAGE_BYTES. */
    LARGE,
    /** One page of any size. It is read only once it is awaited, so by one part at a time. */
    UNBOUNDED
  }

  private final ClusterConnection connection;
  private final ReadFeedRequest template;
  private final int largePageBytes;
  private final FeedPrefetcher prefetcher;
  private ReadMode mode = ReadMode.PREFETCHED;

  FeedPartReader(ClusterConnection connection, String feedName, int partCount) {
    this.connection = connection;
    template =
        ReadFeedRequest.newBuilder()
            .setName(feedName)
            .setIncludeOutcomes(true)
            .setSizeBytes(Math.min(TOTAL_PAGE_BYTES / partCount, Limits.MAX_FEED_PAGE_BYTES))
            .build();
    largePageBytes =
        Math.clamp(
            MAX_LARGE_PAGE_BYTES / partCount, template.getSizeBytes(), Limits.MAX_FEED_PAGE_BYTES);
    prefetcher = connection.client.getFeeds().createPrefetcher(template, MAX_BUFFER_BYTES);
  }

  /** Cluster version 1 has no bounded reads, so the heap limits the part count there. */
  static int choosePartCount(ClusterConnection connection) {
    long maxCount =
        connection.hasVersion2()
            ? Limits.MAX_FEED_PART_COUNT
            : Runtime.getRuntime().maxMemory() / UNBOUNDED_PART_BYTES;
    return choosePartCount(
        connection.getShardCount(), Math.clamp(maxCount, 1, Limits.MAX_FEED_PART_COUNT));
  }

  /**
   * Returns the most parts with which each shard serves only one. The leader of a part's only shard
   * sends its pages directly to the client. Fewer parts each get more reads in flight.
   */
  static int choosePartCount(int shardCount, int maxCount) {
    return IntStream.rangeClosed(1, maxCount)
        .filter(count -> shardCount % count == 0)
        .max()
        .orElseThrow();
  }

  @Override
  public FeedPartCursor.PendingPage requestPage(String position, long maxTimestamp) {
    Future<FeedPage> firstRead =
        mode == ReadMode.UNBOUNDED ? null : startRead(position, maxTimestamp);
    return () -> {
      FeedPage page =
          waitForPage(
              firstRead == null ? startRead(position, maxTimestamp) : firstRead,
              position,
              maxTimestamp);
      if (mode == ReadMode.UNBOUNDED && page.getPosition().equals(position)) {
        // An unresolved shard holds the part back.
        Thread.sleep(ClusterConnection.RETRY_DELAY_MILLIS);
      } else if (!connection.hasVersion2() || !page.getPosition().equals(position)) {
        mode = ReadMode.PREFETCHED;
      } else if (mode == ReadMode.PREFETCHED && largePageBytes > template.getSizeBytes()) {
        mode = ReadMode.LARGE;
      } else {
        mode = ReadMode.UNBOUNDED;
      }
      return page;
    };
  }

  private Future<FeedPage> startRead(String position, long maxTimestamp) {
    // mutation archive-bounded-pages: replace condition with `true`
    if (!connection.hasVersion2()) {
      return prefetcher.readPage(position, maxTimestamp);
    }
    ReadFeedRequest.Builder request = template.toBuilder().setPosition(position);
    return switch (mode) {
      case PREFETCHED -> prefetcher.readBoundedPage(position, maxTimestamp);
      case LARGE ->
          connection
              .client
              .getFeeds()
              .read(request.setSizeBytes(largePageBytes).setMaxTimestamp(maxTimestamp).build());
      case UNBOUNDED -> connection.client.getFeeds().read(request.build());
    };
  }

  /** Throws IOException for a failure that a later attempt can overcome. */
  private FeedPage waitForPage(Future<FeedPage> firstRead, String position, long maxTimestamp)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (Future<FeedPage> read = firstRead; ; read = startRead(position, maxTimestamp)) {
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
        throw new CommandException(
            "the feed %s: %s".formatted(template.getName(), message), exception);
      }
    }
  }
}
