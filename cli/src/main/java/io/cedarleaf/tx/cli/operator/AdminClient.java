package io.cedarleaf.tx.cli.operator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ObservedStatuses;
import io.cedarleaf.tx.api.RootCauses;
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
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.CedartxException;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.ClusterIdHeader;
import io.cedarleaf.tx.client.Credentials;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.NodeReplies;
import io.cedarleaf.tx.server.membership.MembershipCommands;
import io.cedarleaf.tx.server.transport.LinkTimeouts;
import io.grpc.Channel;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends operator requests, each on its own connection, to the cluster that it reaches first. The
 * endpoints relay the requests for a node whose advertised address does not answer here. Failures
 * are CommandExceptions. Thread-safe.
 */
public final class AdminClient {
  private static final int TIMEOUT_SECONDS = 3;

  /** Exceeds the time after which a node gives up on the metadata group. */
  private static final int COMMAND_TIMEOUT_SECONDS = 10;

  /** With more, requests could time out while they wait for this process's CPU. */
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 64;

  /** A load balancer may pick a stopped node for one connection, and another for the next. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private static final String ADDRESS_IN_USE =
      "is down, and %s answers at its address. Stop that one, and start this node from its own data directory.";

  private final Credentials credentials;
  private final boolean comparesEndpoints;

  /** The route on which each node answered last, by node ID. */
  private final Map<Integer, NodeRoute> routes = new ConcurrentHashMap<>();

  /** Limits {@link #probeSlowAddresses} to one timeout for each command. */
  private volatile boolean hasProbedSlowAddresses;

  /** One of those addresses has answered, or has refused this command's credentials. */
  private volatile boolean reachesSlowAddress;

  /** The endpoints that relay requests, starting with the one that answered last. */
  private volatile List<String> relayEndpoints = List.of();

  /** Null until the first map has arrived. Every later request names it. */
  private volatile @Nullable String clusterId;

  /** For a local cluster, whose endpoints need no comparison and whose nodes need no relay. */
  public AdminClient(Credentials credentials) {
    this.credentials = credentials;
    comparesEndpoints = false;
  }

  AdminClient(EndpointOptions options) {
    credentials = options.loadCredentials();
    comparesEndpoints = true;
    relayEndpoints = List.copyOf(options.getEndpoints());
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
        return new NodeReplies(
            newerMap, replies.statuses(), replies.failures(), replies.unreachableIds());
      }
      replies = queryNodes(newerMap);
    }
  }

  /**
   * Returns the map of replies if no node has a newer one. If no such node returns it, this also
   * adds their failures to replies.
   */
  private ClusterMap fetchNewerMap(NodeReplies replies) {
    Map<Integer, String> failures = new HashMap<>();
    for (int nodeId : replies.listNodeIdsWithNewerMap()) {
      try {
        return callMember(
            replies.map(),
            nodeId,
            stub -> stub.getStoredMap(ClusterMapRequest.getDefaultInstance()));
      } catch (CommandException e) {
        // The next node may still run.
        failures.put(
            nodeId,
            "has a newer cluster map than version %d, but did not return it (%s). This report may be outdated; use another endpoint."
                .formatted(replies.map().getVersion(), e.getMessage()));
      }
    }
    failures.forEach(replies.failures()::putIfAbsent);
    return replies.map();
  }

  /** Returns the status of each node of map that answers, by ID. */
  Map<Integer, NodeStatus> fetchNodeStatuses(ClusterMap map) {
    return queryNodes(map).statuses();
  }

  private NodeReplies queryNodes(ClusterMap map) {
    var replies =
        new NodeReplies(
            map,
            new ConcurrentHashMap<>(),
            new ConcurrentHashMap<>(),
            ConcurrentHashMap.newKeySet());
    List<Integer> memberIds =
        map.getNodesList().stream()
            .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
            .map(NodeDescriptor::getNodeId)
            .toList();
    Map<Integer, RouteSearch.Result> results = new ConcurrentHashMap<>();
    runConcurrently(memberIds, nodeId -> results.put(nodeId, searchRoute(map, nodeId)));
    long directCount = results.values().stream().filter(RouteSearch.Result::isDirect).count();
    if (directCount == 1 && !hasProbedSlowAddresses) {
      probeSlowAddresses(map, results);
    }
    runConcurrently(
        memberIds,
        nodeId -> recordResult(nodeId, requireNonNull(results.get(nodeId)), directCount, replies));
    return replies;
  }

  /** Tells a firewall that admits one node from nodes for which a relay has only answered first. */
  private void probeSlowAddresses(ClusterMap map, Map<Integer, RouteSearch.Result> results) {
    List<Integer> slowIds =
        results.entrySet().stream()
            .filter(entry -> !entry.getValue().isDirect())
            .filter(entry -> entry.getValue().findDirectFailure().isEmpty())
            .map(Map.Entry::getKey)
            .limit(MAX_CONCURRENT_REQUEST_COUNT)
            .toList();
    runConcurrently(
        slowIds,
        nodeId -> {
          hasProbedSlowAddresses = true;
          Optional<RuntimeException> failure = probeAdvertisedAddress(map, nodeId);
          if (failure.isEmpty() || explainRefusal(failure.get()).isPresent()) {
            reachesSlowAddress = true;
          }
        });
  }

  private static void runConcurrently(Collection<Integer> nodeIds, IntConsumer task) {
    try (var executor =
        Executors.newFixedThreadPool(MAX_CONCURRENT_REQUEST_COUNT, Thread.ofVirtual().factory())) {
      nodeIds.forEach(nodeId -> executor.execute(() -> task.accept(nodeId)));
    }
  }

  /**
   * Adds what is known of nodeId to replies. A relay's answer hides no failure of the advertised
   * address, which clients use.
   *
   * @param directCount the nodes that have answered at their advertised addresses
   */
  private void recordResult(
      int nodeId, RouteSearch.Result result, long directCount, NodeReplies replies) {
    ClusterMap map = replies.map();
    // On another network, the advertised address may belong to an unrelated machine.
    boolean isOnClientNetwork = directCount > 0 || hasAdvertisedEndpoint(map);
    // A firewall may admit this machine to only one node.
    boolean expectsDirectAnswer =
        directCount > 1
            || reachesSlowAddress
            || relayEndpoints.contains(map.getNodes(nodeId).getClientAddress());
    Optional<RuntimeException> directFailure = result.findDirectFailure();
    // mutation operator-relay-hides-failure: replace condition with `false`
    if (expectsDirectAnswer && !result.isDirect() && directFailure.isEmpty()) {
      directFailure = probeAdvertisedAddress(map, nodeId);
    }
    directFailure = directFailure.filter(_ -> isOnClientNetwork);
    Optional<String> refusal = directFailure.flatMap(AdminClient::explainRefusal);
    Optional<RouteSearch.Success> success = result.findSuccess();
    Optional<String> explanation;
    if (success.isPresent()) {
      replies.statuses().put(nodeId, success.get().status());
      explanation =
          directFailure
              .filter(_ -> expectsDirectAnswer)
              .map(
                  failure ->
                      "runs, but answers only through another node (%s). Check the firewall and the setting of its advertised client address."
                          .formatted(failure.getMessage()));
    } else {
      explanation = directFailure.flatMap(this::explainForeignNode);
      if (!result.provesNodeDown() && (refusal.isPresent() || !isOnClientNetwork)) {
        replies.unreachableIds().add(nodeId);
      }
    }
    refusal.or(() -> explanation).ifPresent(text -> replies.failures().put(nodeId, text));
  }

  /** Returns the failure of the direct route, or makes that the remembered route. */
  private Optional<RuntimeException> probeAdvertisedAddress(ClusterMap map, int nodeId) {
    NodeRoute route = NodeRoute.createDirect(map, nodeId);
    try {
      probeRoute(route, createProbeDeadline(map));
      routes.put(nodeId, route);
      return Optional.empty();
    } catch (CommandException | WrongNodeException e) {
      return Optional.of(e);
    }
  }

  private boolean hasAdvertisedEndpoint(ClusterMap map) {
    Set<String> endpoints = Set.copyOf(relayEndpoints);
    return endpoints.isEmpty()
        || map.getNodesList().stream().anyMatch(n -> endpoints.contains(n.getClientAddress()));
  }

  /** Returns the cause and the remedy, if another node answered at an advertised address. */
  private Optional<String> explainForeignNode(RuntimeException failure) {
    if (failure instanceof WrongNodeException wrongNode) {
      return Optional.of(ADDRESS_IN_USE.formatted("node " + wrongNode.actualNodeId));
    } else if (ClusterIdHeader.isFromOtherCluster(failure, clusterId)) {
      return Optional.of(ADDRESS_IN_USE.formatted("a node of another cluster"));
    }
    return Optional.empty();
  }

  /** Returns the cause and the remedy, if a running node and this command did not authenticate. */
  private static Optional<String> explainRefusal(RuntimeException failure) {
    // mutation operator-refused-token: delete `Status.Code.UNAUTHENTICATED,
    // Status.Code.PERMISSION_DENIED`
    // mutation operator-rejected-certificate: replace `CertificateException.class::isInstance` with
    // `_ -> false`
    if (Throwables.getCausalChain(failure).stream()
        .anyMatch(CertificateException.class::isInstance)) {
      return Optional.of(
          "has an expired or untrusted certificate (%s). Renew it with 'cedartx security add-node' before any restart."
              .formatted(RootCauses.describeRootCause(failure)));
    } else if (List.of(Status.Code.UNAUTHENTICATED, Status.Code.PERMISSION_DENIED)
        .contains(Status.fromThrowable(failure).getCode())) {
      return Optional.of(
          "runs, but refuses this command's token. Copy the current file 'tokens' to it.");
    }
    return Optional.empty();
  }

  /** Asks nodeId for its status on all routes, and remembers the first on which it answers. */
  private RouteSearch.Result searchRoute(ClusterMap map, int nodeId) {
    Deadline deadline = createProbeDeadline(map);
    List<NodeRoute> candidates =
        moveToFront(routes.get(nodeId), NodeRoute.listRoutes(map, nodeId, relayEndpoints));
    RouteSearch.Result result =
        RouteSearch.probeRoutes(candidates, route -> probeRoute(route, deadline));
    // After a refusal the next search must see it again, and loses no time by that.
    boolean isRefused = result.findDirectFailure().flatMap(AdminClient::explainRefusal).isPresent();
    result
        .findSuccess()
        .filter(_ -> !isRefused)
        .ifPresentOrElse(
            success -> routes.put(nodeId, success.route()), () -> routes.remove(nodeId));
    return result;
  }

  private static Deadline createProbeDeadline(ClusterMap map) {
    int timeoutMillis =
        Math.max(
            TIMEOUT_SECONDS * 1_000,
            LinkTimeouts.computeForCluster(map.getNodesCount()).responseMillis());
    return Deadline.after(timeoutMillis, MILLISECONDS);
  }

  private NodeStatus probeRoute(NodeRoute route, Deadline deadline) {
    Function<CedartxAdminGrpc.CedartxAdminBlockingStub, NodeStatus> call =
        stub -> stub.withDeadline(deadline).getNodeStatus(NodeStatusRequest.getDefaultInstance());
    // Without the route's headers, another member at the address names itself instead of relaying.
    NodeStatus status =
        route.isDirect()
            ? callNode(route.address(), call.compose(AdminClient::createStub))
            : callRoute(route, call);
    // A node that is starting has no map, and may not know its ID.
    if (status.getNodeId() != route.nodeId() && status.getMapVersion() != 0) {
      throw new WrongNodeException(route, status.getNodeId());
    }
    return status;
  }

  /**
   * Makes one call on nodeId of map, directly or through a relay. No other node executes it.
   *
   * @param call must be idempotent; may set a deadline other than that of {@link #TIMEOUT_SECONDS}
   */
  public <T> T callMember(
      ClusterMap map, int nodeId, Function<CedartxAdminGrpc.CedartxAdminBlockingStub, T> call) {
    NodeRoute route = routes.get(nodeId);
    if (route == null) {
      route = findRoute(map, nodeId);
    }
    try {
      return callRoute(route, call);
    } catch (CommandException e) {
      routes.remove(nodeId, route);
      throw e;
    }
  }

  /**
   * Like callMember, on many nodes at once. Returns the responses by node ID.
   *
   * @param failures receives the message of each failed call; must be thread-safe
   */
  <T> Map<Integer, T> callMembers(
      ClusterMap map,
      Collection<Integer> nodeIds,
      Function<CedartxAdminGrpc.CedartxAdminBlockingStub, T> call,
      Map<Integer, String> failures) {
    Map<Integer, T> responses = new ConcurrentSkipListMap<>();
    runConcurrently(
        nodeIds,
        nodeId -> {
          try {
            responses.put(nodeId, callMember(map, nodeId, call));
          } catch (CommandException e) {
            failures.put(nodeId, String.valueOf(e.getMessage()));
          }
        });
    return responses;
  }

  private NodeRoute findRoute(ClusterMap map, int nodeId) {
    List<String> failures = new ArrayList<>();
    for (RouteSearch.Attempt attempt : searchRoute(map, nodeId).attempts()) {
      switch (attempt) {
        case RouteSearch.Success success -> {
          return success.route();
        }
        case RouteSearch.Failure failure ->
            failures.add(String.valueOf(failure.cause().getMessage()));
      }
    }
    throw new CommandException(
        "node %d does not answer: %s"
            .formatted(nodeId, String.join("; ", failures.stream().distinct().limit(2).toList())));
  }

  private <T> T callRoute(
      NodeRoute route, Function<CedartxAdminGrpc.CedartxAdminBlockingStub, T> call) {
    return retryWhileUnavailable(
        () ->
            callNode(
                route.address(), channel -> call.apply(createStub(route.attachHeaders(channel)))));
  }

  private static <T> T retryWhileUnavailable(Supplier<T> call) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return call.get();
      } catch (CommandException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT
            || Status.fromThrowable(e).getCode() != Status.Code.UNAVAILABLE
            || NodeRoute.provesNodeDown(e)) {
          throw e;
        }
      }
    }
  }

  private static <T> List<T> moveToFront(@Nullable T first, List<T> elements) {
    return Stream.concat(Stream.ofNullable(first), elements.stream()).distinct().toList();
  }

  /** Returns the status of whichever node answers at endpoint. */
  public NodeStatus fetchNodeStatus(String endpoint) {
    return callNode(
        endpoint,
        channel -> createStub(channel).getNodeStatus(NodeStatusRequest.getDefaultInstance()));
  }

  void setDraining(ClusterMap map, int nodeId, boolean draining) {
    NodeStatus status =
        callMember(map, nodeId, stub -> stub.getNodeStatus(NodeStatusRequest.getDefaultInstance()));
    var request =
        SetDrainingRequest.newBuilder()
            .setDraining(draining)
            .setObservedStatus(ObservedStatuses.extractFrom(status))
            .build();
    try {
      var _ = callMember(map, nodeId, stub -> stub.setDraining(request));
    } catch (CommandException e) {
      throw isUnanswered(e) ? createUnknownOutcome(String.valueOf(e.getMessage()), e) : e;
    }
  }

  /** Returns whether the request of a call that has ended with failure may take effect. */
  static boolean isUnanswered(RuntimeException failure) {
    return switch (Status.fromThrowable(failure).getCode()) {
      case FAILED_PRECONDITION,
          INVALID_ARGUMENT,
          NOT_FOUND,
          PERMISSION_DENIED,
          UNAUTHENTICATED,
          UNIMPLEMENTED ->
          false;
      default -> true;
    };
  }

  private static CommandException createUnknownOutcome(String reason, CommandException cause) {
    return new CommandException(
        "the outcome is unknown, so repeat or reverse the command: " + reason, cause);
  }

  /** Returns a map that reflects command. */
  public ClusterMap changeMembership(List<String> endpoints, MembershipCommand.Builder command) {
    for (int attemptCount = 1; ; attemptCount++) {
      ClusterMap map = fetchClusterMap(endpoints);
      long baseVersion = (attemptCount == 1 ? map : fetchNodeReplies(map).map()).getVersion();
      try {
        return sendCommand(endpoints, command.clone().setBaseVersion(baseVersion).build());
      } catch (CommandException e) {
        // The map was from a node that lagged, or another command ran at the same time.
        if (attemptCount == MAX_ATTEMPT_COUNT
            || !String.valueOf(e.getMessage()).endsWith(MembershipCommands.CONFLICT_SUFFIX)) {
          throw e;
        }
      }
    }
  }

  /**
   * A refusal speaks for all sends, because the cluster then refuses the command's other copies.
   */
  private ClusterMap sendCommand(List<String> endpoints, MembershipCommand command) {
    var isInDoubt = new AtomicBoolean();
    try {
      return callAnyNode(
          endpoints,
          channel -> {
            try {
              return createStub(channel)
                  .withDeadlineAfter(COMMAND_TIMEOUT_SECONDS, SECONDS)
                  .changeMembership(command);
            } catch (StatusRuntimeException e) {
              isInDoubt.compareAndSet(false, isUnanswered(e));
              throw e;
            }
          });
    } catch (CommandException e) {
      boolean isRefused = Status.fromThrowable(e).getCode() == Status.Code.FAILED_PRECONDITION;
      throw isInDoubt.get() && !isRefused
          ? createUnknownOutcome(String.valueOf(e.getMessage()), e)
          : e;
    }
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
        T result = retryWhileUnavailable(() -> callNode(endpoint, call));
        if (relayEndpoints.contains(endpoint)) {
          relayEndpoints = moveToFront(endpoint, relayEndpoints);
        }
        return result;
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
      String cause = RootCauses.describeRootCause(e);
      throw new CommandException("the request to %s failed: %s".formatted(endpoint, cause), e);
    } finally {
      channel.shutdownNow();
    }
  }

  private static final class WrongNodeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int actualNodeId;

    WrongNodeException(NodeRoute route, int actualNodeId) {
      super("node %d answered at %s".formatted(actualNodeId, route.address()));
      this.actualNodeId = actualNodeId;
    }
  }
}
