package io.cedarleaf.tx.client;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Returns the consecutive pages of one part of a feed, and reads ahead. It divides the available
 * commit timestamps into intervals, which different nodes serve at the same time. A <i>plain</i>
 * read has no interval, and runs alone. It returns a fuller page, so a caller that takes longer for
 * a page than a read does gets plain reads. See journal/feed-prefetch.md.
 *
 * <p>All state belongs to the client's scheduler.
 */
public final class FeedPrefetcher {
  private static final long POLL_INTERVAL_NANOS = 100_000_000;

  /** For this long after a busy page, polls with resolve_only replace the plain reads. */
  private static final long BUSY_NANOS = 1_000_000_000;

  /** The newest sample's weight in handlerNanos and readNanos is the reciprocal of this. */
  private static final int SMOOTHING_DIVISOR = 4;

  /** A handler that takes longer gets plain reads, however long a read takes. */
  private static final long MAX_HANDLER_NANOS = 1_000_000_000;

  private static final class Read {
    final ReadFeedRequest request;
    @Nullable FeedPage page;
    @Nullable Throwable failure;

    Read(ReadFeedRequest request) {
      this.request = request;
    }

    boolean isRunning() {
      return page == null && failure == null;
    }

    boolean isPlain() {
      return request.getMaxTimestamp() == 0;
    }

    boolean startsAt(long timestamp) {
      return isPlain() || request.getAfterTimestamp() == timestamp;
    }

    /** An empty page that ends early precedes an oversized transaction or an unresolved shard. */
    boolean needsPlainSuccessor() {
      return failure != null
          || (page != null
              && page.getTransactionsCount() == 0
              && page.getResolvedTimestamp() < request.getMaxTimestamp());
    }
  }

  private final CedartxClient client;
  private final ReadFeedRequest template;
  private final FeedPageSizer sizer;

  /** In flight or buffered, in the order of the feed. A page that ends early leaves a gap. */
  private final List<Read> reads = new ArrayList<>();

  /** Removed from reads, and still in flight. */
  private int discardedCount;

  /** Of the last returned page. */
  private String position = "";

  private long resolvedTimestamp;
  private boolean isCaughtUp;

  private long maxTimestamp;
  private long availableTimestamp;

  /** The length of the next interval, or 0 if the next read must be plain. */
  private long span;

  private long busyEndNanos;
  private boolean isPolling;

  /** Each call permits one more poll, so an abandoned prefetcher becomes idle. */
  private boolean isPollPermitted;

  /** Set by readBoundedPage: an interval replaces each plain read. */
  private boolean isBounded;

  /** When the page that the caller is processing was returned. */
  private @Nullable Long returnNanos;

  /** The moving average of the time from a page's return to the next call. */
  private long handlerNanos;

  /** The moving average of a page's latency. */
  private long readNanos;

  private @Nullable CompletableFuture<FeedPage> result;

  FeedPrefetcher(CedartxClient client, ReadFeedRequest template, long maxBufferBytes) {
    this.client = client;
    this.template = template;
    this.sizer =
        new FeedPageSizer(template.getSizeBytes(), client.getOptions().timeout(), maxBufferBytes);
    this.busyEndNanos = getNowNanos();
  }

  /**
   * Returns the page at startPosition, after a pause if the feed had nothing more. One call at a
   * time. A position other than that of the previous page discards what was read ahead.
   *
   * @param maxTimestamp Long.MAX_VALUE, or a timestamp up to which the feed can be read. No read
   *     ahead passes it, but a plain read can
   */
  public CompletableFuture<FeedPage> readPage(String startPosition, long maxTimestamp) {
    var page = new CompletableFuture<FeedPage>();
    client
        .getScheduler()
        .schedule(0, () -> startCall(startPosition, maxTimestamp, /* bounds= */ false, page));
    return page;
  }

  /**
   * Like readPage, but no page exceeds size_bytes. In front of a larger transaction, the page is
   * empty and does not advance. Needs cluster version 2, and a startPosition outside the snapshot
   * and below maxTimestamp.
   */
  public CompletableFuture<FeedPage> readBoundedPage(String startPosition, long maxTimestamp) {
    var page = new CompletableFuture<FeedPage>();
    client
        .getScheduler()
        .schedule(0, () -> startCall(startPosition, maxTimestamp, /* bounds= */ true, page));
    return page;
  }

  boolean isBusy() {
    return getNowNanos() - busyEndNanos < 0;
  }

  private void startCall(
      String startPosition, long limit, boolean bounds, CompletableFuture<FeedPage> page) {
    if (result != null) {
      page.completeExceptionally(
          new IllegalStateException("readPage was called before the previous page had arrived"));
      return;
    }
    if (returnNanos != null) {
      handlerNanos += (getNowNanos() - returnNanos - handlerNanos) / SMOOTHING_DIVISOR;
      returnNanos = null;
    }
    boolean hasIntervals = !reads.isEmpty() && !reads.get(0).isPlain();
    if (hasIntervals && limit == Long.MAX_VALUE && handlerNanos > MAX_HANDLER_NANOS) {
      discardReads(0);
    }
    if (!startPosition.equals(position)) {
      discardReads(0);
      position = startPosition;
      // A plain read at the feed's end always passes maxTimestamp, so another one would too.
      if (resolvedTimestamp > maxTimestamp && isPositionAbove(startPosition, maxTimestamp)) {
        resolvedTimestamp = maxTimestamp;
      } else {
        span = 0;
      }
      isCaughtUp = false;
    }
    if (bounds && span == 0) {
      resolvedTimestamp = FeedPosition.decodePosition(startPosition).getResolvedTimestamp();
    }
    isBounded = bounds;
    maxTimestamp = limit;
    result = page;
    isPollPermitted = true;
    updateReads();
  }

  private static boolean isPositionAbove(String text, long timestamp) {
    try {
      FeedPosition decoded = FeedPosition.decodePosition(text);
      return decoded.equals(decoded.withNext(FeedPosition.createBoundAbove(timestamp)));
    } catch (InvalidRequestException exception) {
      return false;
    }
  }

  private void updateReads() {
    // mutation feed-prefetch-contiguous: replace condition with `false`
    if (!reads.isEmpty() && !reads.get(0).startsAt(resolvedTimestamp)) {
      // Without a span, nothing fills the gap that the last page has left.
      discardReads(0);
      span = 0;
    }
    CompletableFuture<FeedPage> waitingResult = result;
    if (waitingResult == null || reads.isEmpty() || reads.get(0).isRunning()) {
      startReads(/* isAfterPoll= */ false);
      return;
    }
    Read read = reads.remove(0);
    result = null;
    if (read.needsPlainSuccessor()) {
      discardReads(0);
      span = 0;
    }
    if (read.failure != null) {
      if (read.failure.getCause() instanceof UnavailableException
          || read.failure.getCause() instanceof OverloadedException) {
        sizer.recordFailure();
      }
      waitingResult.completeExceptionally(read.failure);
      return;
    }
    FeedPage page = requireNonNull(read.page);
    position = page.getPosition();
    resolvedTimestamp = page.getResolvedTimestamp();
    isCaughtUp = page.getCaughtUp();
    returnNanos = getNowNanos();
    startReads(/* isAfterPoll= */ false);
    waitingResult.complete(page);
  }

  private void startReads(boolean isAfterPoll) {
    if (isBounded && span == 0 && reads.isEmpty() && result != null) {
      span = Math.max(0, maxTimestamp - resolvedTimestamp);
    }
    if (span != 0 && (reads.isEmpty() || !reads.get(0).isPlain())) {
      boolean isAtEnd = startIntervals(isAfterPoll);
      if (isAtEnd && maxTimestamp == Long.MAX_VALUE && isBusy()) {
        startPoll();
        return;
      }
    }
    boolean isNeeded = result != null || (!isCaughtUp && maxTimestamp == Long.MAX_VALUE);
    if (reads.isEmpty() && isNeeded) {
      var read = new Read(createRequest(position).build());
      reads.add(read);
      client
          .getScheduler()
          .schedule(isCaughtUp ? POLL_INTERVAL_NANOS : 0, () -> sendRead(read, false));
    }
  }

  /** Fills the earliest gaps. Returns whether reads covers all that is available. */
  private boolean startIntervals(boolean isAfterPoll) {
    long endTimestamp = maxTimestamp == Long.MAX_VALUE ? availableTimestamp : maxTimestamp;
    int readCount = Math.max(1, sizer.getReadCount() - discardedCount);
    String previousPosition = position;
    long previousTimestamp = resolvedTimestamp;
    for (int index = 0; index < readCount; index++) {
      // mutation feed-slow-handler: replace condition with `false`
      if (index == reads.size() && maxTimestamp == Long.MAX_VALUE && isHandlerSlower()) {
        return false;
      }
      long gapEnd =
          index < reads.size() ? reads.get(index).request.getAfterTimestamp() : endTimestamp;
      if (previousTimestamp < gapEnd) {
        long intervalEnd = previousTimestamp + Math.min(span, gapEnd - previousTimestamp);
        var read =
            new Read(
                createRequest(previousPosition)
                    .setAfterTimestamp(previousTimestamp)
                    .setMaxTimestamp(intervalEnd)
                    .build());
        reads.add(index, read);
        discardReads(Math.max(index + 1, sizer.getReadCount()));
        sendRead(read, isAfterPoll && intervalEnd == availableTimestamp);
      } else if (index == reads.size()) {
        return true;
      }
      Read read = reads.get(index);
      if (read.needsPlainSuccessor()) {
        discardReads(index + 1);
        return false;
      }
      FeedPage page = read.page;
      previousPosition = page == null ? previousPosition : page.getPosition();
      previousTimestamp =
          page == null ? read.request.getMaxTimestamp() : page.getResolvedTimestamp();
    }
    return false;
  }

  /** Returns whether the caller takes longer for a page than a read does. */
  private boolean isHandlerSlower() {
    long runningNanos = returnNanos == null ? 0 : getNowNanos() - returnNanos;
    return Math.max(handlerNanos, runningNanos) > Math.min(readNanos, MAX_HANDLER_NANOS);
  }

  private ReadFeedRequest.Builder createRequest(String startPosition) {
    return template.toBuilder().setPosition(startPosition).setSizeBytes(sizer.getSizeBytes());
  }

  /** isNewest means that nothing after the read's interval is available yet. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback records the failure.
  private void sendRead(Read read, boolean isNewest) {
    long startNanos = getNowNanos();
    sendRequest(read.request)
        .whenComplete(
            (page, failure) -> {
              read.failure = failure;
              read.page = page;
              if (!reads.contains(read)) {
                discardedCount--;
              } else if (page != null) {
                recordPage(read, page, getNowNanos() - startNanos);
                if (isNewest && page.getResolvedTimestamp() == read.request.getMaxTimestamp()) {
                  read.page = page.toBuilder().setCaughtUp(true).build();
                }
              }
              updateReads();
            });
  }

  private void recordPage(Read read, FeedPage page, long elapsedNanos) {
    readNanos += (elapsedNanos - readNanos) / SMOOTHING_DIVISOR;
    if (sizer.isBusy(page)) {
      busyEndNanos = getNowNanos() + BUSY_NANOS;
    }
    if (read.isPlain()) {
      sizer.recordPage(page, elapsedNanos);
      availableTimestamp = page.getAvailableTimestamp();
      span = page.getSuggestedSpan();
    } else if (read.needsPlainSuccessor()) {
      sizer.resetReadCount();
    } else {
      sizer.recordInterval(page, elapsedNanos);
      // A short interval permits little growth, so only a page above its target lowers the span.
      long pageSpan = page.getResolvedTimestamp() - read.request.getAfterTimestamp();
      boolean isAboveTarget =
          page.getSuggestedSpan() < pageSpan
              || page.getResolvedTimestamp() < read.request.getMaxTimestamp();
      span = isAboveTarget ? page.getSuggestedSpan() : Math.max(span, page.getSuggestedSpan());
    }
  }

  /** A failed poll ends the polls, so that a plain read reports the failure. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void startPoll() {
    if (isPolling || (!isPollPermitted && result == null)) {
      return;
    }
    isPolling = true;
    isPollPermitted = false;
    long nextPollNanos = getNowNanos() + POLL_INTERVAL_NANOS;
    sendRequest(createRequest(position).setResolveOnly(true).build())
        .whenComplete(
            (page, failure) -> {
              if (page == null) {
                busyEndNanos = getNowNanos();
              } else if (span != 0) {
                availableTimestamp = Math.max(availableTimestamp, page.getAvailableTimestamp());
                startReads(/* isAfterPoll= */ true);
              }
              client
                  .getScheduler()
                  .schedule(
                      Math.max(0, nextPollNanos - getNowNanos()),
                      () -> {
                        isPolling = false;
                        startReads(/* isAfterPoll= */ false);
                      });
            });
  }

  /** The future completes in a later task of the scheduler, also after a local refusal. */
  private CompletableFuture<FeedPage> sendRequest(ReadFeedRequest request) {
    return client
        .getFeeds()
        .read(request)
        .whenCompleteAsync((page, failure) -> {}, task -> client.getScheduler().schedule(0, task));
  }

  private void discardReads(int firstIndex) {
    while (reads.size() > firstIndex) {
      discardedCount += reads.remove(reads.size() - 1).isRunning() ? 1 : 0;
    }
  }

  private long getNowNanos() {
    return client.getEnvironment().clock().getNanoTime();
  }
}
