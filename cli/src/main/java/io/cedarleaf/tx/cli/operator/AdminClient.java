package io.cedarleaf.tx.cli.operator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.SetDrainingRequest;
import io.cedarleaf.tx.api.proto.TrustDiskRequest;
import io.cedarleaf.tx.cli.CommandException;
import io.cedarleaf.tx.cli.EndpointOptions;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.CedartxException;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.ClusterIdHeader;
import io.cedarleaf.tx.client.Credentials;
import io.cedarleaf.tx.server.cluster.NodeConfig;
import io.cedarleaf.tx.server.transport.LinkTimeouts;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends operator requests, each on its own connection, to the cluster that it reaches first.
 * Failures are CommandExceptions.
 */
public final class AdminClient {
  private static final int TIMEOUT_SECONDS = 3;

  /** Exceeds the time after which a node gives up on the metadata group. */
  private static final int COMMAND_TIMEOUT_SECONDS = 10;

  /** With more, requests could time out while they wait for this process's CPU. */
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 64;

  private static final String ADDRESS_IN_USE =
      "is down, and %s answers at its address. Stop that one, and start this node from its own data directory.";

  private final Credentials credentials;
  private final boolean comparesEndpoints;

  /** Null until the first map has arrived. Every later request names it. */
  private volatile @Nullable String clusterId;

  /** For a local cluster, whose endpoints need no comparison. */
  public AdminClient(Credentials credentials) {
    this.credentials = credentials;
    comparesEndpoints = false;
  }

  AdminClient(EndpointOptions options) {
    credentials = options.loadCredentials();
    comparesEndpoints = true;
    clusterId = options.getClusterId();
  }

  /** Gets the map from the first of endpoints that answers, then asks all nodes. */
  public ClusterStatus fetchClusterStatus(List<String> endpoints) {
    return ClusterStatus.create(fetchNodeReplies(fetchClusterMap(endpoints)));
  }

  /** Asks the nodes of the newest map that any of them has, starting with those of firstMap. */
  NodeReplies fetchNodeReplies(ClusterMap firstMap) {
    NodeReplies replies = queryNodes(firstMap);
    while (true) {
      ClusterMap newerMap = fetchNewerMap(replies);
      if (newerMap.getVersion() <= replies.map().getVersion()) {
        return replies;
      }
      if (newerMap.getNodesList().equals(replies.map().getNodesList())) {
        return new NodeReplies(newerMap, replies.statuses(), replies.failures());
      }
      replies = queryNodes(newerMap);
    }
  }

  /**
   * Returns the map of replies if no node has a newer one, or all such nodes have stopped since.
   */
  private ClusterMap fetchNewerMap(NodeReplies replies) {
    List<String> addresses = replies.listAddressesWithNewerMap();
    try {
      return addresses.isEmpty() ? replies.map() : fetchFirstMap(addresses);
    } catch (CommandException e) {
      return replies.map();
    }
  }

  /** Returns the status of each node of map that answers, by ID. */
  Map<Integer, NodeStatus> fetchNodeStatuses(ClusterMap map) {
    return queryNodes(map).statuses();
  }

  private NodeReplies queryNodes(ClusterMap map) {
    int timeoutMillis =
        Math.max(
            TIMEOUT_SECONDS * 1_000,
            LinkTimeouts.computeForCluster(map.getNodesCount()).responseMillis());
    var replies = new NodeReplies(map, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    try (var executor =
        Executors.newFixedThreadPool(MAX_CONCURRENT_REQUEST_COUNT, Thread.ofVirtual().factory())) {
      for (NodeDescriptor node : map.getNodesList()) {
        if (node.getState() == MemberState.DECOMMISSIONED) {
          continue;
        }
        var _ = executor.submit(() -> queryNode(node, timeoutMillis, replies));
      }
    }
    return replies;
  }

  /** A node whose request fails stays absent from the statuses, and is reported as down. */
  private void queryNode(NodeDescriptor node, int timeoutMillis, NodeReplies replies) {
    try {
      NodeStatus status = fetchNodeStatus(node.getClientAddress(), timeoutMillis);
      // A node that is starting has no map, and may not know its ID.
      if (status.getNodeId() == node.getNodeId() || status.getMapVersion() == 0) {
        replies.statuses().put(node.getNodeId(), status);
      } else {
        replies
            .failures()
            .put(node.getNodeId(), ADDRESS_IN_USE.formatted("node " + status.getNodeId()));
      }
    } catch (CommandException e) {
      if (ClusterIdHeader.isFromOtherCluster(e, clusterId)) {
        replies
            .failures()
            .put(node.getNodeId(), ADDRESS_IN_USE.formatted("a node of another cluster"));
      } else if (Throwables.getCausalChain(e).stream()
          .anyMatch(CertificateException.class::isInstance)) {
        replies
            .failures()
            .put(
                node.getNodeId(),
                "has an expired or untrusted certificate (%s). Renew it with 'cedartx security add-node' before any restart."
                    .formatted(Throwables.getRootCause(e).getMessage()));
      } else if (List.of(Status.Code.UNAUTHENTICATED, Status.Code.PERMISSION_DENIED)
          .contains(Status.fromThrowable(e).getCode())) {
        replies
            .failures()
            .put(
                node.getNodeId(),
                "runs, but refuses this command's token, so it only counts as down here. Copy the current file 'tokens' to it.");
      }
    }
  }

  public NodeStatus fetchNodeStatus(String endpoint) {
    return fetchNodeStatus(endpoint, TIMEOUT_SECONDS * 1_000);
  }

  private NodeStatus fetchNodeStatus(String endpoint, int timeoutMillis) {
    return callNode(
        endpoint,
        channel ->
            createStub(channel)
                .withDeadlineAfter(timeoutMillis, MILLISECONDS)
                .getNodeStatus(NodeStatusRequest.getDefaultInstance()));
  }

  public NodeStatus trustDisk(String endpoint, boolean acceptDataLoss) {
    return callNode(
        endpoint,
        channel ->
            createStub(channel)
                .trustDisk(
                    TrustDiskRequest.newBuilder().setAcceptDataLoss(acceptDataLoss).build()));
  }

  NodeStatus setDraining(String endpoint, boolean draining) {
    var request = SetDrainingRequest.newBuilder().setDraining(draining).build();
    return callNode(endpoint, channel -> createStub(channel).setDraining(request));
  }

  /** Returns a map that reflects command. */
  public ClusterMap changeMembership(List<String> endpoints, MembershipCommand.Builder command) {
    if (clusterId == null) {
      fetchClusterMap(endpoints);
    }
    return callAnyNode(
        endpoints,
        channel ->
            createStub(channel)
                .withDeadlineAfter(COMMAND_TIMEOUT_SECONDS, SECONDS)
                .changeMembership(command.build()));
  }

  ClusterMap fetchClusterMap(List<String> endpoints) {
    ClusterMap map = fetchFirstMap(endpoints);
    if (clusterId == null && comparesEndpoints && endpoints.size() > 1) {
      // The client compares all endpoints, but would retry until its timeout if none answered.
      try (var client =
          CedartxClient.connect(ClientOptions.create(endpoints).withCredentials(credentials))) {
        map = client.asBlocking().getClusterMap();
      } catch (CedartxException e) {
        throw new CommandException(String.valueOf(e.getMessage()), e);
      }
    }
    clusterId = map.getClusterId();
    return map;
  }

  private ClusterMap fetchFirstMap(List<String> endpoints) {
    // The first request also waits for class loading. A short timeout helps only if another
    // endpoint remains.
    int timeoutSeconds = endpoints.size() == 1 ? COMMAND_TIMEOUT_SECONDS : TIMEOUT_SECONDS;
    Request request =
        Request.newBuilder().setGetClusterMap(ClusterMapRequest.getDefaultInstance()).build();
    return callAnyNode(
        endpoints,
        channel -> {
          Response response =
              CedartxGrpc.newBlockingStub(channel)
                  .withDeadlineAfter(timeoutSeconds, SECONDS)
                  .execute(request);
          if (!response.hasClusterMap()) {
            throw Status.UNAVAILABLE
                .withDescription(response.getRefusal().getMessage() + fetchFoundingAdvice(channel))
                .asRuntimeException();
          }
          return response.getClusterMap();
        });
  }

  /** Returns a suffix for the refusal of a node without a map, or the empty string. */
  private static String fetchFoundingAdvice(Channel channel) {
    try {
      String advice =
          createStub(channel)
              .getNodeStatus(NodeStatusRequest.getDefaultInstance())
              .getFoundingAdvice();
      return advice.isEmpty() ? "" : ": " + advice;
    } catch (StatusRuntimeException e) {
      return "";
    }
  }

  /** Tries endpoints in order, until one of them answers or refuses. */
  private <T> T callAnyNode(List<String> endpoints, Function<Channel, T> call) {
    List<String> failures = new ArrayList<>();
    for (String endpoint : endpoints) {
      try {
        return callNode(endpoint, call);
      } catch (CommandException e) {
        Status status = Status.fromThrowable(e);
        if (status.getCode() == Status.Code.FAILED_PRECONDITION
            && !ClusterIdHeader.isFromOtherCluster(e, clusterId)) {
          throw new CommandException("refused: " + status.getDescription(), e);
        }
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    throw new CommandException(String.join("; ", failures));
  }

  private static CedartxAdminGrpc.CedartxAdminBlockingStub createStub(Channel channel) {
    return CedartxAdminGrpc.newBlockingStub(channel)
        .withMaxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
        .withDeadlineAfter(TIMEOUT_SECONDS, SECONDS);
  }

  private <T> T callNode(String endpoint, Function<Channel, T> call) {
    NodeConfig.parseAddress("--endpoints", endpoint);
    ManagedChannel channel = credentials.createChannelBuilder(endpoint).build();
    try {
      return call.apply(ClusterIdHeader.attachHeader(channel, clusterId));
    } catch (StatusRuntimeException e) {
      String cause = Throwables.getRootCause(e).getMessage();
      throw new CommandException("the request to %s failed: %s".formatted(endpoint, cause), e);
    } finally {
      channel.shutdownNow();
    }
  }
}
