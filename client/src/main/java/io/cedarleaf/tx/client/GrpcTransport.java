package io.cedarleaf.tx.client;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.protobuf.UnknownFieldSet;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.MessageValues;
import io.cedarleaf.tx.api.RootCauses;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.lang.System.Logger.Level;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One ExecuteStream call per node. Network threads hand over whole batches to the scheduler. */
final class GrpcTransport implements Transport {
  /**
   * A batch ends at this size, so only a single larger request makes a larger message. A node
   * answers only whole batches, so one that outlasts a probe's timeout on a slow link makes the
   * node look unavailable. The size also keeps a batch below {@link
   * Limits#MAX_BATCH_REQUEST_COUNT}.
   */
  // mutation client-batch-count: replace `32 << 10` with `1 << 20`
  private static final int MAX_BATCH_BYTES = 32 << 10;

  /**
   * A completed call's requests are dropped only at the head of a queue, so the queues together
   * have a bound.
   */
  private static final long MAX_QUEUED_BYTES = 512L << 20;

  /** Response batches that may wait for the scheduler before flow control stops the node. */
  private static final int MAX_PENDING_BATCH_COUNT = 256;

  /** Each renewal of that allowance is a task for a network thread, so it covers many batches. */
  private static final int RENEWAL_BATCH_COUNT = 64;

  /** A fixed window turns off the pings with which gRPC tunes it, each of which is two packets. */
  private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;

  /** A message that takes longer than this to arrive is reported in parts, at this interval. */
  private static final long PROGRESS_INTERVAL_NANOS = 50_000_000;

  /** A node withholds a larger result on a main connection. This takes 0.1 s at 20 Mbit/s. */
  private static final int MAX_MAIN_RESULT_BYTES = 256 << 10;

  private static final Metadata.Key<String> MAX_RESULT_BYTES =
      Metadata.Key.of(Headers.MAX_RESULT_BYTES, Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> UPLOAD_PROGRESS =
      Metadata.Key.of(Headers.UPLOAD_PROGRESS, Metadata.ASCII_STRING_MARSHALLER);

  private static final Pattern PROXY_RESET_PATTERN =
      Pattern.compile("RST_STREAM|HTTP status code (408|413)");
  private static final String PROXY_ADVICE =
      ". A proxy may limit the bytes or the duration of a call; nginx needs client_max_body_size 0."
          + " See 'Proxies' in docs/deployment.md";

  private final AtomicBoolean hasLoggedProxyReset = new AtomicBoolean();
  private static final Metadata.Key<String> ENVELOPES =
      Metadata.Key.of(Headers.ENVELOPES, Metadata.ASCII_STRING_MARSHALLER);

  private final Scheduler scheduler;
  private final Credentials credentials;

  /** Null unless this transport carries the large messages. */
  private final @Nullable Supplier<String> transferClusterId;

  private final Map<String, NodeStream> connections = new LinkedHashMap<>();

  /** Without it, the nodes send and get plain values. */
  private final boolean hasCodec = ValueEnvelope.hasCodec();

  private long totalQueuedBytes;

  /** The answer of the node of the newest connection. A node before 0.8.0 gives none. */
  private volatile boolean acceptsEnvelopes;

  @SuppressWarnings("NullAway.Init") // Set by start.
  private Listener listener;

  GrpcTransport(Scheduler scheduler, Credentials credentials) {
    this(scheduler, credentials, null);
  }

  private GrpcTransport(
      Scheduler scheduler, Credentials credentials, @Nullable Supplier<String> transferClusterId) {
    this.scheduler = scheduler;
    this.transferClusterId = transferClusterId;
    this.credentials = credentials;
  }

  static ManagedChannel createChannel(String endpoint, Credentials credentials) {
    return NetworkThreads.assignThreads(credentials.createChannelBuilder(endpoint))
        .directExecutor()
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .disableRetry()
        .disableServiceConfigLookUp()
        .maxInboundMessageSize(Limits.MAX_FEED_MESSAGE_BYTES)
        .build();
  }

  static String formatStatus(Status status) {
    Throwable cause = status.getCause();
    return status.getCode()
        + ": "
        + (cause == null ? status.getDescription() : RootCauses.describeRootCause(cause));
  }

  /** A node ends a call with a status. A proxy resets it, or answers with an HTTP error. */
  private static boolean isProxyReset(Status status) {
    return PROXY_RESET_PATTERN.matcher(String.valueOf(status.getDescription())).find();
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
    sendSerialized(
        endpoint,
        Lists.transform(requests, request -> new SerializedRequest(request.toByteString(), 0)));
  }

  @Override
  public void sendSerialized(String endpoint, List<SerializedRequest> requests) {
    NodeStream connection = connections.get(endpoint);
    if (connection == null) {
      try {
        connection = new NodeStream(endpoint);
      } catch (Throwable exception) {
        // The application's suppliers of credentials can throw anything.
        scheduler.schedule(
            0,
            () -> listener.onDisconnected(endpoint, "cannot connect: " + exception.getMessage()));
        return;
      }
      connections.put(endpoint, connection);
      var headers = new Metadata();
      headers.put(UPLOAD_PROGRESS, "true");
      if (hasCodec) {
        headers.put(ENVELOPES, "true");
      }
      if (transferClusterId == null) {
        headers.put(MAX_RESULT_BYTES, Integer.toString(MAX_MAIN_RESULT_BYTES));
      } else {
        // mutation client-transfer-cluster: delete statement
        headers.put(ClusterIdHeader.KEY, transferClusterId.get());
      }
      connection.call.start(connection, headers);
      connection.call.request(MAX_PENDING_BATCH_COUNT);
    }
    connection.enqueueRequests(requests);
  }

  @Override
  public Transport createTransferTransport(Supplier<String> clusterIdSupplier) {
    return new GrpcTransport(scheduler, credentials, clusterIdSupplier);
  }

  @Override
  public boolean acceptsEnvelopes() {
    return acceptsEnvelopes;
  }

  @Override
  public void disconnect(String endpoint) {
    NodeStream connection = connections.remove(endpoint);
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
  private final class NodeStream extends ClientCall.Listener<ResponseBatch> {
    private final String endpoint;
    private final ManagedChannel channel;
    private final ClientCall<RequestBatch, ResponseBatch> call;
    private final Queue<SerializedRequest> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long receivedCount;

    /** Only the network thread uses it. */
    private boolean receivesEnvelopes;

    NodeStream(String endpoint) {
      this.endpoint = endpoint;
      channel = createChannel(endpoint, credentials);
      var tracerFactory =
          new ClientStreamTracer.Factory() {
            @Override
            public ClientStreamTracer newClientStreamTracer(
                ClientStreamTracer.StreamInfo info, Metadata headers) {
              return new ProgressTracer();
            }
          };
      call =
          channel.newCall(
              CedartxGrpc.getExecuteStreamMethod(),
              CallOptions.DEFAULT.withStreamTracerFactory(tracerFactory));
    }

    /** Runs on the connection's network thread. */
    private final class ProgressTracer extends ClientStreamTracer {
      private long nextReportNanos;

      @Override
      public void inboundMessage(int sequenceNumber) {
        nextReportNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
      }

      @Override
      public void inboundWireSize(long sizeBytes) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextReportNanos >= 0) {
          nextReportNanos = nowNanos + PROGRESS_INTERVAL_NANOS;
          scheduleIfCurrent(() -> listener.onProgress(endpoint));
        }
      }
    }

    @Override
    public void onHeaders(Metadata headers) {
      receivesEnvelopes = hasCodec && headers.containsKey(ENVELOPES);
      acceptsEnvelopes = receivesEnvelopes;
    }

    @Override
    public void onMessage(ResponseBatch batch) {
      List<Response> responses =
          receivesEnvelopes
              ? List.copyOf(
                  Lists.transform(batch.getResponsesList(), MessageValues::decodeResponse))
              : batch.getResponsesList();
      scheduleIfCurrent(
          () -> {
            if (++receivedCount % RENEWAL_BATCH_COUNT == 0) {
              call.request(RENEWAL_BATCH_COUNT);
            }
            if (responses.isEmpty()) {
              listener.onProgress(endpoint);
            } else {
              listener.onResponses(endpoint, responses);
            }
          });
    }

    @Override
    public void onReady() {
      scheduleIfCurrent(this::writeBatches);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (isProxyReset(status)) {
        String cause = formatStatus(status) + PROXY_ADVICE;
        if (!hasLoggedProxyReset.getAndSet(true)) {
          System.getLogger(CedartxClient.class.getName())
              .log(Level.WARNING, endpoint + ": " + cause);
        }
        scheduleFailure(cause);
        return;
      }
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

    private void enqueueRequests(List<SerializedRequest> requests) {
      for (SerializedRequest request : requests) {
        queue.add(request);
        addQueuedBytes(request.bytes().size());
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
        while (!queue.isEmpty()
            && (batchBytes == 0
                || batchBytes + queue.element().bytes().size() <= MAX_BATCH_BYTES)) {
          SerializedRequest request = queue.remove();
          addQueuedBytes(-request.bytes().size());
          // mutation client-completed-requests: replace condition with `request.callNumber() >= 0`
          if (!listener.isCallCompleted(request.callNumber())) {
            requests.addLengthDelimited(request.bytes());
            batchBytes += request.bytes().size();
          }
        }
        if (batchBytes == 0) {
          return;
        }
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
