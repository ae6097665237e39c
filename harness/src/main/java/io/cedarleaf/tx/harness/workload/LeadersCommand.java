package io.cedarleaf.tx.harness.workload;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.Workload;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** Finds the nodes that a fault test aims at. */
@Command(
    name = "leaders",
    description =
        "Print the leaders of the hot counter's shard and the oracle as NAME=VALUE lines.")
final class LeadersCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() {
    Map<String, Object> values = new LinkedHashMap<>();
    try (var client = CedartxClient.connect(endpoints.createClientOptions().withTimeout(TIMEOUT))) {
      ClusterMap map = client.asBlocking().getClusterMap();
      int viralShard = Workload.getViralShard(ShardMap.of(map));
      values.put("viral_shard", viralShard);
      addNode(values, "viral", findLeader(client, map, viralShard));
      addNode(values, "oracle", findLeader(client, map, ShardMap.of(map).getMetadataGroup()));
    }
    output.printResult(values, Joiner.on('\n').withKeyValueSeparator('=').join(values));
    return ExitCode.OK;
  }

  private static void addNode(Map<String, Object> values, String prefix, NodeDescriptor node) {
    HostAndPort address = HostAndPort.fromString(node.getClientAddress());
    values.put(prefix + "_node", node.getNodeId());
    values.put(prefix + "_host", address.getHost());
    values.put(prefix + "_port", address.getPort());
  }

  /**
   * Returns the first replica to answer that it serves, without waiting for those that are down.
   */
  private static NodeDescriptor findLeader(CedartxClient client, ClusterMap map, int group) {
    var leader = new CompletableFuture<NodeDescriptor>();
    List<Integer> nodeIds = Sharding.getReplicaNodes(map, group);
    CompletableFuture<?>[] requests =
        nodeIds.stream()
            .map(map::getNodes)
            .map(
                node ->
                    client
                        .getNodeStatus(node.getClientAddress())
                        .thenApply(status -> isServing(status, group) && leader.complete(node)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(leader, CompletableFuture.allOf(requests).exceptionally(_ -> null))
        .join();
    if (!leader.isDone()) {
      throw new CommandException("none of nodes %s serves group %d".formatted(nodeIds, group));
    }
    return leader.join();
  }

  private static boolean isServing(NodeStatus status, int group) {
    return status.getReplicasList().stream()
        .anyMatch(replica -> replica.getGroup() == group && replica.getServing());
  }
}
