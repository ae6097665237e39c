package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client at maxOutstandingRequests, whose commits wait while its reads are answered at once. */
class CallEvictionTest {
  private static final Request COMMIT =
      Request.newBuilder()
          .setCommit(
              CommitRequest.newBuilder().setId(FakeCluster.ID).addAllSteps(FakeCluster.STEPS))
          .build();
  private static final Request READ =
      Request.newBuilder().setRead(ReadRequest.newBuilder().addKeys(FakeCluster.NOTE)).build();
  private static final Response READ_RESULT =
      Response.newBuilder().setReadResult(ReadResult.getDefaultInstance()).build();

  private final FakeCluster cluster = new FakeCluster();
  private final CedartxClient client =
      cluster.createClient(
          ClientOptions.create(List.of("seed:1")).withMaxOutstanding(100, 1 << 20));
  private final List<CompletableFuture<Response>> commits = new ArrayList<>();
  private final List<CompletableFuture<Response>> reads = new ArrayList<>();

  @Test
  @DetectsMutation(
      name = "client-eviction",
      rule = "Calls that wait for an outage leave room for other requests.")
  void waitingCommitsLeaveRoomForReads() {
    cluster.handler = request -> request.hasRead() ? READ_RESULT : null;

    sendRequests();

    assertThat(reads.stream().filter(read -> read.join().hasRefusal())).hasSizeLessThan(3);
    assertThat(commits.get(0).join().hasOutcome()).isTrue();
    assertThat(commits.get(0).join().getOutcome().getStatus()).isEqualTo(TransactionStatus.UNKNOWN);
  }

  @Test
  @DetectsMutation(
      name = "client-moving-backlog",
      rule = "A client evicts no call from a backlog that moves.")
  void slowCommitsAreNotEvicted() {
    cluster.handler =
        request -> {
          FakeCluster.Send send = cluster.sends.get(cluster.sends.size() - 1);
          // The latency grows from 1 s to 3 s, as in an overload.
          long delayNanos = 1_000_000_000L + 10_000_000L * Math.min(commits.size(), 200);
          cluster.schedule(
              request.hasRead() ? 0 : delayNanos,
              () -> cluster.respond(send, request.hasRead() ? READ_RESULT : FakeCluster.COMMITTED));
          return null;
        };

    sendRequests();

    assertThat(commits).anyMatch(commit -> commit.join().hasRefusal());
    assertThat(commits)
        .allMatch(
            commit ->
                commit.join().hasRefusal()
                    || commit.join().getOutcome().equals(FakeCluster.COMMITTED.getOutcome()));
  }

  /** Sends 50 commits and 50 reads a second, and waits for all responses. */
  private void sendRequests() {
    for (int count = 0; count < 500; count++) {
      commits.add(client.execute(COMMIT));
      reads.add(client.execute(READ));
      cluster.advanceMillis(20);
    }
    cluster.advanceMillis(20_000);
  }
}
