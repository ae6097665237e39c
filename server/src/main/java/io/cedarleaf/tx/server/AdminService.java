package io.cedarleaf.tx.server;

import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.TrustDiskRequest;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers operator requests and health checks by querying the event loops. */
final class AdminService extends CedartxAdminGrpc.CedartxAdminImplBase {
  private static final Logger logger = LoggerFactory.getLogger(AdminService.class);

  private record LoopStatus(List<ReplicaStatus> replicas, Map<String, Long> eventCounts) {}

  private final int nodeId;
  private volatile @Nullable LoopGroup loops;
  private volatile boolean stopping;

  AdminService(int nodeId) {
    this.nodeId = nodeId;
  }

  void attachLoops(LoopGroup startedLoops) {
    loops = startedLoops;
  }

  void markStopping() {
    stopping = true;
  }

  @Override
  public void getNodeStatus(NodeStatusRequest request, StreamObserver<NodeStatus> observer) {
    var _ =
        collectStatus()
            .thenAccept(
                status -> {
                  observer.onNext(status);
                  observer.onCompleted();
                });
  }

  @Override
  public void trustDisk(TrustDiskRequest request, StreamObserver<NodeStatus> observer) {
    LoopGroup current = loops;
    if (current == null) {
      observer.onError(Status.UNAVAILABLE.withDescription("the node is starting").asException());
      return;
    }
    logger.warn("An operator declared this node's disk current");
    current.getThreads().forEach(thread -> thread.runOnLoop(NodeLoop::trustDisk));
    getNodeStatus(NodeStatusRequest.getDefaultInstance(), observer);
  }

  CompletableFuture<Boolean> checkReadiness() {
    LoopGroup current = loops;
    return current == null || stopping
        ? CompletableFuture.completedFuture(false)
        : current.queryLoops(NodeLoop::isReady).thenApply(results -> !results.contains(false));
  }

  /** Returns the status, which has no replicas while the node is starting. */
  CompletableFuture<NodeStatus> collectStatus() {
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    var status = NodeStatus.newBuilder().setNodeId(nodeId).setCpuTimeNanos(cpuTime.toNanos());
    LoopGroup current = loops;
    if (current == null) {
      return CompletableFuture.completedFuture(status.build());
    }
    status.putEventCounts(
        "frame_dropped",
        current.getThreads().stream().mapToLong(LoopThread::getDroppedFrameCount).sum());
    return current.queryLoops(AdminService::readLoopStatus).thenApply(l -> mergeStatus(status, l));
  }

  private static LoopStatus readLoopStatus(NodeLoop loop) {
    Map<String, Long> counts = new HashMap<>();
    loop.addEventCounts(counts);
    return new LoopStatus(loop.getReplicaStatuses(), counts);
  }

  private static NodeStatus mergeStatus(NodeStatus.Builder status, List<LoopStatus> loops) {
    for (LoopStatus loop : loops) {
      loop.eventCounts()
          .forEach(
              (name, count) ->
                  status.putEventCounts(name, status.getEventCountsOrDefault(name, 0) + count));
    }
    loops.stream()
        .flatMap(loop -> loop.replicas().stream())
        .sorted(Comparator.comparingInt(ReplicaStatus::getGroup))
        .forEach(status::addReplicas);
    return status.build();
  }
}
