package io.cedarleaf.tx.client;

import static io.cedarleaf.tx.client.FakeCluster.COMMITTED;
import static io.cedarleaf.tx.client.FakeCluster.ID;
import static io.cedarleaf.tx.client.FakeCluster.STEPS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.client.FakeCluster.Send;
import io.cedarleaf.tx.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterBindingTest {
  private static final List<String> MEMBERS = List.of("n:0", "n:1", "n:2");
  private static final ClientOptions MIXED_OPTIONS =
      ClientOptions.create(List.of("other:1", "n:0"));

  private final FakeCluster cluster = new FakeCluster();

  ClusterBindingTest() {
    cluster.handler = request -> COMMITTED;
    MEMBERS.forEach(endpoint -> cluster.clusterIds.put(endpoint, "id-a"));
    cluster.clusterIds.put("other:1", "id-b");
  }

  @Test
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
    var commit = cluster.createClient(MIXED_OPTIONS).commit(ID, STEPS);
    cluster.advanceMillis(650);
    assertThat(commit).isCompleted();
  }

  @Test
  void failsForGoodOnceALateEndpointNamesAnotherCluster() {
    cluster.silentEndpoints.add("other:1");
    CedartxClient client = cluster.createClient(MIXED_OPTIONS);
    cluster.getResult(client.commit(ID, STEPS));
    cluster.silentEndpoints.clear();
    cluster.getResult(client.commit(ID, STEPS));
    cluster.assertFailure(client.commit(ID, STEPS), WrongClusterException.class);
  }

  @Test
  void waitsLongerWhileOnlyAMinorityHasAnswered() {
    cluster.silentEndpoints.addAll(MEMBERS);
    var options = ClientOptions.create(List.of("other:1", "n:0", "n:1"));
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
  void sendsNothingToAForeignClusterWhileItsOwnIsDown() {
    cluster.silentEndpoints.addAll(MEMBERS);
    var commit = cluster.createClient(MIXED_OPTIONS).commit(ID, STEPS);
    cluster.advanceMillis(40_000);
    assertThat(commit).isDone();
    KnownBug.expectFailure("W26", "other:1", () -> assertThat(cluster.sends).isEmpty());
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

  private void replaceNode(String endpoint) {
    cluster.clusterIds.put(endpoint, "id-b");
    cluster.listener.onDisconnected(endpoint, "connection reset");
    cluster.advanceMillis(1_000); // The next call then probes the endpoint.
  }
}
