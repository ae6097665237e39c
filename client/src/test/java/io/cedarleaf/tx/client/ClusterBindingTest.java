package io.cedarleaf.tx.client;

import static io.cedarleaf.tx.client.FakeCluster.COMMITTED;
import static io.cedarleaf.tx.client.FakeCluster.ID;
import static io.cedarleaf.tx.client.FakeCluster.STEPS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.client.FakeCluster.Send;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterBindingTest {
  private static final List<String> MEMBERS = List.of("n:0", "n:1", "n:2");
  private static final ClientOptions MIXED_OPTIONS =
      ClientOptions.create(List.of("other:1", "n:0"));

  /** Two of the three endpoints belong to the intended cluster. */
  private static final ClientOptions MAJORITY_OPTIONS =
      ClientOptions.create(List.of("other:1", "alias:0", "n:0"));

  private final FakeCluster cluster = new FakeCluster();

  ClusterBindingTest() {
    cluster.handler = request -> COMMITTED;
    MEMBERS.forEach(endpoint -> cluster.clusterIds.put(endpoint, "id-a"));
    cluster.clusterIds.put("alias:0", "id-a");
    List.of("other:0", "other:1", "other:2", "other:443")
        .forEach(endpoint -> cluster.clusterIds.put(endpoint, "id-b"));
  }

  @Test
  @DetectsMutation(
      name = "client-endpoint-agreement",
      rule = "A client sends no request before its endpoints agree on a cluster ID.")
  void sendsNothingIfASlowerEndpointNamesAnotherCluster() {
    cluster.silentEndpoints.addAll(MEMBERS);
    CedartxClient client = cluster.createClient(MIXED_OPTIONS);
    var commit = client.commit(ID, STEPS);
    cluster.advanceMillis(300);
    cluster.silentEndpoints.clear();
    assertThatThrownBy(() -> cluster.getResult(commit))
        .hasCauseInstanceOf(WrongClusterException.class)
        .hasMessageContainingAll("other:1", "n:0", "id-a", "id-b", "only one cluster");

    cluster.silentEndpoints.addAll(MEMBERS);
    cluster.assertFailure(client.commit(ID, STEPS), WrongClusterException.class);
    assertThat(cluster.sends).isEmpty();
  }

  @Test
  void stopsWaitingForASilentEndpoint() {
    cluster.silentEndpoints.add("other:1");
    var commit = cluster.createClient(MAJORITY_OPTIONS).commit(ID, STEPS);
    cluster.advanceMillis(650);
    assertThat(commit).isCompleted();
  }

  @Test
  @DetectsMutation(
      name = "client-late-endpoint",
      rule = "A client fails once a late endpoint names another cluster.")
  void failsForGoodOnceALateEndpointNamesAnotherCluster() {
    cluster.silentEndpoints.add("other:1");
    CedartxClient client = cluster.createClient(MAJORITY_OPTIONS);
    cluster.getResult(client.commit(ID, STEPS));
    cluster.silentEndpoints.clear();
    cluster.getResult(client.commit(ID, STEPS));
    cluster.advanceMillis(100); // The late endpoint's answer arrives.
    cluster.assertFailure(client.commit(ID, STEPS), WrongClusterException.class);
  }

  @Test
  void waitsWhileOnlyAMinorityHasAnswered() {
    cluster.silentEndpoints.addAll(MEMBERS);
    var options = ClientOptions.create(List.of("other:443", "n:0", "n:1"));
    var commit = cluster.createClient(options).commit(ID, STEPS);
    cluster.advanceMillis(3_000);
    assertThat(cluster.sends).isEmpty();
    cluster.silentEndpoints.clear();
    cluster.assertFailure(commit, WrongClusterException.class);
  }

  @Test
  void servesThroughAMinorityIfTheOthersStaySilent() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1"));
    cluster.getResult(cluster.createClient(ClientOptions.create(MEMBERS)).commit(ID, STEPS));
    assertThat(cluster.sends).extracting(Send::endpoint).containsExactly("n:2");
  }

  @Test
  @DetectsMutation(
      name = "client-unlisted-endpoint",
      rule = "A client does not bind while a silent endpoint is absent from the cluster map.")
  void sendsNothingToAForeignClusterWhileItsOwnIsDown() {
    cluster.silentEndpoints.addAll(MEMBERS);
    CedartxClient client = cluster.createClient(MIXED_OPTIONS);
    assertThatThrownBy(() -> cluster.getResult(client.commit(ID, STEPS)))
        .hasCauseInstanceOf(UnavailableException.class)
        .hasMessageContainingAll("n:0 has not answered", "id-b", "set the cluster ID");
    cluster.silentEndpoints.clear();
    cluster.assertFailure(client.commit(ID, STEPS), WrongClusterException.class);
    assertThat(cluster.sends).isEmpty();
  }

  @Test
  void sendsNothingToAnAliasOfAForeignClusterWhileItsOwnIsDown() {
    cluster.silentEndpoints.addAll(MEMBERS);
    var options = ClientOptions.create(List.of("other:443", "n:0"));
    var commit = cluster.createClient(options).commit(ID, STEPS);
    cluster.advanceMillis(40_000);
    assertThat(commit).isDone();
    assertThat(cluster.sends).isEmpty();
  }

  @Test
  void servesWhileANodeThatIsListedByAnAliasIsSilent() {
    cluster.silentEndpoints.addAll(List.of("n:2", "alias:2"));
    var options = ClientOptions.create(List.of("n:0", "n:1", "alias:2"));
    var commit = cluster.createClient(options).commit(ID, STEPS);
    cluster.advanceMillis(650);
    assertThat(commit).isCompleted();
  }

  @Test
  void servesAtOnceIfAnAliasBesideAMajorityRefusesConnections() {
    cluster.silentEndpoints.addAll(List.of("n:2", "alias:2"));
    var options = ClientOptions.create(List.of("n:0", "n:1", "alias:2"));
    var commit = cluster.createClient(options).commit(ID, STEPS);
    cluster.advanceMillis(50);
    cluster.listener.onDisconnected("alias:2", "connection refused");
    cluster.advanceMillis(50);
    assertThat(commit).isCompleted();
  }

  /** Covers every list of these addresses of two clusters, with every subset of it down. */
  @Test
  @DetectsMutation(
      name = "client-strict-majority",
      rule = "Half of the endpoints do not select a cluster.")
  void clusterWithAtMostHalfOfTheEndpointsReceivesNothing() {
    List<String> addresses = List.of("n:0", "alias:0", "n:1", "other:0", "other:443", "other:1");
    for (Set<String> endpoints : Sets.powerSet(new LinkedHashSet<>(addresses))) {
      for (Set<String> answering : Sets.powerSet(endpoints)) {
        if (!answering.isEmpty()) {
          checkMajorityRule(List.copyOf(endpoints), answering);
        }
      }
    }
  }

  private void checkMajorityRule(List<String> endpoints, Set<String> answering) {
    var network = new FakeCluster();
    network.handler = cluster.handler;
    network.clusterIds.putAll(cluster.clusterIds);
    network.silentEndpoints.addAll(Sets.difference(network.clusterIds.keySet(), answering));
    var commit = network.createClient(ClientOptions.create(endpoints)).commit(ID, STEPS);
    network.advanceMillis(11_000);

    List<String> endpointIds = endpoints.stream().map(network.clusterIds::get).toList();
    for (Send send : network.sends) {
      assertThat(2 * Collections.frequency(endpointIds, network.clusterIds.get(send.endpoint())))
          .as("endpoints=%s answering=%s", endpoints, answering)
          .isGreaterThan(endpoints.size());
    }
    if (MEMBERS.containsAll(endpoints)) {
      assertThat(commit).as("endpoints=%s answering=%s", endpoints, answering).isCompleted();
    }
  }

  @Test
  void countsARepeatedEndpointOnce() {
    cluster.silentEndpoints.addAll(MEMBERS);
    var options = ClientOptions.create(List.of("other:1", "other:1", "n:0"));
    cluster.assertFailure(
        cluster.createClient(options).commit(ID, STEPS), UnavailableException.class);
    assertThat(cluster.sends).isEmpty();
  }

  /** The limit that the fault model in docs/guarantees.md states. */
  @Test
  void usesAForeignClusterWithMostEndpointsUnlessTheClusterIdIsSet() {
    cluster.silentEndpoints.addAll(MEMBERS);
    var options = ClientOptions.create(List.of("other:0", "other:1", "n:0"));
    cluster.assertFailure(
        cluster.createClient(options.withClusterId("id-a")).commit(ID, STEPS),
        WrongClusterException.class);
    assertThat(cluster.sends).isEmpty();

    cluster.getResult(cluster.createClient(options).commit(ID, STEPS));
    assertThat(cluster.sends).extracting(Send::endpoint).containsExactly("other:0");
  }

  @Test
  @DetectsMutation(
      name = "client-refuted-majority",
      rule = "A client fails once a late answer leaves its cluster without a majority.")
  void failsOnceALateAnswerRefutesItsMajority() {
    cluster.silentEndpoints.add("n:1");
    CedartxClient client = cluster.createClient(ClientOptions.create(List.of("n:0", "n:1")));
    cluster.getResult(client.commit(ID, STEPS));
    cluster.clusterIds.put("n:1", "id-b");
    cluster.listener.onResponses("n:1", List.of(cluster.getMapResponse("n:1")));
    cluster.assertFailure(client.commit(ID, STEPS), WrongClusterException.class);
  }

  @Test
  void warnsOnlyIfOneFailedEndpointWouldBlockANewClient() {
    List<String> warnings = new ArrayList<>();
    Logger logger = Logger.getLogger(CedartxClient.class.getName());
    logger.setFilter(record -> !warnings.add(record.getMessage()));
    try {
      for (String endpoints : List.of("n:0,n:1", "n:0,n:1,alias:0", "alias:0", "n:0,alias:0")) {
        var options = ClientOptions.create(List.of(endpoints.split(",", -1)));
        cluster.getResult(cluster.createClient(options).commit(ID, STEPS));
      }
    } finally {
      logger.setFilter(null);
    }
    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("[n:0, alias:0]", "alias:0 is down", "id-a");
  }

  @Test
  void sendsNothingToAForeignClusterWithFewerSilentNodesThanEndpoints() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1", "other:2"));
    var options = ClientOptions.create(List.of("other:1", "n:0", "n:1"));
    cluster.assertFailure(
        cluster.createClient(options).commit(ID, STEPS), UnavailableException.class);
    assertThat(cluster.sends).isEmpty();
  }

  @Test
  void sendsNothingToAForeignClusterWithADecommissionedNode() {
    var response = cluster.mapResponse.toBuilder();
    response
        .getClusterMapBuilder()
        .addNodesBuilder()
        .setNodeId(3)
        .setState(MemberState.DECOMMISSIONED);
    cluster.mapResponse = response.build();
    cluster.silentEndpoints.addAll(List.of("n:0", "other:3"));
    cluster.assertFailure(
        cluster.createClient(MIXED_OPTIONS).commit(ID, STEPS), UnavailableException.class);
    assertThat(cluster.sends).isEmpty();
  }

  @Test
  void sendsNothingToAForeignClusterWhoseSilentNodeIsAnEndpoint() {
    cluster.silentEndpoints.addAll(List.of("n:0", "n:1", "other:2"));
    var options = ClientOptions.create(List.of("other:1", "other:2", "n:0", "n:1"));
    cluster.assertFailure(
        cluster.createClient(options).commit(ID, STEPS), UnavailableException.class);
    assertThat(cluster.sends).isEmpty();
  }

  @Test
  void bindsOnceAnUnlistedEndpointNamesTheSameCluster() {
    cluster.silentEndpoints.add("alias:0");
    var commit =
        cluster.createClient(ClientOptions.create(List.of("n:0", "alias:0"))).commit(ID, STEPS);
    cluster.advanceMillis(4_000);
    assertThat(cluster.sends).isEmpty();
    cluster.silentEndpoints.clear();
    cluster.advanceMillis(300);
    assertThat(commit).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ACTIVE", "DECOMMISSIONED"})
  void bindsOnceANewerMapListsTheSilentEndpoint(MemberState state) {
    cluster.silentEndpoints.add("n:3");
    var commit =
        cluster.createClient(ClientOptions.create(List.of("n:0", "n:3"))).commit(ID, STEPS);
    cluster.advanceMillis(4_000);
    assertThat(cluster.sends).isEmpty();
    var response = cluster.mapResponse.toBuilder();
    response
        .getClusterMapBuilder()
        .setVersion(1)
        .addNodesBuilder()
        .setNodeId(3)
        .setClientAddress("n:3")
        .setState(state);
    cluster.mapResponse = response.build();
    cluster.advanceMillis(300);
    assertThat(commit).isCompleted();
  }

  @Test
  @DetectsMutation(
      name = "client-delayed-batch-mix",
      rule = "A client drops its delayed batches once its endpoints mix clusters.")
  void dropsADelayedBatchOnceTheEndpointsMixClusters() {
    cluster.silentEndpoints.add("other:1");
    queueDelayedCommit(cluster.createClient(MAJORITY_OPTIONS));
    cluster.listener.onResponses("other:1", List.of(cluster.getMapResponse("other:1")));
    cluster.advanceMillis(1_000);
    assertThat(cluster.sends).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "client-delayed-batch-disconnect",
      rule = "A client sends no delayed batch on a new, unchecked connection.")
  void sendsNoDelayedBatchOnANewConnection() {
    queueDelayedCommit(createBoundClient());
    replaceNode("n:0");
    assertThat(cluster.sends).extracting(Send::endpoint).hasSize(1).doesNotContain("n:0");
  }

  @Test
  void avoidsAReusedAddressThatAnswersBeforeAnEndpoint() {
    cluster.clusterIds.put("n:0", "id-b");
    cluster.silentEndpoints.add("n:2");
    var commit =
        cluster.createClient(ClientOptions.create(List.of("n:1", "n:2"))).commit(ID, STEPS);
    cluster.advanceMillis(1_000);
    assertThat(commit).isCompleted();
  }

  @Test
  void avoidsAMembersAddressThatIsReusedAfterTheStart() {
    cluster.silentEndpoints.add("n:0");
    CedartxClient client = createBoundClient();
    cluster.silentEndpoints.clear();
    replaceNode("n:0");
    cluster.getResult(client.commit(ID, STEPS));
    cluster.getResult(client.commit(ID, STEPS));
    assertThat(cluster.sends).extracting(Send::endpoint).hasSize(2).doesNotContain("n:0");
  }

  @Test
  void usesOnlyTheConfiguredCluster() {
    cluster.getResult(cluster.createClient(MIXED_OPTIONS.withClusterId("id-a")).commit(ID, STEPS));
    assertThat(cluster.sends).extracting(Send::endpoint).containsExactly("n:0");
  }

  @Test
  @DetectsMutation(
      name = "client-foreign-node",
      rule = "A client sends no request to a node of another cluster.")
  void avoidsOneAddressThatAnotherClusterHasTaken() {
    CedartxClient client = createBoundClient();
    replaceNode("n:0");
    cluster.getResult(client.commit(ID, STEPS));
    cluster.getResult(client.commit(ID, STEPS));
    assertThat(cluster.sends).extracting(Send::endpoint).hasSize(2).doesNotContain("n:0");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void explainsARestoreOntoTheSameAddresses(int newNodeCount) {
    CedartxClient client = createBoundClient();
    MEMBERS.forEach(this::replaceNode);
    cluster.silentEndpoints.addAll(MEMBERS.subList(newNodeCount, MEMBERS.size()));
    assertThatThrownBy(() -> cluster.getResult(client.commit(ID, STEPS)))
        .hasCauseInstanceOf(WrongClusterException.class)
        .hasMessageContainingAll("n:0", "id-a", "id-b", "create a new client");
    assertThat(cluster.sends).isEmpty();
  }

  private CedartxClient createBoundClient() {
    CedartxClient client = cluster.createClient(ClientOptions.create(MEMBERS));
    cluster.getResult(client.commit(ID, STEPS));
    cluster.sends.clear();
    return client;
  }

  /** Leaves a commit in the client's outbox, where it waits for the node's batch delay. */
  private void queueDelayedCommit(CedartxClient client) {
    cluster.handler = request -> COMMITTED.toBuilder().setBatchDelayMicros(20_000).build();
    cluster.getResult(client.commit(ID, STEPS));
    var sentCommit = client.commit(ID, STEPS);
    cluster.advanceMillis(2);
    assertThat(sentCommit).isCompleted();
    cluster.sends.clear();
    var queuedCommit = client.commit(ID, STEPS);
    cluster.advanceMillis(2);
    assertThat(queuedCommit).isNotDone();
  }

  private void replaceNode(String endpoint) {
    cluster.clusterIds.put(endpoint, "id-b");
    cluster.listener.onDisconnected(endpoint, "connection reset");
    cluster.advanceMillis(1_000); // The next call then probes the endpoint.
  }
}
