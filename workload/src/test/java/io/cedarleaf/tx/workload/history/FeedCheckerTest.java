package io.cedarleaf.tx.workload.history;

import static io.cedarleaf.tx.workload.history.HistoryBuilder.createCommit;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createCommitted;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createCounter;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.Feed;
import io.cedarleaf.tx.api.proto.FeedList;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A feed starts at timestamp 15, between a commit at 10 and two at 20 and 30. */
class FeedCheckerTest {
  private static final Key LEFT = Steps.key("left", "");
  private static final Key RIGHT = Steps.key("right", "");
  private static final FeedPosition START =
      new FeedPosition(1, 0, FeedPosition.createBoundAbove(15), null);
  private static final FeedTransaction FIRST = createTransaction(20, LEFT, RIGHT);
  private static final FeedTransaction SECOND = createTransaction(30, LEFT);

  @Test
  void acceptsExactlyTheCommitsOfAPage() {
    assertThat(findAnomalies(createPage(30, FIRST, SECOND))).isEmpty();
    assertThat(findAnomalies(createPage(29, FIRST))).isEmpty();
    List.of(
            createPage(30, FIRST),
            createPage(30, SECOND),
            createPage(29, FIRST, SECOND),
            createPage(30, SECOND, FIRST),
            createPage(30, FIRST, FIRST, SECOND),
            createPage(30, createTransaction(20, LEFT), SECOND),
            createPage(30, FIRST, createTransaction(25, LEFT), SECOND))
        .forEach(
            page ->
                assertThat(findAnomalies(page))
                    .as("%s", page)
                    .containsOnly(Anomaly.WRONG_FEED_PAGE));
  }

  @Test
  void acceptsNoPageThatPassesItsMaxTimestamp() {
    var read = ReadFeedRequest.newBuilder().setMaxTimestamp(29);

    assertThat(findAnomalies(read, createPage(29, FIRST), _ -> {})).isEmpty();
    assertThat(findAnomalies(read, createPage(30, FIRST, SECOND), _ -> {}))
        .containsOnly(Anomaly.WRONG_FEED_PAGE);
  }

  @Test
  void acceptsExactlyTheRecordsOfTheSnapshot() {
    FeedPage.Builder page =
        createPage(15)
            .setStartPosition(
                formatPosition(
                    START.withSnapshot(new FeedPosition.SnapshotCursor(1, 0, ByteString.EMPTY))));

    assertThat(findAnomalies(page)).containsOnly(Anomaly.WRONG_FEED_PAGE);
    assertThat(findAnomalies(page.addRecords(createCounter(LEFT, 10, 1)))).isEmpty();
    assertThat(findAnomalies(page.setRecords(0, createCounter(LEFT, 20, 2))))
        .containsOnly(Anomaly.WRONG_FEED_PAGE);
  }

  @Test
  void acceptsAnUnexpectedTrimOnlyOnALogWithAnUnresolvedAppend() {
    Key log = Steps.key("log", "");
    Request append = createCommit(5, Steps.append(log, ByteString.EMPTY));
    FeedTransaction.Builder transaction = SECOND.toBuilder();
    transaction.addChangesBuilder().setOperation(Operation.TRIM).setKey(log).setStepIndex(1);
    FeedPage.Builder page = createPage(30, FIRST, transaction.build());

    assertThat(findAnomalies(page, history -> history.recordRequest(append))).isEmpty();
    assertThat(
            findAnomalies(
                page, history -> history.recordRequest(append).accept(createCommitted(5))))
        .containsOnly(Anomaly.WRONG_FEED_PAGE);
  }

  private static List<Anomaly> findAnomalies(FeedPage.Builder page) {
    return findAnomalies(page, _ -> {});
  }

  private static List<Anomaly> findAnomalies(
      FeedPage.Builder page, Consumer<HistoryRecorder> recordEarlierCalls) {
    return findAnomalies(ReadFeedRequest.newBuilder(), page, recordEarlierCalls);
  }

  private static List<Anomaly> findAnomalies(
      ReadFeedRequest.Builder read,
      FeedPage.Builder page,
      Consumer<HistoryRecorder> recordEarlierCalls) {
    var history = HistoryRecorder.createInMemory(() -> 0);
    recordEarlierCalls.accept(history);
    history.recordRequest(createCommit(10, Steps.add(LEFT, 1))).accept(createCommitted(10));
    history
        .recordRequest(
            Request.newBuilder()
                .setCreateFeed(CreateFeedRequest.newBuilder().setName("feed"))
                .build())
        .accept(
            Response.newBuilder()
                .setFeedList(
                    FeedList.newBuilder().addFeeds(Feed.newBuilder().setStartTimestamp(15)))
                .build());
    history
        .recordRequest(createCommit(20, Steps.add(LEFT, 1), Steps.add(RIGHT, 1)))
        .accept(createCommitted(20));
    history.recordRequest(createCommit(30, Steps.add(LEFT, 1))).accept(createCommitted(30));
    history
        .recordRequest(Request.newBuilder().setReadFeed(read.setName("feed")).build())
        .accept(Response.newBuilder().setFeedPage(page).build());
    return HistoryChecker.checkHistory(history).violations().stream()
        .map(CheckResult.Violation::anomaly)
        .toList();
  }

  private static FeedPage.Builder createPage(
      long resolvedTimestamp, FeedTransaction... transactions) {
    return FeedPage.newBuilder()
        .setStartPosition(formatPosition(START))
        .setPosition(
            formatPosition(START.withNext(FeedPosition.createBoundAbove(resolvedTimestamp))))
        .setResolvedTimestamp(resolvedTimestamp)
        .addAllTransactions(List.of(transactions));
  }

  private static FeedTransaction createTransaction(int timestamp, Key... keys) {
    var transaction =
        FeedTransaction.newBuilder().setId(createId(timestamp)).setCommitTimestamp(timestamp);
    for (Key key : keys) {
      transaction.addChangesBuilder().setOperation(Operation.ADD).setKey(key).setDelta(1);
    }
    return transaction
        .setPosition(formatPosition(START.withNext(FeedPosition.createBoundAfter(transaction))))
        .build();
  }

  private static String formatPosition(FeedPosition position) {
    return position.formatPosition("cluster", "feed");
  }
}
