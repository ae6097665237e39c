package io.cedarleaf.tx.client;

import static io.cedarleaf.tx.client.FakeCluster.COMMITTED;
import static io.cedarleaf.tx.client.FakeCluster.ID;
import static io.cedarleaf.tx.client.FakeCluster.STEPS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.LeaderHint;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.FakeCluster.Send;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DispatcherTest {
  private static final Response OVERLOADED =
      Responses.createRefusal(RefusalCode.OVERLOADED, "full");

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void limitsRetriesOfRefusedBacklog() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> OVERLOADED;
    var commits = new ArrayList<CompletableFuture<?>>();
    for (int index = 0; index < 1_000; index++) {
      commits.add(client.commit(ID, STEPS));
    }
    cluster.advanceMillis(1_000);
    assertThat(commits).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(cluster.sends).hasSize(1_100);
  }

  @Test
  void retriesALateRefusalAfterItsBackoff() {
    var commit = cluster.createConnectedClient().commit(ID, STEPS);
    cluster.advanceMillis(100);
    cluster.handler = request -> COMMITTED;
    cluster.respond(cluster.sends.get(0), Responses.createRefusal(RefusalCode.UNAVAILABLE, ""));
    cluster.advanceMillis(75);
    assertThat(commit).isCompleted();
  }

  @Test
  void resendsAndExpiresEachCallWithinOneTickOfItsOwnTimeouts() {
    var client = cluster.createConnectedClient();
    Request.Builder request = Request.newBuilder().setGetStatus(ID);
    var longCall = client.execute(request.setTimeoutMillis(3_600).build());
    var shortCall = client.execute(request.setTimeoutMillis(110).build());
    cluster.advanceMillis(109);
    assertThat(shortCall).isNotDone();
    cluster.advanceMillis(26);
    assertThat(shortCall).isDone();

    cluster.advanceMillis(1_199 - 135);
    assertThat(cluster.sends).hasSize(2);
    cluster.advanceMillis(27);
    assertThat(cluster.sends).hasSize(3);
    assertThat(longCall).isNotDone();
  }

  @Test
  void reportsAnExpiredCallButNoProbeAsCompletedToTheTransport() {
    var commit = cluster.createConnectedClient().commit(ID, STEPS);
    cluster.advanceMillis(5_000);
    assertThat(cluster.listener.isCallCompleted(1)).isFalse();
    cluster.assertFailure(commit, UnknownOutcomeException.class);
    assertThat(cluster.listener.isCallCompleted(1)).isTrue();
    assertThat(cluster.listener.isCallCompleted(0)).isFalse();
  }

  @Test
  void routesToPreferredLeaderAndThenFollowsHint() {
    var client = cluster.createConnectedClient();
    cluster.handler =
        request ->
            COMMITTED.toBuilder().setLeaderHint(LeaderHint.newBuilder().setNodeId(2)).build();
    cluster.getResult(client.commit(ID, STEPS));
    cluster.getResult(client.commit(ID, STEPS));
    assertThat(cluster.sends).extracting(Send::endpoint).containsExactly("n:0", "n:2");
    assertThat(cluster.sends.get(0).request().getTimeoutMillis()).isEqualTo(9_750);
  }

  @Test
  void spacesBatchesByTheDelayThatTheNodeRequests() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> COMMITTED.toBuilder().setBatchDelayMicros(10_000).build();
    assertThat(client.commit(ID, STEPS)).isNotDone();
    cluster.advanceMillis(4);
    var commit = client.commit(ID, STEPS);
    cluster.advanceMillis(4);
    assertThat(cluster.sends).hasSize(1);

    cluster.advanceMillis(8);
    assertThat(commit).isCompleted();
  }

  @Test
  void putsHomeOnHotCounterForFiveSeconds() {
    var client = cluster.createConnectedClient();
    int hotSlot = Sharding.getSlot("hot");
    var steps = List.of(Steps.add(Steps.key("first", ""), 1), Steps.add(Steps.key("hot", ""), 1));
    cluster.handler = request -> COMMITTED.toBuilder().setHotSlot(hotSlot).build();
    assertThat(client.commit(ID, steps)).isNotDone();
    cluster.advanceMillis(100);

    assertThat(Sharding.getSlot(client.generateId(steps))).isEqualTo(hotSlot);
    cluster.advanceMillis(5_000);
    assertThat(Sharding.getSlot(client.generateId(steps))).isEqualTo(Sharding.getSlot("first"));
  }

  @Test
  void avoidsPausedNodeWithinOneSecondUntilItAnswers() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> COMMITTED;
    cluster.silentEndpoints.add("n:0");
    var commit = client.commit(ID, STEPS);
    cluster.advanceMillis(1_000);
    assertThat(commit).isCompleted();
    assertThat(cluster.sends.get(1).request().getCommit().getId()).isEqualTo(ID);
    cluster.advanceMillis(1_000);
    cluster.silentEndpoints.clear();
    cluster.getResult(client.commit(ID, STEPS));
    cluster.getResult(client.commit(ID, STEPS));
    assertThat(cluster.sends)
        .extracting(Send::endpoint)
        .containsExactly("n:0", "n:1", "n:1", "n:0");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 170})
  @DetectsMutation(
      name = "client-short-timeout",
      rule = "A node's silence is measured across calls.")
  void avoidsASilentNodeWithATimeoutBelowTheProbeInterval(int timeoutMillis) {
    var client =
        cluster.createClient(
            ClientOptions.create(List.of("n:0", "n:1", "n:2"))
                .withTimeout(Duration.ofMillis(timeoutMillis)));
    cluster.handler = request -> COMMITTED;
    assertThat(sendCommits(client)).endsWith("n:0");
    cluster.silentEndpoints.add("n:0");
    sendCommits(client);
    assertThat(sendCommits(client)).hasSize(100).doesNotContain("n:0");
  }

  @Test
  void staysWithNewLeaderAfterPreviousOneRestarts() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> COMMITTED;
    cluster.getResult(client.commit(ID, STEPS));
    cluster.listener.onDisconnected("n:0", "connection reset");
    cluster.getResult(client.commit(ID, STEPS));
    cluster.listener.onResponses("n:0", List.of(cluster.mapResponse));
    cluster.getResult(client.commit(ID, STEPS));
    assertThat(cluster.sends).extracting(Send::endpoint).containsExactly("n:0", "n:1", "n:1");
  }

  @Test
  void movesCallsFromAnIsolatedNode() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> cluster.sends.size() > 1_000 ? COMMITTED : null;
    var commits = startCommits(client, 1_000);
    cluster.advanceMillis(300);
    cluster.isolatedEndpoints.add("n:0");
    cluster.advanceMillis(300);
    assertThat(cluster.sends).hasSize(1_000);
    cluster.advanceMillis(200);
    assertThat(commits).allMatch(CompletableFuture::isDone);
    assertThat(cluster.sends).hasSize(2_000);
  }

  @Test
  void resendsNothingWhileTheOracleFailsOver() {
    startCommits(cluster.createConnectedClient(), 1_000);
    for (String endpoint : List.of("n:0", "n:1", "n:2", "seed:1")) {
      cluster.isolatedEndpoints.add(endpoint);
      cluster.advanceMillis(50);
    }
    cluster.advanceMillis(1_000);
    for (String endpoint : List.of("seed:1", "n:2", "n:1", "n:0")) {
      cluster.isolatedEndpoints.remove(endpoint);
      cluster.advanceMillis(50);
    }
    cluster.advanceMillis(1_000);
    assertThat(cluster.sends).hasSize(1_000);
  }

  @Test
  void movesStalledCallsOnceAnotherNodeLeads() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> cluster.sends.size() > 1_000 ? COMMITTED : null;
    var commits = startCommits(client, 1_000);
    cluster.advanceMillis(300);
    var leader = LeaderHint.newBuilder().setNodeId(2).setTerm(2);
    cluster.mapResponse = cluster.mapResponse.toBuilder().addLeaders(leader).build();
    cluster.advanceMillis(700);
    assertThat(commits).allMatch(CompletableFuture::isDone);
    assertThat(cluster.sends).filteredOn(send -> send.endpoint().equals("n:2")).hasSize(1_000);
  }

  @Test
  void leavesCallsAtAFormerLeaderThatForwardsThem() {
    startCommits(cluster.createConnectedClient(), 1_000);
    var forwarded = COMMITTED.toBuilder().setLeaderHint(LeaderHint.newBuilder().setNodeId(2));
    for (int index = 0; index < 10; index++) {
      cluster.advanceMillis(300);
      cluster.respond(cluster.sends.get(index), forwarded.build());
    }
    assertThat(cluster.sends).hasSize(1_000);
  }

  private static List<CompletableFuture<Outcome>> startCommits(CedartxClient client, int count) {
    return Stream.generate(() -> client.commit(ID, STEPS)).limit(count).toList();
  }

  @Test
  void keepsPresumedLeaderWhenMapChanges() {
    var client = cluster.createConnectedClient();
    cluster.handler =
        request ->
            COMMITTED.toBuilder().setLeaderHint(LeaderHint.newBuilder().setNodeId(2)).build();
    cluster.getResult(client.commit(ID, STEPS));
    Response.Builder newMap = FakeCluster.createMapResponse().toBuilder();
    newMap.getClusterMapBuilder().setVersion(2);
    cluster.listener.onResponses("n:1", List.of(newMap.build()));
    cluster.getResult(client.commit(ID, STEPS));
    assertThat(cluster.sends).extracting(Send::endpoint).containsExactly("n:0", "n:2");
  }

  @Test
  void learnsOfNewMemberWhileAllCallsSucceed() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> COMMITTED;
    Response.Builder newMap = FakeCluster.createMapResponse().toBuilder();
    newMap
        .getClusterMapBuilder()
        .setVersion(2)
        .addNodesBuilder()
        .setNodeId(3)
        .setClientAddress("n:3");
    cluster.mapResponse = newMap.build();
    cluster.advanceMillis(1_000);
    cluster.getResult(client.commit(ID, STEPS));

    cluster.silentEndpoints.addAll(List.of("seed:1", "n:0", "n:1", "n:2"));
    cluster.getResult(client.commit(ID, STEPS));
    assertThat(cluster.sends).extracting(Send::endpoint).endsWith("n:3");
  }

  @Test
  void learnsOfNewMemberWhileIdle() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> COMMITTED;
    cluster.getResult(client.commit(ID, STEPS));
    cluster.mapResponse = createGridMapResponse(4);
    cluster.advanceMillis(20_000);

    cluster.silentEndpoints.addAll(List.of("seed:1", "n:0", "n:1", "n:2"));
    var commit = client.commit(ID, STEPS);
    cluster.advanceMillis(10_000);
    assertThat(commit).isCompleted();
  }

  @Test
  void waitsForAResponseWhileItsPartsArrive() {
    var commit = cluster.createConnectedClient().commit(ID, STEPS);
    cluster.silentEndpoints.add("n:0");
    for (int count = 0; count < 80; count++) {
      cluster.advanceMillis(100);
      cluster.listener.onProgress("n:0");
    }
    assertThat(cluster.sends).hasSize(1);

    cluster.handler = request -> COMMITTED;
    cluster.advanceMillis(1_000);
    assertThat(commit).isCompleted();
  }

  @Test
  @DetectsMutation(
      name = "client-staging-doubt",
      rule = "A refusal after an unanswered staging request does not claim that nothing is staged.")
  void reportsARefusalAfterAnUnansweredStagingAsUnavailable() {
    Response diskFull = Responses.createRefusal(RefusalCode.DISK_FULL, "no space");
    cluster.handler = request -> diskFull;
    CedartxClient client = cluster.createConnectedClient();
    cluster.assertFailure(client.stage(ID, 0, STEPS.get(0)), DiskFullException.class);

    cluster.silentEndpoints.add("n:0");
    cluster.assertFailure(client.stage(ID, 0, STEPS.get(0)), UnavailableException.class);
  }

  @Test
  @DetectsMutation(
      name = "client-staging-unavailable",
      rule = "A staging that a node has answered with UNAVAILABLE stays in doubt.")
  void reportsARefusalAfterAnUnavailableStagingAsUnavailable() {
    cluster.handler =
        request ->
            cluster.sends.size() == 1
                ? Responses.createRefusal(RefusalCode.UNAVAILABLE, "the step may be staged")
                : Responses.createRefusal(RefusalCode.DISK_FULL, "no space");
    cluster.assertFailure(
        cluster.createConnectedClient().stage(ID, 0, STEPS.get(0)), UnavailableException.class);
  }

  @Test
  void bypassesAnEntryNodeUntilItReachesALeaderAgain() {
    cluster.mapResponse = createGridMapResponse(16);
    var options = ClientOptions.create(List.of("seed:1")).withTimeout(Duration.ofMillis(500));
    var client = cluster.createClient(options);
    Response paced = COMMITTED.toBuilder().setBatchDelayMicros(10_000).build();
    cluster.handler = request -> paced;
    String entry = Iterables.getLast(sendCommits(client));
    assertThat(entry).isNotIn("n:0", "seed:1");

    cluster.handler =
        request -> Iterables.getLast(cluster.sends).endpoint().equals(entry) ? null : paced;
    cluster.isolatedEndpoints.add(entry);
    sendCommits(client);
    assertThat(sendCommits(client)).containsOnly("n:0");

    cluster.handler = request -> paced;
    cluster.isolatedEndpoints.clear();
    assertThat(sendCommits(client)).endsWith(entry);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bypassesAnEntryNodeThatIsLateOrOverloaded(boolean isLate) {
    cluster.mapResponse = createGridMapResponse(16);
    var client = cluster.createClient();
    Response paced = COMMITTED.toBuilder().setBatchDelayMicros(10_000).build();
    cluster.handler = request -> paced;
    String entry = Iterables.getLast(sendCommits(client));
    assertThat(entry).isNotEqualTo("n:0");

    cluster.handler = request -> null;
    var commit = client.commit(ID, STEPS);
    cluster.advanceMillis(isLate ? 600 : 20);
    cluster.handler = request -> paced;
    cluster.respond(Iterables.getLast(cluster.sends), isLate ? paced : OVERLOADED);

    assertThat(sendCommits(client)).containsOnly("n:0");
    assertThat(commit).isCompleted();
    cluster.advanceMillis(10_000);
    assertThat(sendCommits(client)).endsWith(entry);
  }

  @ParameterizedTest
  @CsvSource({"8, false", "9, true", "16, true"})
  void sendsOnlyTheReadsOfAHotSlotThroughAnotherNode(int nodeCount, boolean expectsEntry) {
    cluster.mapResponse = createGridMapResponse(nodeCount);
    var client = cluster.createClient();
    cluster.handler = request -> COMMITTED;
    Request read =
        Request.newBuilder().setRead(ReadRequest.newBuilder().addKeys(FakeCluster.NOTE)).build();
    assertThat(sendRequests(client, read)).isEqualTo("n:0");

    int slot = Sharding.getSlot(FakeCluster.NOTE.getPartition());
    var hinted =
        COMMITTED.toBuilder().setHotSlot(slot).setLeaderHint(LeaderHint.newBuilder().setNodeId(0));
    cluster.handler = request -> hinted.build();
    assertThat(sendRequests(client, read).equals("n:0")).isNotEqualTo(expectsEntry);
    var scan = ScanRequest.newBuilder().setPartition(FakeCluster.NOTE.getPartition());
    assertThat(sendRequests(client, Request.newBuilder().setScan(scan).build())).isEqualTo("n:0");
  }

  /** Sends request ten times, and returns the endpoint of the last send. */
  private String sendRequests(CedartxClient client, Request request) {
    for (int count = 0; count < 10; count++) {
      var response = client.execute(request);
      cluster.advanceMillis(100);
      assertThat(response).isCompleted();
    }
    return Iterables.getLast(cluster.sends).endpoint();
  }

  @Test
  void bypassesAConfiguredEndpointThatServesNothing() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1", "n:2"));
    var client = cluster.createClient(ClientOptions.create(List.of("nat:0", "nat:1", "nat:2")));
    cluster.handler =
        request -> Iterables.getLast(cluster.sends).endpoint().equals("nat:0") ? null : COMMITTED;
    cluster.schedule(300_000_000, () -> cluster.isolatedEndpoints.add("nat:0"));
    List<String> endpoints = sendCommits(client);
    assertThat(endpoints)
        .contains("nat:0")
        .filteredOn(endpoint -> !endpoint.equals("nat:0"))
        .hasSize(100);
    assertThat(sendCommits(client)).containsOnly("nat:1", "nat:2");
  }

  @Test
  @DetectsMutation(
      name = "client-degraded-proxy",
      rule = "The connection to a load balancer whose node stays isolated is replaced.")
  void reconnectsToALoadBalancerWhoseNodeServesNothing() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1", "n:2"));
    cluster.handler =
        request -> cluster.disconnectedEndpoints.contains("seed:1") ? COMMITTED : null;
    var client = cluster.createClient();
    cluster.isolatedEndpoints.add("seed:1");
    var commit = client.commit(ID, STEPS);
    cluster.advanceMillis(5_000);
    assertThat(commit).isNotDone();
    for (int index = 0; index < 10; index++) {
      sendCommits(client);
    }
    assertThat(commit).isCompleted();
    assertThat(cluster.disconnectedEndpoints).containsOnlyOnce("seed:1");
  }

  @Test
  void reconnectsToALoadBalancerWhoseNodeOnlyAbortsCommits() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1", "n:2"));
    // The node reaches the home of abortedId, which aborts for lack of its participants.
    var abortedId = TransactionIds.createId(1, 3);
    var aborted =
        FakeCluster.createResponse(Outcome.newBuilder().setStatus(TransactionStatus.ABORTED));
    cluster.handler =
        request -> {
          if (cluster.disconnectedEndpoints.contains("seed:1")) {
            return COMMITTED;
          }
          return request.getCommit().getId().equals(abortedId) ? aborted : null;
        };
    var client = cluster.createClient();
    cluster.isolatedEndpoints.add("seed:1");
    var commits = new ArrayList<CompletableFuture<Outcome>>();
    for (int index = 0; index < 60; index++) {
      commits.add(client.commit(index % 2 == 0 ? abortedId : ID, STEPS));
      cluster.advanceMillis(1_000);
    }
    assertThat(commits.get(59)).isCompleted();
  }

  @Test
  void keepsTheConnectionToALoadBalancerDuringATransfer() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1", "n:2"));
    var commit = cluster.createClient().commit(ID, STEPS);
    for (int index = 0; index < 9; index++) {
      cluster.advanceMillis(1_000);
      cluster.listener.onProgress("seed:1");
    }
    assertThat(commit).isNotDone();
    assertThat(cluster.disconnectedEndpoints).doesNotContain("seed:1");
  }

  /** Commits for two seconds, and returns the endpoint of each send. */
  private List<String> sendCommits(CedartxClient client) {
    cluster.sends.clear();
    for (int count = 0; count < 100; count++) {
      assertThat(client.commit(ID, STEPS)).isNotDone();
      cluster.advanceMillis(20);
    }
    return cluster.sends.stream().map(Send::endpoint).toList();
  }

  private static Response createGridMapResponse(int nodeCount) {
    Response.Builder response = FakeCluster.createMapResponse().toBuilder();
    var map = response.getClusterMapBuilder().setVersion(2);
    for (int nodeId = map.getNodesCount(); nodeId < nodeCount; nodeId++) {
      map.addNodesBuilder().setNodeId(nodeId).setClientAddress("n:" + nodeId);
    }
    return response.build();
  }

  @Test
  void boundsResendsToSlowCluster() {
    var client = cluster.createConnectedClient();
    var commits = new ArrayList<CompletableFuture<Outcome>>();
    for (int index = 0; index < 2_000; index++) {
      commits.add(client.commit(ID, STEPS));
    }
    cluster.advanceMillis(3_000);
    assertThat(cluster.sends).hasSize(2_000);
    cluster.assertFailure(commits.get(0), UnknownOutcomeException.class);
    assertThat(cluster.sends).hasSize(2_100);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "UNAVAILABLE", "STEP_MISSING", "INVALID_ARGUMENT"})
  @DetectsMutation(
      name = "client-doubt",
      rule =
          "Once any send of a commit has gone unanswered, the client reports a later refusal as UNKNOWN.")
  void reportsRefusalAfterUnansweredSendAsUnknown(RefusalCode code) {
    var commit = cluster.createConnectedClient().commit(ID, STEPS);
    cluster.advanceMillis(10);
    cluster.handler = request -> Responses.createRefusal(code, "refused");
    cluster.listener.onDisconnected("n:0", "reset");
    cluster.assertFailure(commit, UnknownOutcomeException.class);
  }

  @Test
  void keepsDoubtAfterUnknownUntilIdReused() {
    var client = cluster.createConnectedClient();
    cluster.handler =
        request -> cluster.sends.size() == 1 ? Responses.createUnknown("") : OVERLOADED;
    cluster.assertFailure(client.commit(ID, STEPS), UnknownOutcomeException.class);
    cluster.sends.clear();
    cluster.handler =
        request ->
            cluster.sends.size() == 1
                ? Responses.createUnknown("")
                : Responses.createRefusal(RefusalCode.ID_REUSED, "");
    cluster.assertFailure(client.commit(ID, STEPS), InvalidRequestException.class);
  }

  @Test
  void ignoresDuplicateRefusalOfEarlierSend() {
    var commit = cluster.createConnectedClient().commit(ID, STEPS);
    cluster.advanceMillis(1);
    for (int count = 0; count < 4; count++) {
      cluster.respond(cluster.sends.get(0), OVERLOADED);
      cluster.advanceMillis(200);
    }
    assertThat(cluster.sends).hasSize(2);
    cluster.respond(cluster.sends.get(1), COMMITTED);
    assertThat(commit).isCompleted();
  }

  @Test
  void shedsLoadAfterOverloadAndRecovers() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> OVERLOADED;
    assertThat(countFailures(client, 20)).isEqualTo(20);
    var refused = client.commit(ID, STEPS);
    cluster.advanceMillis(200);
    assertThatThrownBy(() -> refused.getNow(null)).hasCauseInstanceOf(OverloadedException.class);
    cluster.handler = request -> COMMITTED;
    assertThat(countFailures(client, 100)).isBetween(50L, 90L);
    assertThat(countFailures(client, 100)).isZero();
  }

  @Test
  void shedsNoCallToAnotherNodeThanTheOverloadedOne() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> OVERLOADED;
    assertThat(countFailures(client, 16)).isEqualTo(16);
    cluster.sends.clear();
    LeaderHint hint = LeaderHint.newBuilder().setNodeId(2).build();
    cluster.handler =
        request ->
            cluster.sends.size() == 1
                ? OVERLOADED.toBuilder().setLeaderHint(hint).build()
                : COMMITTED;
    var retried = client.commit(ID, STEPS);
    cluster.advanceMillis(200);
    assertThat(retried).isCompleted();
    assertThat(cluster.sends).extracting(Send::endpoint).containsExactly("n:0", "n:2");
    assertThat(countFailures(client, 100)).isZero();
  }

  @Test
  void neitherRetriesNorShedsAfterRefusalsOfAContendedKey() {
    var client = cluster.createConnectedClient();
    Response.Builder contended = OVERLOADED.toBuilder();
    contended.getRefusalBuilder().setContendedKey(STEPS.get(0).getKey());
    cluster.handler = request -> contended.build();
    assertThat(countFailures(client, 100)).isEqualTo(100);
    assertThat(cluster.sends).hasSize(100);

    cluster.handler = request -> COMMITTED;
    assertThat(countFailures(client, 1_000)).isZero();
  }

  @Test
  @DetectsMutation(
      name = "client-staging-window",
      rule = "Refused stagings make the client shed no other call.")
  void shedsOnlyStagingsAfterRefusalsOfStagings() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> request.hasStage() ? OVERLOADED : COMMITTED;
    for (int index = 0; index < 100; index++) {
      var unused = client.stage(ID, index, STEPS.get(0));
    }
    cluster.advanceMillis(1_000);

    cluster.sends.clear();
    cluster.handler = request -> request.hasStage() || request.hasRead() ? null : COMMITTED;
    for (int index = 0; index < 100; index++) {
      var unused = client.stage(ID, index, STEPS.get(0));
    }
    cluster.advanceMillis(10);
    assertThat(cluster.sends).hasSize(16);

    for (int index = 0; index < 100; index++) {
      var unused = client.read(List.of(FakeCluster.NOTE));
    }
    cluster.advanceMillis(10);
    assertThat(cluster.sends).hasSize(116);
    assertThat(countFailures(client, 1_000)).isZero();
  }

  @Test
  void shedsNoStagingsOnceCommitsAreServedAfterTheOverload() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> request.hasStage() ? OVERLOADED : COMMITTED;
    for (int index = 0; index < 100; index++) {
      var unused = client.stage(ID, index, STEPS.get(0));
    }
    cluster.advanceMillis(1_500);
    assertThat(countFailures(client, 10)).isZero();

    cluster.sends.clear();
    cluster.handler = request -> null;
    for (int index = 0; index < 100; index++) {
      var unused = client.stage(ID, index, STEPS.get(0));
    }
    cluster.advanceMillis(10);
    assertThat(cluster.sends).hasSize(100);
  }

  @Test
  @DetectsMutation(
      name = "client-read-window",
      rule = "Refused reads make the client shed no commit.")
  void shedsOnlyReadsAfterRefusalsOfReads() {
    var client = cluster.createConnectedClient();
    cluster.handler = request -> request.hasRead() ? OVERLOADED : COMMITTED;
    for (int index = 0; index < 100; index++) {
      var unused = client.read(List.of(FakeCluster.NOTE));
    }
    cluster.advanceMillis(300);

    cluster.sends.clear();
    cluster.handler = request -> request.hasRead() ? null : COMMITTED;
    for (int index = 0; index < 100; index++) {
      var unused = client.read(List.of(FakeCluster.NOTE));
    }
    cluster.advanceMillis(10);
    assertThat(cluster.sends).hasSize(16);
    assertThat(countFailures(client, 1_000)).isZero();
  }

  @Test
  void boundsOutstandingRequestsAndBytes() {
    cluster.handler = request -> COMMITTED;
    var options = ClientOptions.create(List.of("seed:1"));
    assertThat(countFailures(cluster.createClient(options.withMaxOutstanding(10, 1 << 20)), 15))
        .isEqualTo(5);
    assertThat(countFailures(cluster.createClient(options.withMaxOutstanding(10, 5)), 3))
        .isEqualTo(3);
  }

  @Test
  void usesConfiguredEndpointWhenAdvertisedAddressesAreUnreachable() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1", "n:2"));
    cluster.handler = request -> COMMITTED;
    assertThat(countFailures(cluster.createClient(), 3)).isZero();
    assertThat(cluster.sends).extracting(Send::endpoint).containsOnly("seed:1");
  }

  @Test
  void reportsUnsentCommitAsUnavailable() {
    cluster.silentEndpoints.add("seed:1");
    cluster.assertFailure(cluster.createClient().commit(ID, STEPS), UnavailableException.class);
  }

  @Test
  void interceptsEachLogicalRequestOnce() {
    var observed = new ArrayList<Response>();
    var client =
        cluster.createClient(
            ClientOptions.create(List.of("seed:1"))
                .withInterceptor(
                    (request, next) ->
                        next.apply(request)
                            .whenComplete((response, failure) -> observed.add(response))));
    cluster.handler = request -> cluster.sends.size() == 1 ? OVERLOADED : COMMITTED;
    cluster.getResult(client.commit(ID, STEPS));
    assertThat(observed).extracting(Response::getOutcome).containsExactly(COMMITTED.getOutcome());
  }

  @Test
  void holdsTheRequestsOfAThreeSecondStallAtThePeak() {
    var client = cluster.createConnectedClient();
    // 40,000 saves a second, each with two reads.
    int requestCount = 3 * 120_000;
    var reads = new ArrayList<CompletableFuture<?>>();
    for (int index = 0; index < requestCount; index++) {
      reads.add(client.read(List.of(FakeCluster.NOTE)));
    }

    assertThat(reads.stream().filter(CompletableFuture::isDone).count()).isZero();
  }

  @Test
  void sendsTheWholeFirstBurstOnceItIsBound() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1"));
    cluster.handler = request -> null;
    var client = cluster.createClient(ClientOptions.create(List.of("n:1", "n:0")));
    for (int index = 0; index < 100; index++) {
      var unused = client.commit(ID, STEPS);
    }
    // A tick precedes the first answer.
    cluster.advanceMillis(100);
    cluster.silentEndpoints.remove("n:0");
    for (int millis = 0; millis < 5_000 && cluster.sends.isEmpty(); millis++) {
      cluster.advanceMillis(1);
    }

    assertThat(cluster.sends).hasSize(100);
  }

  private long countFailures(CedartxClient client, int commitCount) {
    var commits = new ArrayList<CompletableFuture<Outcome>>();
    for (int index = 0; index < commitCount; index++) {
      commits.add(client.commit(ID, STEPS));
    }
    // Any further time would end the client's overload windows.
    for (int step = 0;
        step < 2_000 && !commits.stream().allMatch(CompletableFuture::isDone);
        step++) {
      cluster.advanceMillis(10);
    }
    assertThat(commits).allMatch(CompletableFuture::isDone);
    return commits.stream().filter(CompletableFuture::isCompletedExceptionally).count();
  }
}
