package io.cedarleaf.tx.transaction.gateway;

import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.MessageValues;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.transaction.proto.FeedReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Merges the changes from several shards into the whole transactions of one page, up to the first
 * position that any shard has left out.
 */
final class FeedMerger {
  private final int pageBytes;

  /** Whether the last transaction may take the page above pageBytes. */
  private final boolean permitsExcess;

  private final Function<EntryPosition, String> positionFormatter;

  /** What each transaction changed on each shard, in the feed's order. */
  private final List<FeedTransaction> fragments = new ArrayList<>();

  private final List<FeedTransaction> transactions = new ArrayList<>();
  private int fragmentIndex;
  private long sizeBytes;
  private EntryPosition end;

  FeedMerger(
      List<FeedReply> replies,
      EntryPosition maxEnd,
      int pageBytes,
      boolean permitsExcess,
      Function<EntryPosition, String> positionFormatter) {
    this.pageBytes = pageBytes;
    this.permitsExcess = permitsExcess;
    this.positionFormatter = positionFormatter;
    end = maxEnd;
    for (FeedReply reply : replies) {
      // mutation feed-whole-transactions: delete statement
      end = EntryPositions.selectEarlier(end, reply.getEnd());
      fragments.addAll(reply.getTransactionsList());
    }
    // Each reply is in order already, so this only merges them.
    fragments.sort(FeedMerger::compareTransactions);
  }

  /** Adds transactions until they reach maxBytes, or the page is finished. Returns their size. */
  long mergeTransactions(int maxBytes) {
    long initialBytes = sizeBytes;
    while (!isFinished() && sizeBytes - initialBytes < maxBytes) {
      mergeNextTransaction();
    }
    return sizeBytes - initialBytes;
  }

  private void mergeNextTransaction() {
    FeedTransaction first = fragments.get(fragmentIndex);
    EntryPosition start = FeedPosition.createBoundAt(first);
    if (sizeBytes >= pageBytes || EntryPositions.ORDER.compare(start, end) >= 0) {
      finishBefore(start);
      return;
    }
    FeedTransaction.Builder merged = first.toBuilder();
    while (++fragmentIndex < fragments.size()
        && compareTransactions(first, fragments.get(fragmentIndex)) == 0) {
      merged.mergeFrom(fragments.get(fragmentIndex));
    }
    FeedTransaction transaction =
        merged.setPosition(positionFormatter.apply(FeedPosition.createBoundAfter(first))).build();
    long transactionBytes =
        transaction.getSerializedSize() + MessageValues.measureExpansion(transaction);
    // mutation feed-interval-size: replace condition with `false`
    if (!permitsExcess && sizeBytes + transactionBytes > pageBytes) {
      finishBefore(start);
      return;
    }
    transactions.add(transaction);
    sizeBytes += transactionBytes;
  }

  private void finishBefore(EntryPosition position) {
    end = EntryPositions.selectEarlier(end, position);
    fragmentIndex = fragments.size();
  }

  boolean isFinished() {
    return fragmentIndex == fragments.size();
  }

  List<FeedTransaction> getTransactions() {
    return transactions;
  }

  /** Counts the values as decompressed. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the position that follows the transactions, once the page is finished. */
  EntryPosition getEnd() {
    return end;
  }

  private static int compareTransactions(FeedTransaction left, FeedTransaction right) {
    int order = Long.compare(left.getCommitTimestamp(), right.getCommitTimestamp());
    return order != 0 ? order : TransactionIds.ORDER.compare(left.getId(), right.getId());
  }
}
