package io.cedarleaf.tx.client;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** One ExecuteStream call per node. Network threads hand over whole batches to the scheduler. */
final class GrpcTransport implements Transport {
  /** A batch ends at this size, so only a single larger request makes a larger message. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /**
   * Requests that the dispatcher has given up on stay queued, so the queues together have a bound.
   */
  private static final long MAX_QUEUED_BYTES = 512L << 20;

  /** Response batches that may wait for the scheduler before flow control stops the node. */
  private static final int MAX_PENDING_BATCH_COUNT = 256;

  /** Each renewal of that allowance is a task for a network thread, so it covers many batches. */
  private static final int RENEWAL_BATCH_COUNT = 64;

  /** A fixed window turns off the pings with which gRPC tunes it, each of which is two packets. */
  private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;

  private final Scheduler scheduler;
  private final Credentials credentials;
  private final Map<String, Connection> connections = new LinkedHashMap<>();

  private long totalQueuedBytes;

  @SuppressWarnings("NullAway.Init") // Set by start.
  private Listener listener;

  GrpcTransport(Scheduler scheduler, Credentials credentials) {
    this.scheduler = scheduler;
    this.credentials = credentials;
  }

  static ManagedChannel createChannel(String endpoint, Credentials credentials) {
    return NetworkThreads.assignThreads(credentials.createChannelBuilder(endpoint))
        .directExecutor()
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .disableRetry()
        .disableServiceConfigLookUp()
        .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
        .build();
  }

  static String formatStatus(Status status) {
    Throwable cause = status.getCause();
    return status.getCode()
        + ": "
        + (cause == null ? status.getDescription() : Throwables.getRootCause(cause).getMessage());
  }

  /** Returns whether other credentials are needed, so that a retry would fail in the same way. */
  static boolean isAccessDenied(Status status) {
    Throwable cause = status.getCause();
    return status.getCode() == Status.Code.UNAUTHENTICATED
        || status.getCode() == Status.Code.PERMISSION_DENIED
        || (cause != null
            && Throwables.getCausalChain(cause).stream()
                .anyMatch(CertificateException.class::isInstance));
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void send(String endpoint, List<Request> requests) {
    sendSerialized(endpoint, Lists.transform(requests, Request::toByteString));
  }

  @Override
  public void sendSerialized(String endpoint, List<ByteString> requests) {
    Connection connection = connections.get(endpoint);
    if (connection == null) {
      try {
        connection = new Connection(endpoint);
      } catch (IllegalArgumentException | IllegalStateException exception) {
        scheduler.schedule(
            0,
            () -> listener.onDisconnected(endpoint, "cannot connect: " + exception.getMessage()));
        return;
      }
      connections.put(endpoint, connection);
      connection.call.start(connection, new Metadata());
      connection.call.request(MAX_PENDING_BATCH_COUNT);
    }
    connection.enqueueRequests(requests);
  }

  @Override
  public void disconnect(String endpoint) {
    Connection connection = connections.remove(endpoint);
    if (connection != null) {
      totalQueuedBytes -= connection.queuedBytes;
      connection.channel.shutdownNow();
    }
  }

  @Override
  public void close() {
    List.copyOf(connections.keySet()).forEach(this::disconnect);
  }

  /** Has a channel of its own, so that gRPC's reconnection backoff never delays its successor. */
  private final class Connection extends ClientCall.Listener<ResponseBatch> {
    private final String endpoint;
    private final ManagedChannel channel;
    private final ClientCall<RequestBatch, ResponseBatch> call;
    private final Queue<ByteString> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long receivedCount;

    Connection(String endpoint) {
      this.endpoint = endpoint;
      channel = createChannel(endpoint, credentials);
      call = channel.newCall(CedartxGrpc.getExecuteStreamMethod(), CallOptions.DEFAULT);
    }

    @Override
    public void onMessage(ResponseBatch batch) {
      scheduleIfCurrent(
          () -> {
            if (++receivedCount % RENEWAL_BATCH_COUNT == 0) {
              call.request(RENEWAL_BATCH_COUNT);
            }
            listener.onResponses(endpoint, batch.getResponsesList());
          });
    }

    @Override
    public void onReady() {
      scheduleIfCurrent(this::writeBatches);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (!isAccessDenied(status)) {
        scheduleFailure(formatStatus(status));
        return;
      }
      scheduleIfCurrent(
          () -> {
            disconnect(endpoint);
            listener.onAccessDenied(endpoint, formatStatus(status));
          });
    }

    private void enqueueRequests(List<ByteString> requests) {
      for (ByteString request : requests) {
        queue.add(request);
        addQueuedBytes(request.size());
      }
      writeBatches();
      if (totalQueuedBytes > MAX_QUEUED_BYTES) {
        Collections.max(connections.values(), Comparator.comparingLong(other -> other.queuedBytes))
            .scheduleFailure("the send queues exceed " + MAX_QUEUED_BYTES + " bytes");
      }
    }

    private void addQueuedBytes(long sizeBytes) {
      queuedBytes += sizeBytes;
      totalQueuedBytes += sizeBytes;
    }

    private void writeBatches() {
      while (!queue.isEmpty() && call.isReady()) {
        // As an unknown field, the requests are written without being parsed again.
        var requests = UnknownFieldSet.Field.newBuilder();
        long batchBytes = 0;
        do {
          ByteString request = queue.remove();
          requests.addLengthDelimited(request);
          batchBytes += request.size();
        } while (!queue.isEmpty() && batchBytes + queue.element().size() <= MAX_BATCH_BYTES);
        addQueuedBytes(-batchBytes);
        UnknownFieldSet fields =
            UnknownFieldSet.newBuilder()
                .addField(RequestBatch.REQUESTS_FIELD_NUMBER, requests.build())
                .build();
        call.sendMessage(RequestBatch.newBuilder().setUnknownFields(fields).build());
      }
    }

    private void scheduleFailure(String cause) {
      scheduleIfCurrent(
          () -> {
            disconnect(endpoint);
            listener.onDisconnected(endpoint, cause);
          });
    }

    private void scheduleIfCurrent(Runnable task) {
      scheduler.schedule(
          0,
          () -> {
            if (equals(connections.get(endpoint))) {
              task.run();
            }
          });
    }
  }
}
