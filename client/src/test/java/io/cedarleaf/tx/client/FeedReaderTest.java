package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The page sizes of a reader with an endless backlog, on links of several rates. */
class FeedReaderTest {
  private static final long DURATION_SECONDS = 300;

  private final FakeCluster cluster = new FakeCluster();
  private final CedartxClient client = cluster.createConnectedClient();
  private long linkBytesPerSecond;

  FeedReaderTest() {
    cluster.handler = this::schedulePage;
  }

  @ParameterizedTest
  @CsvSource({"250000, 0", "20000, 0", "250000, 4194304"})
  @DetectsMutation(
      name = "feed-page-shrinks",
      rule = "A feed's reader asks for a smaller page after a timeout.")
  void readerUsesMostOfASlowLink(long bytesPerSecond, int requestedBytes) {
    linkBytesPerSecond = bytesPerSecond;
    FeedClient.FeedReader reader = openReader(requestedBytes);
    long receivedBytes = 0;

    while (cluster.getEpochMillis() < 1_000 * DURATION_SECONDS) {
      receivedBytes += readPageBytes(reader);
    }

    assertThat(receivedBytes).isGreaterThan(bytesPerSecond * DURATION_SECONDS * 3 / 4);
  }

  @Test
  void pagesReachTheLargestSizeAfterAnOutage() {
    FeedClient.FeedReader reader = openReader(0);
    linkBytesPerSecond = 1;
    for (int count = 0; count < 5; count++) {
      assertThat(readPageBytes(reader)).isZero();
    }

    linkBytesPerSecond = 100_000_000;
    for (int count = 0; count < 8; count++) {
      readPageBytes(reader);
    }

    assertThat(readPageBytes(reader)).isGreaterThanOrEqualTo(Limits.MAX_FEED_PAGE_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"60, true", "20, false"})
  @DetectsMutation(
      name = "feed-slow-download",
      rule = "A feed's page may outlast the timeout while its bytes arrive.")
  void pageOutlastsTheTimeoutOnlyWhileItArrives(int progressSeconds, boolean isDelivered) {
    cluster.handler = request -> null;
    CompletableFuture<FeedPage> page = openReader(0).readPage();
    cluster.advanceMillis(100);
    FakeCluster.Send send = cluster.sends.get(0);

    for (int count = 0; count < 600; count++) {
      if (count < 10 * progressSeconds) {
        cluster.downloads.listener.onProgress(send.endpoint());
      }
      cluster.advanceMillis(100);
    }
    cluster.respond(
        send, Response.newBuilder().setFeedPage(FeedPage.newBuilder().setPosition("next")).build());
    cluster.advanceMillis(100);

    assertThat(page.isCompletedExceptionally()).isEqualTo(!isDelivered);
    assertThat(page).isDone();
  }

  @Test
  void readsOnWhileAnAcknowledgmentHasNoReply() {
    var page = FeedPage.newBuilder().setPosition("next").setCaughtUp(true);
    cluster.handler =
        request -> request.hasReadFeed() ? Response.newBuilder().setFeedPage(page).build() : null;
    var request = ReadFeedRequest.newBuilder().setName("feed").setPosition("stored");
    FeedClient.FeedReader reader =
        client.getFeeds().openReader(request.build(), /* acknowledges= */ true);

    for (int count = 0; count < 20; count++) {
      CompletableFuture<FeedPage> result = reader.readPage();
      cluster.advanceMillis(1_500);
      assertThat(result).isDone();
    }

    assertThat(cluster.sends).anyMatch(send -> send.request().hasAcknowledgeFeed());
  }

  private FeedClient.FeedReader openReader(int requestedBytes) {
    var request = ReadFeedRequest.newBuilder().setName("feed").setSizeBytes(requestedBytes);
    return client.getFeeds().openReader(request.build(), /* acknowledges= */ false);
  }

  /** Returns 0 after a failure. */
  private int readPageBytes(FeedClient.FeedReader reader) {
    CompletableFuture<FeedPage> page = reader.readPage();
    for (int count = 0; count < 1_000 && !page.isDone(); count++) {
      cluster.advanceMillis(50);
    }
    assertThat(page).isDone();
    return page.isCompletedExceptionally() ? 0 : page.join().getSerializedSize();
  }

  private Response schedulePage(Request request) {
    int requestedBytes = request.getReadFeed().getSizeBytes();
    int sizeBytes = requestedBytes == 0 ? Limits.DEFAULT_FEED_PAGE_BYTES : requestedBytes;
    FeedPage.Builder page = FeedPage.newBuilder();
    page.addTransactionsBuilder()
        .addChanges(Change.newBuilder().setValue(ByteString.copyFrom(new byte[sizeBytes])));
    FakeCluster.Send send = cluster.sends.get(cluster.sends.size() - 1);
    cluster.schedule(
        1_000_000_000L * sizeBytes / linkBytesPerSecond,
        () -> cluster.respond(send, Response.newBuilder().setFeedPage(page).build()));
    return null;
  }
}
