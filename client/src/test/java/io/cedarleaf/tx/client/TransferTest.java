package io.cedarleaf.tx.client;

import static io.cedarleaf.tx.client.FakeCluster.COMMITTED;
import static io.cedarleaf.tx.client.FakeCluster.ID;
import static io.cedarleaf.tx.client.FakeCluster.NOTE;
import static io.cedarleaf.tx.client.FakeCluster.STEPS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.client.FakeCluster.Send;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large messages on a slow link. The value of NOTE is large, and all others are small. */
class TransferTest {
  private static final Response READ_RESULT =
      Response.newBuilder().setReadResult(ReadResult.getDefaultInstance()).build();

  private final FakeCluster cluster = new FakeCluster();

  TransferTest() {
    cluster.handler = this::answerRequest;
  }

  @Test
  void repeatsAWithheldReadOnTheTransferConnection() {
    cluster.getResult(cluster.createConnectedClient().read(List.of(NOTE)));
    assertThat(cluster.sends).extracting(Send::endpoint).containsExactly("n:0", "n:0");
    assertThat(cluster.sends).extracting(Send::isTransfer).containsExactly(false, true);
  }

  @Test
  void servesEachSmallCallWithOneSendDuringALongDownload() {
    var client = cluster.createConnectedClient();
    var calls = new ArrayList<CompletableFuture<?>>(List.of(client.commit(ID, STEPS)));
    startDownload(client, "n:0");
    for (int round = 0; round < 50; round++) {
      advanceTransfer("n:0", 100);
      for (int index = 0; index < 200; index++) {
        calls.add(client.commit(ID, STEPS));
      }
      calls.add(commitBytes(client, 4 << 10));
      calls.add(client.read(List.of(Steps.key("note/2", "a"))));
    }
    advanceTransfer("n:0", 100);
    assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
    assertThat(cluster.sends).hasSize(calls.size() + 2);
  }

  @Test
  void servesALargeCommitDuringALongDownload() {
    var client = cluster.createConnectedClient();
    startDownload(client, "n:0");
    advanceTransfer("n:0", 200);
    var earlyCommit = commitBytes(client, 1 << 20);
    advanceTransfer("n:0", 1_000);
    var lateCommit = commitBytes(client, 1 << 20);
    advanceTransfer("n:0", 1_000);
    assertThat(earlyCommit).isCompleted();
    assertThat(lateCommit).isCompleted();
  }

  /** Concurrent downloads would share one slow link, and could all exceed their timeouts. */
  @Test
  void keepsLargeReadsOnOneConnection() {
    var client = cluster.createConnectedClient();
    for (int index = 0; index < 3; index++) {
      startDownload(client, "n:0");
      advanceTransfer("n:0", 3_000);
    }
    assertThat(cluster.sends)
        .filteredOn(Send::isTransfer)
        .extracting(Send::endpoint)
        .containsExactly("n:0", "n:0", "n:0");
  }

  @Test
  void servesACommitDuringALongDownloadFromTheOnlyReachableNode() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1", "n:2"));
    var client = cluster.createClient();
    startDownload(client, "seed:1");
    advanceTransfer("seed:1", 11_000);
    var commit = client.commit(ID, STEPS);
    advanceTransfer("seed:1", 100);
    assertThat(commit).isCompleted();
  }

  @Test
  @DetectsMutation(
      name = "client-large-request",
      rule = "A large request does not share a connection with small ones.")
  void waitsForALargeRequestWhileItsUploadAdvances() {
    var commit = startBlockedUpload(1 << 20);
    for (int count = 0; count < 4; count++) {
      cluster.advanceMillis(2_000);
      cluster.uploads.listener.onProgress("n:0");
    }
    assertThat(cluster.sends).hasSize(1);
    assertThat(commit).isNotDone();
    assertThat(cluster.disconnectCount + cluster.uploads.disconnectCount).isZero();

    cluster.silentEndpoints.add("n:0");
    cluster.advanceMillis(1_000);
    assertThat(commit).isCompleted();
  }

  @Test
  void waitsForAnUploadThatDelaysAllProbes() {
    var commit = startBlockedUpload(60_000);
    cluster.silentEndpoints.add("n:0");
    for (int count = 0; count < 80; count++) {
      cluster.advanceMillis(100);
      cluster.uploads.listener.onProgress("n:0");
    }
    assertThat(commit).isNotDone();
    assertThat(cluster.sends).hasSize(1);
  }

  @Test
  @DetectsMutation(
      name = "client-upload-stall",
      rule = "A transfer connection that stays silent is replaced, although its node answers.")
  void resendsALargeRequestWhoseUploadDoesNotAdvance() {
    var commit = startBlockedUpload(1 << 20);
    cluster.advanceMillis(3_100);
    assertThat(commit).isCompleted();
  }

  @Test
  void waitsForTheFirstProgressReportOfAResentUpload() {
    var commit = startBlockedUpload(40_000);
    cluster.uploads.blockedEndpoints.addAll(List.of("n:1", "n:2"));
    cluster.advanceMillis(3_100);
    assertThat(cluster.sends).hasSize(2);

    cluster.advanceMillis(2_000);
    assertThat(cluster.sends).hasSize(2);
    cluster.respond(cluster.sends.get(1), COMMITTED);
    assertThat(commit).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 1 << 20})
  void leavesASilentNodeWithinOneSecond(int sizeBytes) {
    var commit = commitBytes(cluster.createConnectedClient(), sizeBytes);
    cluster.silentEndpoints.add("n:0");
    cluster.advanceMillis(1_000);
    assertThat(commit).isCompleted();
  }

  @Test
  void reconnectsIfAllConnectionsAreDropped() {
    var commit = commitBytes(cluster.createConnectedClient(), 20_000);
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1", "n:2", "seed:1"));
    cluster.advanceMillis(5_600);
    assertThat(commit).isNotDone();
    assertThat(cluster.disconnectCount).isPositive();
  }

  @Test
  void backsOffWhileNoTransferConnectionOpens() {
    cluster.handler =
        request -> {
          String endpoint = Iterables.getLast(cluster.sends).endpoint();
          cluster.schedule(
              1_000_000, () -> cluster.uploads.listener.onDisconnected(endpoint, "refused"));
          return null;
        };
    var commit = commitBytes(cluster.createConnectedClient(), 1 << 20);
    cluster.assertFailure(commit, UnknownOutcomeException.class);
    assertThat(cluster.sends).hasSizeBetween(10, 60);
  }

  private Response answerRequest(Request request) {
    if (!request.hasRead()) {
      return COMMITTED;
    }
    return request.getRead().getKeys(0).equals(NOTE)
            && !Iterables.getLast(cluster.sends).isTransfer()
        ? Response.newBuilder().setResultWithheld(true).build()
        : READ_RESULT;
  }

  private static CompletableFuture<Outcome> commitBytes(CedartxClient client, int sizeBytes) {
    return client.commit(ID, List.of(Steps.append(NOTE, ByteString.copyFrom(new byte[sizeBytes]))));
  }

  private CompletableFuture<Outcome> startBlockedUpload(int sizeBytes) {
    cluster.uploads.blockedEndpoints.add("n:0");
    return commitBytes(cluster.createConnectedClient(), sizeBytes);
  }

  private void startDownload(CedartxClient client, String endpoint) {
    cluster.downloads.blockedEndpoints.add(endpoint);
    assertThat(client.read(List.of(NOTE))).isNotDone();
  }

  /** Delivers a part of one response every 100 ms, for durationMillis. */
  private void advanceTransfer(String endpoint, int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      cluster.advanceMillis(100);
      cluster.downloads.listener.onProgress(endpoint);
    }
  }
}
