package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.FeedClient;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One reader of one part, with a round trip of 60 ms between the nodes. A page has room for 28
 * saves, so a reader with one page in flight gets under 500 a second.
 */
class FeedPrefetchTest extends ScriptedTest {
  private static final String NAME = "feed";
  private static final int NODE_COUNT = 3;
  private static final int SHARD_COUNT = 6;
  private static final int PAGE_BYTES = 8 << 10;
  private static final int NOTE_BYTES = 150;
  private static final int SAVES_PER_SECOND = 1_000;

  private final List<CompletableFuture<Response>> commits = new ArrayList<>();
  private final Map<TransactionId, Long> sendNanosById = new HashMap<>();
  private final List<FeedPage> pages = new ArrayList<>();
  private final List<TransactionId> receivedIds = new ArrayList<>();
  private long maxLagNanos;
  private boolean isStopped;
  private Duration handlerDuration = Duration.ZERO;

  @BeforeEach
  void createFeed() {
    startCluster(NODE_COUNT, SHARD_COUNT);
    cluster.waitFor(client.getFeeds().create(CreateFeedRequest.newBuilder().setName(NAME).build()));
    for (int sourceId = 0; sourceId < NODE_COUNT; sourceId++) {
      for (int targetId = 0; targetId < NODE_COUNT; targetId++) {
        cluster.getNetwork().setExtraDelay(sourceId, targetId, Duration.ofMillis(30));
      }
    }
  }

  @Test
  void readerKeepsUpWithSeveralPagesPerRoundTrip() {
    startReader();
    sendSaves(2 * SAVES_PER_SECOND);
    maxLagNanos = 0;
    int firstPageCount = pages.size();

    sendSaves(6 * SAVES_PER_SECOND);

    assertThat(pages.subList(firstPageCount, pages.size())).anyMatch(FeedPage::getCaughtUp);
    finishReader();
    assertThat(Duration.ofNanos(maxLagNanos)).isLessThan(SECOND);
  }

  @Test
  @DetectsMutation(name = "feed-parallel-reads", rule = "A reader has several pages in flight.")
  void readerCatchesUpAtThreeTimesTheWriteRate() {
    sendSaves(9 * SAVES_PER_SECOND);
    cluster.runFor(SECOND);

    startReader();
    cluster.runFor(SECOND.multipliedBy(3));

    assertThat(receivedIds.size()).isEqualTo(commits.size());
    finishReader();
  }

  @Test
  @DetectsMutation(name = "feed-slow-handler", rule = "A slow handler gets plain reads.")
  void slowHandlerGetsFullPages() {
    handlerDuration = SECOND;
    sendSaves(SAVES_PER_SECOND);
    cluster.runFor(SECOND);

    startReader();
    cluster.runUntil(() -> pages.size() >= 20, SECOND.multipliedBy(60));

    // An interval has 14 saves.
    assertThat(receivedIds.size()).isGreaterThan(20 * 19);
    handlerDuration = Duration.ZERO;
    finishReader();
  }

  @Test
  void readerReturnsABurstThatExceedsItsInterval() {
    sendSaves(200);
    for (int count = 0; count < 100; count++) {
      sendSave(NOTE_BYTES);
    }
    sendSaves(200);
    cluster.runFor(SECOND);

    startReader();

    finishReader();
  }

  /** A node that has not yet learned of cluster version 2 suggests no span. */
  @Test
  @DetectsMutation(
      name = "feed-prefetch-contiguous",
      rule = "A reader returns only the page that starts where the last one ended.")
  void readerSkipsNothingIfShortPagesSuggestNoSpan() {
    for (int round = 0; round < 5; round++) {
      sendSaves(200);
      for (int count = 0; count < 100; count++) {
        sendSave(NOTE_BYTES);
      }
    }
    cluster.runFor(SECOND);

    startReader(
        options ->
            options.withInterceptor(
                (request, next) ->
                    options
                        .interceptor()
                        .intercept(request, next)
                        .thenApply(response -> removeSpanOfShortPage(request, response))));

    finishReader();
  }

  private static Response removeSpanOfShortPage(Request request, Response response) {
    Response.Builder builder = response.toBuilder();
    if (response.hasFeedPage()
        && response.getFeedPage().getResolvedTimestamp()
            < request.getReadFeed().getMaxTimestamp()) {
      builder.getFeedPageBuilder().clearSuggestedSpan();
    }
    return builder.build();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void readerReturnsEachCommitOnceAfterBurstsAndFailovers(int seed) {
    var random = new SplittableRandom(seed);
    for (int round = 0; round < 24; round++) {
      if (round == 8) {
        startReader();
      }
      sendSaves(random.nextInt(200));
      for (int count = random.nextInt(100); count > 0; count--) {
        sendSave(random.nextInt(200) == 0 ? 2 * PAGE_BYTES : NOTE_BYTES);
      }
      if (round % 6 == 3) {
        SimulatedNode node = cluster.getNode(random.nextInt(NODE_COUNT));
        node.kill();
        sendSaves(100);
        node.start();
        cluster.waitUntilReady();
      }
      cluster.runFor(Duration.ofMillis(random.nextInt(3) == 0 ? random.nextInt(3_000) : 0));
    }

    finishReader();
  }

  private void sendSaves(int count) {
    for (int index = 0; index < count; index++) {
      sendSave(NOTE_BYTES);
      cluster.runFor(SECOND.dividedBy(SAVES_PER_SECOND));
    }
  }

  private void sendSave(int noteBytes) {
    int index = commits.size();
    var save =
        createCommit(
            index % SHARD_COUNT,
            Steps.put(
                getKey(index % SHARD_COUNT, "note" + index),
                ByteString.copyFrom(new byte[noteBytes]),
                Versions.ANY),
            Steps.add(getKey((index + 1) % SHARD_COUNT, "counter" + index), 1));
    sendNanosById.put(save.getCommit().getId(), getNowNanos());
    commits.add(client.execute(save));
  }

  private void startReader() {
    startReader(UnaryOperator.identity());
  }

  private void startReader(UnaryOperator<ClientOptions> customizer) {
    var request = ReadFeedRequest.newBuilder().setName(NAME).setSizeBytes(PAGE_BYTES);
    readPages(
        cluster
            .createClient(customizer)
            .getFeeds()
            .openReader(request.build(), /* acknowledges= */ true));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed read is repeated.
  private void readPages(FeedClient.FeedReader reader) {
    reader
        .readPage()
        .whenComplete(
            (page, _) -> {
              if (page != null) {
                recordPage(page);
              }
              if (isStopped) {
                return;
              }
              if (handlerDuration.isZero()) {
                readPages(reader);
              } else {
                client.getScheduler().schedule(handlerDuration.toNanos(), () -> readPages(reader));
              }
            });
  }

  private void recordPage(FeedPage page) {
    pages.add(page);
    for (FeedTransaction transaction : page.getTransactionsList()) {
      receivedIds.add(transaction.getId());
      maxLagNanos = Math.max(maxLagNanos, getNowNanos() - sendNanosById.get(transaction.getId()));
    }
  }

  /** The history's check covers the content and order of each page. */
  private void finishReader() {
    long commitCount =
        commits.stream()
            .map(cluster::waitFor)
            .filter(response -> response.getOutcome().getStatus() == TransactionStatus.COMMITTED)
            .count();
    cluster.runUntil(() -> receivedIds.size() >= commitCount, SECOND.multipliedBy(15));
    cluster.runFor(SECOND.multipliedBy(3));
    isStopped = true;
    cluster.runFor(SECOND);

    assertThat(commitCount).isGreaterThan(commits.size() * 9L / 10);
    assertThat((long) receivedIds.size()).isEqualTo(commitCount);
    assertThat(receivedIds.stream().distinct().count()).isEqualTo(commitCount);
    assertThat(pages.getLast().getCaughtUp()).isTrue();
    for (int index = 1; index < pages.size(); index++) {
      assertThat(pages.get(index).getStartPosition()).isEqualTo(pages.get(index - 1).getPosition());
    }
  }
}
