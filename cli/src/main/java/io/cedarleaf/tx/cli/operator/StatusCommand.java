package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.cli.EndpointOptions;
import io.cedarleaf.tx.cli.OutputOptions;
import io.cedarleaf.tx.cli.operator.ClusterStatus.GroupSummary;
import io.cedarleaf.tx.cli.operator.ClusterStatus.NodeSummary;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the state of a cluster. */
@Command(
    name = "status",
    description =
        "Show nodes, shards, leaders, lag, intents and problems. Exits with 1 if a shard does not"
            + " serve.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;

  @Option(names = "--shards", description = "List every shard.")
  private boolean listShards;

  @Override
  public Integer call() {
    ClusterStatus status =
        new AdminClient(endpoints.loadCredentials()).fetchClusterStatus(endpoints.getEndpoints());
    if (output.isJson()) {
      output.printJson(status);
    } else {
      printStatus(status, output.getOut());
    }
    return status.serving() ? 0 : 1;
  }

  private void printStatus(ClusterStatus status, PrintWriter out) {
    List<GroupSummary> shards = status.shards();
    out.printf("Cluster  %s, map version %d%n", status.clusterId(), status.mapVersion());
    out.printf(
        "Shards   %d of %d serving%n",
        shards.stream().filter(GroupSummary::acceptsRequests).count(), shards.size());
    Integer oracle = status.metadata().leaderId();
    out.printf("Oracle   %s%n", oracle == null ? "not serving" : "node " + oracle);
    out.printf(
        "Intents  %d validated, %d staged, %d open transactions%n%n",
        shards.stream().mapToLong(GroupSummary::validatedIntentCount).sum(),
        shards.stream().mapToLong(GroupSummary::stagedIntentCount).sum(),
        shards.stream().mapToLong(GroupSummary::openTransactionCount).sum());
    printNodes(status.nodes(), out);
    if (!status.listMovingGroups().isEmpty()) {
      out.println();
    }
    for (GroupSummary group : status.listMovingGroups()) {
      out.printf(
          "Moving %s from nodes %s to %s%n",
          group.group() < shards.size() ? "shard " + group.group() : "the metadata group",
          group.nodeIds(),
          group.targetNodeIds());
    }
    if (listShards) {
      printShards(shards, out);
    }
    out.println();
    if (status.problems().isEmpty()) {
      out.println("No problems found.");
    }
    status.problems().forEach(out::println);
  }

  private static void printNodes(List<NodeSummary> nodes, PrintWriter out) {
    String format =
        "%4s  %-"
            + computeWidth("ADDRESS", nodes, NodeSummary::address)
            + "s  %-"
            + computeWidth("ZONE", nodes, NodeSummary::zone)
            + "s  %-15s  %8s  %7s  %7s%n";
    out.printf(format, "NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADERS", "LAG");
    for (NodeSummary node : nodes) {
      if (node.state() == ClusterStatus.NodeState.DECOMMISSIONED) {
        continue;
      }
      out.printf(
          format,
          node.nodeId(),
          node.address(),
          node.zone(),
          node.state().name().toLowerCase(Locale.ROOT),
          node.replicaCount(),
          node.leaderCount(),
          node.maxLag());
    }
  }

  private static int computeWidth(
      String title, List<NodeSummary> nodes, Function<NodeSummary, String> column) {
    return nodes.stream().map(column).mapToInt(String::length).reduce(title.length(), Math::max);
  }

  private static void printShards(List<GroupSummary> shards, PrintWriter out) {
    out.printf("%nSHARD  LEADER  REPLICAS         COMMIT INDEX  VALIDATED  STAGED%n");
    for (GroupSummary shard : shards) {
      out.printf(
          "%5d  %6s  %-15s  %12d  %9d  %6d%n",
          shard.group(),
          Objects.toString(shard.leaderId(), "none"),
          shard.nodeIds(),
          shard.commitIndex(),
          shard.validatedIntentCount(),
          shard.stagedIntentCount());
    }
  }
}
