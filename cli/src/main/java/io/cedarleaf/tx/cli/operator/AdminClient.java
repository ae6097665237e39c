package io.cedarleaf.tx.cli.operator;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TrustDiskRequest;
import io.cedarleaf.tx.cli.CommandException;
import io.cedarleaf.tx.client.Credentials;
import io.cedarleaf.tx.server.cluster.NodeConfig;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Sends operator requests, each on its own connection. Failures are CommandExceptions. */
public final class AdminClient {
  private static final int TIMEOUT_SECONDS = 3;

  private final Credentials credentials;

  public AdminClient(Credentials credentials) {
    this.credentials = credentials;
  }

  /** Gets the map from the first of endpoints that answers, then asks all nodes in parallel. */
  public ClusterStatus fetchClusterStatus(List<String> endpoints) {
    ClusterMap map = fetchClusterMap(endpoints);
    Map<Integer, NodeStatus> statuses = new ConcurrentHashMap<>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (NodeDescriptor node : map.getNodesList()) {
        // A node whose request fails stays absent from statuses, and is reported as down.
        var _ =
            executor.submit(
                () -> statuses.put(node.getNodeId(), fetchNodeStatus(node.getClientAddress())));
      }
    }
    return ClusterStatus.create(map, statuses);
  }

  public NodeStatus fetchNodeStatus(String endpoint) {
    return callNode(
        endpoint,
        channel -> createStub(channel).getNodeStatus(NodeStatusRequest.getDefaultInstance()));
  }

  public NodeStatus trustDisk(String endpoint) {
    return callNode(
        endpoint, channel -> createStub(channel).trustDisk(TrustDiskRequest.getDefaultInstance()));
  }

  private ClusterMap fetchClusterMap(List<String> endpoints) {
    Request request =
        Request.newBuilder().setGetClusterMap(ClusterMapRequest.getDefaultInstance()).build();
    List<String> failures = new ArrayList<>();
    for (String endpoint : endpoints) {
      try {
        Response response =
            callNode(
                endpoint,
                channel ->
                    CedartxGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(TIMEOUT_SECONDS, SECONDS)
                        .execute(request));
        if (response.hasClusterMap()) {
          return response.getClusterMap();
        }
        failures.add(endpoint + ": " + response.getRefusal().getMessage());
      } catch (CommandException e) {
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
      return call.apply(channel);
    } catch (StatusRuntimeException e) {
      String cause = Throwables.getRootCause(e).getMessage();
      throw new CommandException("the request to %s failed: %s".formatted(endpoint, cause), e);
    } finally {
      channel.shutdownNow();
    }
  }
}
