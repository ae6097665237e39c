package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How long a client waits when a node answers its probes but not its requests. */
class ClientFailoverTest extends ScriptedTest {
  @Test
  void movesEveryCallFromIsolatedLeaderSoonAfterElection() {
    startCluster(3, 3);
    commitAdd(0);
    cluster.getNetwork().partition(List.of(0), List.of(1, 2));
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int count = 0; count < 300; count++) {
      responses.add(client.execute(createAdd(0)));
      cluster.runFor(Duration.ofMillis(1));
    }
    cluster.runFor(Duration.ofMillis(1_200));

    assertThat(responses).allMatch(CompletableFuture::isDone);
    responses.forEach(response -> assertCommitted(response.join()));
    cluster.getNetwork().unblockAllLinks();
  }

  @Test
  void dividesTheShardsOfAKilledNodeWithoutAnElectionTimeout() {
    startCluster(3, 6);
    commitAdd(0);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode(0).kill();
    cluster.getNode(1).reportNodeDown(0);
    cluster.getNode(2).reportNodeDown(0);
    CompletableFuture<Response> response = cluster.sendRequest(2, createAdd(0));
    cluster.runFor(Duration.ofMillis(150));

    assertThat(response).isDone();
    assertCommitted(response.join());
    assertThat(Stream.of(0, 3).map(shard -> cluster.findLeader(shard).orElseThrow()))
        .containsExactly(1, 2);
    cluster.getNode(0).start();
  }

  /** After a failover, clients resend a hot shard's backlog to a node that leads other shards. */
  @Test
  void admitsOtherShardsAheadOfBacklogOfOneShard() {
    startCluster(3, 3);
    List<CompletableFuture<Response>> backlog =
        Stream.generate(() -> cluster.sendRequest(1, createRead(0))).limit(3_000).toList();

    assertCommitted(cluster.waitFor(cluster.sendRequest(1, createAdd(1))));
    assertThat(backlog.stream().filter(CompletableFuture::isDone).count()).isLessThan(1_500);
  }
}
