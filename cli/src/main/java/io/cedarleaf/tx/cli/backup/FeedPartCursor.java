package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the pages of one part of a feed among consecutive change files. It keeps the rest of a
 * page for the next file, so a backlog is read once. Must be discarded after any failure.
 */
final class FeedPartCursor {
  /** Reads the part. */
  interface PageSource {
    /** Does not block. The page can pass maxTimestamp, but nothing that is read ahead does. */
    PendingPage requestPage(String position, long maxTimestamp);
  }

  /** A read in flight. */
  interface PendingPage {
    FeedPage waitForPage() throws IOException, InterruptedException;
  }

  /** Formats the position that follows every commit up to timestamp. */
  interface PositionFormatter {
    String formatPosition(long timestamp);
  }

  private final PageSource source;
  private final PositionFormatter formatter;

  /** Read, and not taken yet. */
  private final List<FeedTransaction> transactions = new ArrayList<>();

  /** Follows transactions. */
  private String position;

  /** Every transaction up to this timestamp precedes position. */
  private long resolvedTimestamp;

  private @Nullable PendingPage nextPage;

  /** The size of the pages since transactions was last empty. */
  private long receivedBytes;

  /** The durable timestamp when nextPage was requested. */
  private long durableTimestamp;

  FeedPartCursor(PageSource source, PositionFormatter formatter, long startTimestamp) {
    this.source = source;
    this.formatter = formatter;
    this.position = formatter.formatPosition(startTimestamp);
    this.resolvedTimestamp = startTimestamp;
  }

  long getResolvedTimestamp() {
    return resolvedTimestamp;
  }

  /** Returns an upper bound of the size of the transactions that have not been taken. */
  long getHeldBytes() {
    return transactions.isEmpty() ? 0 : receivedBytes;
  }

  /** Returns a timestamp up to which every transaction has been taken. */
  long findTakenTimestamp() {
    return transactions.isEmpty()
        ? resolvedTimestamp
        : transactions.getFirst().getCommitTimestamp() - 1;
  }

  /**
   * Starts to read the next page, unless that has begun or would start above durableTimestamp. The
   * cluster may lose what is above durableTimestamp unnoticed, so a later page reads that again.
   */
  void requestPage(long durableTimestamp) {
    if (nextPage == null && resolvedTimestamp < durableTimestamp) {
      this.durableTimestamp = durableTimestamp;
      nextPage = source.requestPage(position, durableTimestamp);
    }
  }

  /** Waits for the requested page, and adds its transactions to those that can be taken. */
  void receivePage() throws IOException, InterruptedException {
    FeedPage page = requireNonNull(nextPage).waitForPage();
    nextPage = null;
    receivedBytes = getHeldBytes() + page.getSerializedSize();
    transactions.addAll(page.getTransactionsList());
    position = page.getPosition();
    resolvedTimestamp = page.getResolvedTimestamp();
    // mutation archive-durable-page: replace condition with `false`
    if (resolvedTimestamp >= durableTimestamp) {
      transactions.removeIf(transaction -> transaction.getCommitTimestamp() > durableTimestamp);
      position = formatter.formatPosition(durableTimestamp);
      resolvedTimestamp = durableTimestamp;
    }
  }

  /** Removes and returns the transactions up to timestamp. */
  List<FeedTransaction> takeTransactions(long timestamp) {
    List<FeedTransaction> taken =
        transactions.stream()
            .takeWhile(transaction -> transaction.getCommitTimestamp() <= timestamp)
            .toList();
    transactions.subList(0, taken.size()).clear();
    return taken;
  }
}
