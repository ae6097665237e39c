package io.cedarleaf.tx.client;

import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.api.proto.TrustDiskRequest;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Operator requests to one node. */
final class GrpcAdmin {
  private GrpcAdmin() {}

  static CompletableFuture<NodeStatus> getNodeStatus(String endpoint, Duration timeout) {
    return callNode(
        endpoint, timeout, stub -> stub.getNodeStatus(NodeStatusRequest.getDefaultInstance()));
  }

  static CompletableFuture<NodeStatus> trustDisk(String endpoint, Duration timeout) {
    return callNode(
        endpoint, timeout, stub -> stub.trustDisk(TrustDiskRequest.getDefaultInstance()));
  }

  private static CompletableFuture<NodeStatus> callNode(
      String endpoint,
      Duration timeout,
      Function<CedartxAdminGrpc.CedartxAdminFutureStub, ListenableFuture<NodeStatus>> method) {
    ManagedChannel channel = GrpcTransport.createChannel(endpoint);
    var result = new CompletableFuture<NodeStatus>();
    Futures.addCallback(
        method.apply(
            CedartxAdminGrpc.newFutureStub(channel)
                .withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS)),
        new FutureCallback<NodeStatus>() {
          @Override
          public void onSuccess(@Nullable NodeStatus status) {
            channel.shutdown();
            result.complete(status);
          }

          @Override
          public void onFailure(Throwable failure) {
            channel.shutdown();
            result.completeExceptionally(
                new UnavailableException(
                    endpoint + ": " + GrpcTransport.formatStatus(Status.fromThrowable(failure))));
          }
        },
        result.defaultExecutor());
    return result;
  }
}
