package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.proto.FeedTransaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Collects the content of the next {@link ChangeFile} from all parts of a feed. It always continues
 * with the part that is furthest behind, so a file can end after any page. Must be discarded after
 * any failure.
 */
final class ChangeCollector {
  private final List<FeedPartCursor> cursors;

  /** The last page of each part can exceed this. */
  private final long maxFileBytes;

  private List<byte[]> pages = new ArrayList<>();
  private long sizeBytes;

  /** Everything up to this timestamp is in pages or was taken before, and nothing above it. */
  private long endTimestamp;

  /** All cursors must start at startTimestamp. */
  ChangeCollector(List<FeedPartCursor> cursors, long startTimestamp, long maxFileBytes) {
    this.cursors = cursors;
    this.endTimestamp = startTimestamp;
    this.maxFileBytes = maxFileBytes;
  }

  long getEndTimestamp() {
    return endTimestamp;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isFull() {
    return sizeBytes >= maxFileBytes;
  }

  /** Lets all parts read ahead up to durableTimestamp. Does not block. */
  void requestPages(long durableTimestamp) {
    cursors.forEach(cursor -> cursor.requestPage(durableTimestamp));
  }

  /** Advances to the lower of the two timestamps, or less if the file is full by then. */
  void collectChanges(long maxTimestamp, long durableTimestamp)
      throws IOException, InterruptedException {
    long limit = Math.max(endTimestamp, Math.min(maxTimestamp, durableTimestamp));
    requestPages(durableTimestamp);
    while (true) {
      FeedPartCursor slowest =
          Collections.min(cursors, Comparator.comparingLong(FeedPartCursor::getResolvedTimestamp));
      endTimestamp = Math.clamp(slowest.getResolvedTimestamp(), endTimestamp, limit);
      addPage(slowest);
      // A large page must count toward the file before its part is the slowest again.
      for (FeedPartCursor cursor : cursors) {
        if (cursor.getHeldBytes() > maxFileBytes / cursors.size()) {
          addPage(cursor);
        }
      }
      if (endTimestamp == limit || isFull()) {
        // mutation archive-all-parts: delete statement
        cursors.forEach(this::addPage);
        return;
      }
      slowest.receivePage();
      slowest.requestPage(durableTimestamp);
    }
  }

  /** Returns the encoded pages of a file, and advances to the next transaction that is known. */
  List<byte[]> takePages() {
    List<byte[]> taken = pages;
    pages = new ArrayList<>();
    sizeBytes = 0;
    endTimestamp =
        cursors.stream().mapToLong(FeedPartCursor::findTakenTimestamp).min().orElseThrow();
    return taken;
  }

  private void addPage(FeedPartCursor cursor) {
    List<FeedTransaction> transactions = cursor.takeTransactions(endTimestamp);
    if (!transactions.isEmpty()) {
      pages.add(ChangeFile.encodePage(transactions));
      sizeBytes += pages.getLast().length;
    }
  }
}
