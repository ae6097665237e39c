package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.Headers;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import org.jspecify.annotations.Nullable;

/** Restricts the calls on a gRPC channel to one cluster. */
public final class ClusterIdHeader {
  static final Metadata.Key<String> KEY =
      Metadata.Key.of(Headers.CLUSTER_ID, Metadata.ASCII_STRING_MARSHALLER);

  private ClusterIdHeader() {}

  /**
   * Returns a channel whose calls fail in every cluster but clusterId, or channel if that is null.
   */
  public static Channel attachHeader(Channel channel, @Nullable String clusterId) {
    if (clusterId == null) {
      return channel;
    }
    var headers = new Metadata();
    headers.put(KEY, clusterId);
    return ClientInterceptors.intercept(
        channel, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  /** Returns whether failure is the response of a node that does not belong to clusterId. */
  public static boolean isFromOtherCluster(Throwable failure, @Nullable String clusterId) {
    Metadata trailers = Status.trailersFromThrowable(failure);
    return clusterId != null
        && trailers != null
        && trailers.containsKey(KEY)
        && !clusterId.equals(trailers.get(KEY));
  }
}
