package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Three scripted nodes and one shard, in virtual time. Node "n:0" is the preferred leader. */
final class FakeCluster implements Transport, Scheduler, ClientClock {
  static final Key NOTE = Steps.key("note/1", "a");
  static final ByteString TEXT = ByteString.copyFromUtf8("text");
  static final TransactionId ID = TransactionIds.createId(1, 2);
  static final List<Step> STEPS = List.of(Steps.add(NOTE, 1));
  static final Response COMMITTED =
      createResponse(
          Outcome.newBuilder().setStatus(TransactionStatus.COMMITTED).setCommitTimestamp(9));

  /** transfers is null on a main connection. */
  record Send(String endpoint, Request request, long nanos, Transfers transfers) {
    boolean isTransfer() {
      return transfers != null;
    }
  }

  private record Task(long nanos, long sequenceNumber, Runnable action) {}

  /** Every request except probes. */
  final List<Send> sends = new ArrayList<>();

  final Set<String> silentEndpoints = new HashSet<>();

  /** The endpoints whose cluster ID differs from that in mapResponse. */
  final Map<String, String> clusterIds = new HashMap<>();

  Listener listener;
  Response mapResponse = createMapResponse();

  /** The endpoints whose responses report that they do not reach the oracle. */
  final Set<String> isolatedEndpoints = new HashSet<>();

  final Transfers uploads = new Transfers();
  final Transfers downloads = new Transfers();
  private final Iterator<Transfers> unusedTransfers = Iterators.cycle(uploads, downloads);

  int disconnectCount;
  final List<String> disconnectedEndpoints = new ArrayList<>();

  /** Returns the response to a request, or null to leave it unanswered. */
  Function<Request, Response> handler = request -> null;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::nanos).thenComparingLong(Task::sequenceNumber));
  private long nowNanos;
  private long taskCount;

  static Response createResponse(Outcome.Builder outcome) {
    return Response.newBuilder().setOutcome(outcome).build();
  }

  CedartxClient createClient(ClientOptions options) {
    return new CedartxClient(options, new ClientEnvironment(this, this, this, new Random(1)));
  }

  CedartxClient createClient() {
    return createClient(ClientOptions.create(List.of("seed:1")));
  }

  /** Returns a client that already has the cluster map and a connection to each node. */
  CedartxClient createConnectedClient() {
    CedartxClient client = createClient();
    listener.onResponses("seed:1", List.of(createMapResponse()));
    for (int index = 0; index < 3; index++) {
      listener.onResponses("n:" + index, List.of(createMapResponse()));
    }
    return client;
  }

  void advanceMillis(long millis) {
    long endNanos = nowNanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.peek().nanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.nanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }

  <T> T getResult(CompletableFuture<T> future) {
    advanceMillis(40_000);
    assertThat(future).isDone();
    return future.join();
  }

  void assertFailure(CompletableFuture<?> future, Class<? extends Throwable> expected) {
    assertThatThrownBy(() -> getResult(future)).hasCauseInstanceOf(expected);
  }

  void respond(Send send, Response response) {
    Response.Builder reply = response.toBuilder().setRequestId(send.request().getRequestId());
    reply.setIsolated(isolatedEndpoints.contains(send.endpoint()));
    (send.isTransfer() ? send.transfers().listener : listener)
        .onResponses(send.endpoint(), List.of(reply.build()));
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void send(String endpoint, List<Request> requests) {
    requests.forEach(request -> handleSend(new Send(endpoint, request, nowNanos, null)));
  }

  private void handleSend(Send send) {
    Request request = send.request();
    String endpoint = send.endpoint();
    if (!request.hasGetClusterMap()) {
      sends.add(send);
    }
    if (!silentEndpoints.contains(endpoint)
        && !(send.isTransfer() && send.transfers().blockedEndpoints.contains(endpoint))) {
      Response response =
          request.hasGetClusterMap() ? getMapResponse(endpoint) : handler.apply(request);
      if (response != null) {
        schedule(1_000_000, () -> respond(send, response));
      }
    }
  }

  /** The connections for large messages. */
  final class Transfers implements Transport {
    /** The endpoints whose connection answers nothing until it is replaced. */
    final Set<String> blockedEndpoints = new HashSet<>();

    Listener listener;
    int disconnectCount;

    @Override
    public void start(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void send(String endpoint, List<Request> requests) {
      requests.forEach(request -> handleSend(new Send(endpoint, request, nowNanos, this)));
    }

    @Override
    public void disconnect(String endpoint) {
      disconnectCount++;
      blockedEndpoints.remove(endpoint);
    }
  }

  @Override
  public Transport createTransferTransport(Supplier<String> clusterIdSupplier) {
    return unusedTransfers.next();
  }

  @Override
  public void disconnect(String endpoint) {
    disconnectCount++;
    disconnectedEndpoints.add(endpoint);
    isolatedEndpoints.remove(endpoint); // As behind a load balancer.
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
  }

  @Override
  public void close() {}

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return nowNanos / 1_000_000;
  }

  Response getMapResponse(String endpoint) {
    Response.Builder response = mapResponse.toBuilder();
    if (clusterIds.containsKey(endpoint)) {
      response.getClusterMapBuilder().setClusterId(clusterIds.get(endpoint));
    }
    if (endpoint.startsWith("other:")) {
      response
          .getClusterMapBuilder()
          .getNodesBuilderList()
          .forEach(node -> node.setClientAddress("other:" + node.getNodeId()));
    }
    return response.build();
  }

  static Response createMapResponse() {
    var map =
        ClusterMap.newBuilder()
            .addShards(GroupPlacement.newBuilder().addAllNodeIds(List.of(0, 1, 2)));
    for (int index = 0; index < 3; index++) {
      map.addNodes(NodeDescriptor.newBuilder().setNodeId(index).setClientAddress("n:" + index));
    }
    return Response.newBuilder().setClusterMap(map).build();
  }
}
