package io.cedarleaf.tx.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction belongs to the part of its timestamp modulo the part count. */
class ChangeCollectorTest {
  private static final int PAGE_TRANSACTION_COUNT = 100;
  private static final int TRANSACTION_BYTES =
      ChangeFile.encodePage(List.of(FeedTransaction.newBuilder().setCommitTimestamp(1).build()))
          .length;
  private static final long END_TIMESTAMP = 100_000;

  private final TreeSet<Long> feedTimestamps = new TreeSet<>();
  private ChangeCollector collector = createCollector(1, Long.MAX_VALUE);
  private int readTransactionCount;
  private int pendingReadCount;
  private final List<Integer> pendingReadCountsAtWaits = new ArrayList<>();

  @Test
  void backlogIsReadOnceForManyFiles() throws Exception {
    LongStream.range(1, 1_000).forEach(index -> feedTimestamps.add(7 * index));

    for (long end = 50; end <= 10_000; end += 50) {
      assertThat(collectFile(end, END_TIMESTAMP))
          .containsExactlyElementsOf(feedTimestamps.subSet(end - 50, false, end, true));
    }

    assertThat(readTransactionCount).isEqualTo(feedTimestamps.size());
  }

  @Test
  void skipsTheIntervalWithoutTransactions() throws Exception {
    feedTimestamps.addAll(List.of(10L, 500L));

    collectFile(20, 900);
    assertThat(collector.getEndTimestamp()).isEqualTo(499);
    collectFile(600, 900);
    assertThat(collector.getEndTimestamp()).isEqualTo(900);
  }

  @Test
  @DetectsMutation(
      name = "archive-durable-page",
      rule = "A continuous backup keeps no part of a page above the durable timestamp.")
  void transactionsAboveTheDurableTimestampAreReadAgain() throws Exception {
    feedTimestamps.addAll(List.of(10L, 20L, 30L));
    assertThat(collectFile(10, 25)).containsExactly(10L);

    // The cluster returns to disks that have the durable timestamp.
    feedTimestamps.remove(30L);
    feedTimestamps.add(40L);

    assertThat(collectFile(50, 50)).containsExactly(20L, 40L);
  }

  @Test
  @DetectsMutation(
      name = "archive-all-parts",
      rule = "A change file has the transactions of every part up to its end.")
  void fullFileEndsEarlyWithEveryTransactionUpToItsEnd() throws Exception {
    int partCount = 7;
    int fileTransactionCount = 1_000;
    collector = createCollector(partCount, (long) fileTransactionCount * TRANSACTION_BYTES);
    new Random(1).longs(20_000, 1, END_TIMESTAMP).forEach(feedTimestamps::add);

    for (long start = 0; start < END_TIMESTAMP; ) {
      collector.collectChanges(END_TIMESTAMP, END_TIMESTAMP);
      long end = collector.getEndTimestamp();
      assertThat(end).isGreaterThan(start);
      assertThat(takeTimestamps())
          .hasSizeLessThanOrEqualTo(fileTransactionCount + partCount * PAGE_TRANSACTION_COUNT)
          .containsExactlyElementsOf(feedTimestamps.subSet(start, false, end, true));
      start = end;
    }

    assertThat(readTransactionCount).isEqualTo(feedTimestamps.size());
  }

  @Test
  void everyPartReadsAheadWhileTheSlowestIsAwaitedAndBetweenFiles() throws Exception {
    int partCount = 7;
    collector = createCollector(partCount, 1_000L * TRANSACTION_BYTES);
    LongStream.range(1, END_TIMESTAMP).forEach(feedTimestamps::add);

    for (int count = 0; count < 5; count++) {
      collectFile(END_TIMESTAMP, END_TIMESTAMP);
      assertThat(pendingReadCount).isEqualTo(partCount);
    }

    assertThat(pendingReadCountsAtWaits).containsOnly(partCount);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "13,13", "60,60", "61,61", "67,1", "120,60", "1024,64"})
  void eachShardServesOnePart(int shardCount, int expectedPartCount) {
    assertThat(FeedPartReader.choosePartCount(shardCount, Limits.MAX_FEED_PART_COUNT))
        .isEqualTo(expectedPartCount);
  }

  private List<Long> collectFile(long maxTimestamp, long durableTimestamp) throws Exception {
    collector.collectChanges(maxTimestamp, durableTimestamp);
    return takeTimestamps();
  }

  private List<Long> takeTimestamps() throws Exception {
    var file = FeedPage.newBuilder();
    for (byte[] page : collector.takePages()) {
      file.mergeFrom(page);
    }
    return file.getTransactionsList().stream()
        .map(FeedTransaction::getCommitTimestamp)
        .sorted()
        .toList();
  }

  private ChangeCollector createCollector(int partCount, long maxFileBytes) {
    List<FeedPartCursor> cursors =
        IntStream.range(0, partCount)
            .mapToObj(
                part ->
                    new FeedPartCursor(
                        (position, _) -> requestPage(position, partCount, part), Long::toString, 0))
            .toList();
    return new ChangeCollector(cursors, 0, maxFileBytes);
  }

  private FeedPartCursor.PendingPage requestPage(String position, int partCount, int part) {
    List<Long> timestamps =
        feedTimestamps.tailSet(Long.parseLong(position), false).stream()
            .filter(timestamp -> timestamp % partCount == part)
            .limit(PAGE_TRANSACTION_COUNT)
            .toList();
    readTransactionCount += timestamps.size();
    pendingReadCount++;
    long end = timestamps.size() < PAGE_TRANSACTION_COUNT ? END_TIMESTAMP : timestamps.getLast();
    var page = FeedPage.newBuilder().setPosition(Long.toString(end)).setResolvedTimestamp(end);
    timestamps.forEach(timestamp -> page.addTransactionsBuilder().setCommitTimestamp(timestamp));
    return () -> {
      pendingReadCountsAtWaits.add(pendingReadCount--);
      return page.build();
    };
  }
}
