package io.cedarleaf.tx.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests to nodes, which are named by HOST:PORT. All methods, and those of the listener,
 * run on the {@link Scheduler}. Messages may be lost, delayed, reordered and duplicated.
 */
public interface Transport {
  /** A serialized request. callNumber is 0 if it belongs to no call, as a probe does. */
  record SerializedRequest(ByteString bytes, long callNumber) {}

  /** Receives events, each in a later scheduler task than the send that caused it. */
  interface Listener {
    void onResponses(String endpoint, List<Response> responses);

    /** Returns whether the call has ended, so that its queued requests need not be sent. */
    default boolean isCallCompleted(long callNumber) {
      return false;
    }

    /** A part of a slowly transferred message has arrived, here or at the node. */
    default void onProgress(String endpoint) {}

    /** The connection broke or could not be made. Requests sent on it may still take effect. */
    void onDisconnected(String endpoint, String cause);

    /** Like onDisconnected, but one side did not accept the other's credentials. */
    default void onAccessDenied(String endpoint, String cause) {
      onDisconnected(endpoint, cause);
    }
  }

  /** Called once, by the constructing thread, before any other method. */
  void start(Listener listener);

  /** Sends requests without blocking, and connects first if necessary. */
  void send(String endpoint, List<Request> requests);

  /**
   * Like send, which it calls by default. The client calls this, as it keeps requests serialized.
   */
  default void sendSerialized(String endpoint, List<SerializedRequest> requests) {
    List<Request> parsedRequests = new ArrayList<>();
    for (SerializedRequest request : requests) {
      try {
        parsedRequests.add(Request.parseFrom(request.bytes()));
      } catch (InvalidProtocolBufferException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    send(endpoint, parsedRequests);
  }

  /**
   * Returns a transport with other connections, for large messages, or null if this one carries
   * them too. Only a node of the cluster that clusterIdSupplier names may execute its requests.
   */
  default @Nullable Transport createTransferTransport(Supplier<String> clusterIdSupplier) {
    return null;
  }

  /** Returns whether the nodes are known to accept Request.has_envelopes. Thread-safe. */
  default boolean acceptsEnvelopes() {
    return false;
  }

  /** Discards the connection to endpoint, if any, without telling the listener. */
  default void disconnect(String endpoint) {}

  /** Discards all connections. */
  default void close() {}
}
