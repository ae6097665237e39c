package io.cedarleaf.tx.server.diagnosis;

import io.cedarleaf.tx.api.proto.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Describes the faults that have no effect on a running node, but will after another event. */
final class LatentFaults {
  private static final int MAX_PROBLEM_COUNT = 6;

  private LatentFaults() {}

  static List<String> findProblems(Map<Integer, NodeStatus> statuses) {
    List<String> problems = new ArrayList<>();
    new TreeMap<>(statuses)
        .forEach(
            (nodeId, status) -> {
              listRestartObstacles(nodeId, status)
                  .forEach(
                      obstacle ->
                          problems.add(
                              "Unsafe to restart: %s. Correct the files in --security-directory, which a node rereads by itself."
                                  .formatted(obstacle)));
              if (!status.getDiskProbeError().isEmpty()) {
                problems.add(
                    "Node %d cannot probe its disk, and so notices a blocked one late: %s."
                        .formatted(nodeId, status.getDiskProbeError()));
              }
            });
    return problems.stream().limit(MAX_PROBLEM_COUNT).toList();
  }

  /** Returns, by node ID, why a node would not start or not rejoin after a stop. */
  static Map<Integer, String> mapRestartObstacles(Map<Integer, NodeStatus> statuses) {
    Map<Integer, String> obstacles = new TreeMap<>();
    statuses.forEach(
        (nodeId, status) ->
            listRestartObstacles(nodeId, status)
                .findFirst()
                .ifPresent(obstacle -> obstacles.put(nodeId, obstacle)));
    statuses.forEach(
        (nodeId, status) ->
            status
                .getHandshakeErrorsMap()
                .forEach(
                    (peerId, error) ->
                        obstacles.putIfAbsent(peerId, describeHandshake(nodeId, peerId, error))));
    return obstacles;
  }

  private static Stream<String> listRestartObstacles(int nodeId, NodeStatus status) {
    return Stream.concat(
        status.getSecurityErrorsList().stream().map(error -> "node %d %s".formatted(nodeId, error)),
        status.getHandshakeErrorsMap().entrySet().stream()
            .map(entry -> describeHandshake(nodeId, entry.getKey(), entry.getValue())));
  }

  private static String describeHandshake(int nodeId, int peerId, String error) {
    return "node %d cannot open a new TLS connection to node %d (%s)"
        .formatted(nodeId, peerId, error);
  }
}
