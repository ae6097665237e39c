package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.proto.AcknowledgeFeedRequest;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.DeleteFeedRequest;
import io.cedarleaf.tx.api.proto.Feed;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.ListFeedsRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.FeedRequests;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The operations on change feeds. Each is safe to repeat. An unknown feed fails with an {@link
 * InvalidRequestException} whose code is FEED_NOT_FOUND. After an {@link UnavailableException}, the
 * outcome of a change is unknown.
 */
public final class FeedClient {
  private static final int MAX_DELETION_ATTEMPT_COUNT = 20;
  private static final long ACKNOWLEDGMENT_INTERVAL_NANOS = 5_000_000_000L;
  private static final long MAX_ACKNOWLEDGMENT_WAIT_NANOS = 1_000_000_000L;

  /** What a reader may have in flight or buffered. Its pages are about half full. */
  private static final long READER_BUFFER_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final CedartxClient client;

  FeedClient(CedartxClient client) {
    this.client = client;
  }

  /** Creates a feed, or returns the one that exists with the same options. */
  public CompletableFuture<Feed> create(CreateFeedRequest options) {
    return executeOrThrow(Request.newBuilder().setCreateFeed(options))
        .thenApply(response -> response.getFeedList().getFeeds(0));
  }

  public CompletableFuture<List<Feed>> list() {
    return executeOrThrow(Request.newBuilder().setListFeeds(ListFeedsRequest.getDefaultInstance()))
        .thenApply(response -> response.getFeedList().getFeedsList());
  }

  /** Succeeds also if the feed does not exist. */
  public CompletableFuture<Void> delete(String name) {
    return executeOrThrow(
            Request.newBuilder().setDeleteFeed(DeleteFeedRequest.newBuilder().setName(name)))
        .thenAccept(response -> {});
  }

  /** Returns one page, which may be empty, or fails with a {@link FeedExpiredException}. */
  public CompletableFuture<FeedPage> read(ReadFeedRequest request) {
    return executeOrThrow(Request.newBuilder().setReadFeed(request))
        .thenApply(Response::getFeedPage);
  }

  /** Releases the changes before position, which the consumer must have stored. */
  public CompletableFuture<Feed> acknowledge(String name, String position) {
    return executeOrThrow(
            Request.newBuilder()
                .setAcknowledgeFeed(
                    AcknowledgeFeedRequest.newBuilder().setName(name).setPosition(position)))
        .thenApply(response -> response.getFeedList().getFeeds(0));
  }

  /**
   * Returns a reader that starts at the position of request.
   *
   * @param acknowledges whether the reader acknowledges its pages, which needs the write right
   */
  public FeedReader openReader(ReadFeedRequest request, boolean acknowledges) {
    return new FeedReader(request, acknowledges);
  }

  /**
   * For a consumer that acknowledges by itself. The reads get the fields of template other than its
   * position. All parts of the feed together may have maxBufferBytes in flight or buffered, and
   * each at least one page.
   */
  public FeedPrefetcher createPrefetcher(ReadFeedRequest template, long maxBufferBytes) {
    return new FeedPrefetcher(client, template, maxBufferBytes);
  }

  /**
   * Executes a creation or deletion with a new observed_timestamp, unless it has one. So no send
   * that a paused node holds back can undo a later call.
   */
  static CompletableFuture<Response> executeChange(
      Request request, Function<Request, CompletableFuture<Response>> executor) {
    // mutation late-feed-client: replace condition with `true`
    if (FeedRequests.getObservedTimestamp(request) != 0) {
      return executor.apply(request);
    }
    return repeatChange(request, executor, MAX_DELETION_ATTEMPT_COUNT);
  }

  /** Repeats a deletion that a concurrent creation has superseded, up to attemptCount in all. */
  private static CompletableFuture<Response> repeatChange(
      Request request, Function<Request, CompletableFuture<Response>> executor, int attemptCount) {
    return executeWithNewTimestamp(request, executor)
        .thenCompose(
            response -> {
              if (!FeedRequests.isSupersededDeletion(response)) {
                // An earlier attempt may have deleted the feed on some shards.
                return CompletableFuture.completedFuture(
                    attemptCount < MAX_DELETION_ATTEMPT_COUNT
                        ? Responses.convertToUnknownFeedChange(response)
                        : response);
              }
              return attemptCount > 1
                  ? repeatChange(request, executor, attemptCount - 1)
                  : CompletableFuture.completedFuture(
                      Responses.createRefusal(
                          RefusalCode.UNAVAILABLE, response.getRefusal().getMessage()));
            });
  }

  private static CompletableFuture<Response> executeWithNewTimestamp(
      Request request, Function<Request, CompletableFuture<Response>> executor) {
    return executor
        .apply(request.toBuilder().setListFeeds(ListFeedsRequest.getDefaultInstance()).build())
        .thenCompose(
            response -> {
              if (!response.hasFeedList()) {
                return CompletableFuture.completedFuture(response);
              }
              long timestamp = response.getFeedList().getTimestamp();
              Request.Builder change = request.toBuilder();
              if (request.hasCreateFeed()) {
                change.getCreateFeedBuilder().setObservedTimestamp(timestamp);
              } else {
                change.getDeleteFeedBuilder().setObservedTimestamp(timestamp);
              }
              return executor.apply(change.build());
            });
  }

  private CompletableFuture<Response> executeOrThrow(Request.Builder request) {
    return client.execute(request.build()).thenApply(Responses::requireAccepted);
  }

  /** Reads the consecutive pages of one part of a feed, one call at a time. */
  public final class FeedReader {
    private final String name;
    private final boolean acknowledges;
    private final FeedPrefetcher prefetcher;
    private String position;
    private boolean isBusy;

    /** The latest one, until a call has taken its result. */
    private @Nullable CompletableFuture<?> acknowledgment;

    private long nextAcknowledgmentNanos;

    private FeedReader(ReadFeedRequest request, boolean acknowledges) {
      this.name = request.getName();
      this.acknowledges = acknowledges;
      this.position = request.getPosition();
      this.prefetcher = new FeedPrefetcher(client, request, READER_BUFFER_BYTES);
      nextAcknowledgmentNanos = getNowNanos();
    }

    /**
     * Returns the next page, after a pause if the feed had nothing more. The call declares that all
     * earlier pages are processed and their position is stored, and acknowledges that every few
     * seconds. After a failure, the next call continues from the same position.
     */
    public CompletableFuture<FeedPage> readPage() {
      return acknowledgeIfDue()
          .thenCompose(acknowledged -> prefetcher.readPage(position, Long.MAX_VALUE))
          .thenApply(
              page -> {
                position = page.getPosition();
                isBusy = prefetcher.isBusy();
                return page;
              });
    }

    /**
     * An acknowledgment needs every shard, so a page waits for it only briefly, and that of a busy
     * feed not at all. A later call reports its failure.
     */
    private CompletableFuture<?> acknowledgeIfDue() {
      if (acknowledges
          && acknowledgment == null
          && !FeedPosition.isSymbolic(position)
          && getNowNanos() - nextAcknowledgmentNanos >= 0) {
        acknowledgment =
            acknowledge(name, position)
                .whenComplete(
                    (feed, failure) ->
                        nextAcknowledgmentNanos = getNowNanos() + ACKNOWLEDGMENT_INTERVAL_NANOS);
        if (!isBusy) {
          return waitBriefly(acknowledgment).thenCompose(ended -> takeAcknowledgment());
        }
      }
      return takeAcknowledgment();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // takeAcknowledgment reports the failure.
    private CompletableFuture<Boolean> waitBriefly(CompletableFuture<?> future) {
      var ended = new CompletableFuture<Boolean>();
      client.getScheduler().schedule(MAX_ACKNOWLEDGMENT_WAIT_NANOS, () -> ended.complete(false));
      future.whenComplete((result, failure) -> ended.complete(true));
      return ended;
    }

    /** Returns the latest acknowledgment if it is done, and otherwise a completed future. */
    private CompletableFuture<?> takeAcknowledgment() {
      CompletableFuture<?> latest = acknowledgment;
      if (latest == null || !latest.isDone()) {
        return CompletableFuture.completedFuture(false);
      }
      acknowledgment = null;
      return latest;
    }

    private long getNowNanos() {
      return client.getEnvironment().clock().getNanoTime();
    }
  }
}
