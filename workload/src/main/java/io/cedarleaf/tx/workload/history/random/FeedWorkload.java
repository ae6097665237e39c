package io.cedarleaf.tx.workload.history.random;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.AcknowledgeFeedRequest;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.DeleteFeedRequest;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.Scheduler;
import io.cedarleaf.tx.workload.history.AsyncLoops;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates one change feed with random options, and reads its parts as consumers that crash would:
 * with pages of any size, from stored and acknowledged positions, and with long pauses. It has no
 * thread or clock. Give it a recorded client, and {@link HistoryChecker} verifies every page.
 */
public final class FeedWorkload {
  private static final long RETRY_DELAY_NANOS = 100_000_000;
  private static final int MEAN_PAGES_PER_PAUSE = 100;

  private final CedartxClient client;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Duration maxPause;
  private final CreateFeedRequest options;
  private final boolean includesOutcomes;
  private final int maxPageBytes;

  /** The consumers end at this timestamp. */
  private volatile long endTimestamp = Long.MAX_VALUE;

  private volatile long transactionCount;

  /** No earlier run on the cluster may have used feedName. */
  public FeedWorkload(
      CedartxClient client,
      Scheduler scheduler,
      String feedName,
      long seed,
      Duration maxPause,
      int maxPageBytes) {
    this.client = client;
    this.scheduler = scheduler;
    this.random = new SplittableRandom(seed);
    this.maxPause = maxPause;
    options =
        CreateFeedRequest.newBuilder()
            .setName(feedName)
            .setMaxLagSeconds(Limits.MAX_FEED_LAG_SECONDS)
            .setPartCount(random.nextInt(1, 4))
            .setIncludeSnapshot(random.nextBoolean())
            .build();
    includesOutcomes = random.nextBoolean();
    this.maxPageBytes = maxPageBytes;
  }

  /**
   * The future completes once the consumers have ended after {@link #stop}, and the feed is
   * deleted. It fails if the feed expires before its maximum lag.
   */
  public CompletableFuture<Void> start() {
    List<PartReader> readers =
        IntStream.range(0, options.getPartCount()).mapToObj(PartReader::new).toList();
    var deletion = DeleteFeedRequest.newBuilder().setName(options.getName());
    return fetchTimestamp()
        .thenCompose(
            firstTimestamp ->
                executeUntilDefinite(Request.newBuilder().setCreateFeed(options))
                    .thenCompose(
                        _ ->
                            AsyncLoops.runLoops(
                                scheduler,
                                readers.size(),
                                part -> readers.get(part).readNextPage()))
                    .exceptionallyCompose(
                        failure -> acceptJustifiedExpiry(failure, firstTimestamp)))
        .thenCompose(_ -> executeUntilDefinite(Request.newBuilder().setDeleteFeed(deletion)))
        .thenAccept(_ -> {});
  }

  /** Ends each consumer once it has every commit that was acknowledged before this call. */
  public CompletableFuture<Void> stop() {
    return fetchTimestamp().thenAccept(timestamp -> endTimestamp = timestamp);
  }

  /** A jump of the clocks can make the timestamps pass the maximum lag. */
  private CompletableFuture<Void> acceptJustifiedExpiry(Throwable failure, long firstTimestamp) {
    return fetchTimestamp()
        .thenAccept(
            timestamp -> {
              Duration elapsed =
                  Duration.between(
                      CommitTimes.toInstant(firstTimestamp), CommitTimes.toInstant(timestamp));
              if (!(failure.getCause() instanceof InvalidRequestException refusal)
                  || refusal.getCode() != RefusalCode.FEED_EXPIRED
                  || elapsed.toSeconds() < options.getMaxLagSeconds()) {
                throw new CompletionException(failure);
              }
            });
  }

  private CompletableFuture<Long> fetchTimestamp() {
    return executeUntilDefinite(
            Request.newBuilder()
                .setRead(ReadRequest.newBuilder().addKeys(Steps.key(options.getName(), ""))))
        .thenApply(response -> response.getReadResult().getSnapshot());
  }

  /** Returns how many transactions the consumers have received, repeated ones included. */
  public long getTransactionCount() {
    return transactionCount;
  }

  private CompletableFuture<Response> executeUntilDefinite(Request.Builder request) {
    return client
        .execute(request.build())
        .thenCompose(
            response ->
                AsyncLoops.createDelay(scheduler, response.hasRefusal() ? RETRY_DELAY_NANOS : 0)
                    .thenCompose(
                        _ ->
                            switch (response.getRefusal().getCode()) {
                              case REFUSAL_CODE_UNSPECIFIED ->
                                  CompletableFuture.completedFuture(response);
                              case UNAVAILABLE, OVERLOADED -> executeUntilDefinite(request);
                              default ->
                                  throw new InvalidRequestException(
                                      response.getRefusal().getCode(),
                                      "the request %s got %s"
                                          .formatted(request, response.getRefusal()));
                            }));
  }

  /** The consumer of one part. */
  private final class PartReader {
    private final int part;

    /** Never precedes an acknowledged position. */
    private String storedPosition = "";

    private String position = "";
    private long resolvedTimestamp;

    PartReader(int part) {
      this.part = part;
    }

    @Nullable CompletableFuture<?> readNextPage() {
      if (resolvedTimestamp >= endTimestamp) {
        return null;
      }
      var read =
          ReadFeedRequest.newBuilder()
              .setName(options.getName())
              .setPart(part)
              .setPosition(position)
              .setSizeBytes(
                  random.nextInt(4) == 0 ? random.nextInt(1, 300) : random.nextInt(1, maxPageBytes))
              .setIncludeOutcomes(includesOutcomes);
      return executeUntilDefinite(Request.newBuilder().setReadFeed(read))
          .thenCompose(response -> processPage(response.getFeedPage()));
    }

    private CompletableFuture<?> processPage(FeedPage page) {
      transactionCount = getTransactionCount() + page.getTransactionsCount();
      position = page.getPosition();
      resolvedTimestamp = page.getResolvedTimestamp();
      switch (random.nextInt(24)) {
        case 0 -> position = storedPosition;
        case 1, 2 -> {
          if (page.getTransactionsCount() > 0) {
            position =
                page.getTransactions(random.nextInt(page.getTransactionsCount())).getPosition();
          }
        }
        case 3, 4, 5, 6 -> {
          storedPosition = position;
          return acknowledgePosition();
        }
        default -> {}
      }
      long delayNanos = page.getCaughtUp() ? random.nextLong(4 * RETRY_DELAY_NANOS) : 0;
      return AsyncLoops.createDelay(
          scheduler,
          random.nextInt(MEAN_PAGES_PER_PAUSE) == 0
              ? random.nextLong(maxPause.toNanos())
              : delayNanos);
    }

    private CompletableFuture<?> acknowledgePosition() {
      var acknowledgment =
          AcknowledgeFeedRequest.newBuilder().setName(options.getName()).setPosition(position);
      return executeUntilDefinite(Request.newBuilder().setAcknowledgeFeed(acknowledgment))
          .thenRun(
              () -> {
                // Without a position, an unfinished snapshot would start over.
                if (resolvedTimestamp != 0 && random.nextInt(4) == 0) {
                  position = "";
                }
              });
    }
  }
}
