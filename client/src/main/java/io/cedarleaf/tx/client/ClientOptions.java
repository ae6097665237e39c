package io.cedarleaf.tx.client;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.cedarleaf.tx.api.Limits;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a client. Start from {@link #create}.
 *
 * @param endpoints HOST:PORT of one or more nodes; the others are discovered
 * @param timeout the deadline of one request, resends included (10 s)
 * @param runTimeout how long {@code run} keeps starting reruns after conflicts (30 s)
 * @param maxOutstandingRequests further requests are refused with OVERLOADED (by the heap: 100,000
 *     to 400,000)
 * @param maxOutstandingBytes the same bound on the encoded size of requests (by the heap: 48 to 256
 *     MiB)
 * @param interceptor sees every logical request
 * @param credentials for TLS and authentication (none)
 * @param batchDelay how long a request of a busy client waits for others to share a packet (0.5 ms)
 * @param clusterId the only cluster to use, or null for the one on which the endpoints agree
 */
public record ClientOptions(
    List<String> endpoints,
    Duration timeout,
    Duration runTimeout,
    int maxOutstandingRequests,
    long maxOutstandingBytes,
    RequestInterceptor interceptor,
    Credentials credentials,
    Duration batchDelay,
    @Nullable String clusterId) {
  private static final Duration MAX_BATCH_DELAY = Duration.ofMillis(100);

  public ClientOptions {
    endpoints = List.copyOf(Lists.transform(endpoints, String::strip));
    Preconditions.checkArgument(!endpoints.isEmpty(), "endpoints must not be empty");
    for (String endpoint : endpoints) {
      Preconditions.checkArgument(
          HostAndPort.fromString(endpoint).hasPort(),
          "endpoint is \"%s\"; expected HOST:PORT",
          endpoint);
    }
    Preconditions.checkArgument(
        clusterId == null || clusterId.matches("[!-~]{1,128}"),
        "clusterId is \"%s\"; expected the ID that 'cedartx status' prints",
        clusterId);
    Preconditions.checkArgument(
        timeout.toMillis() > 0, "timeout=%s must be at least 1 ms", timeout);
    Preconditions.checkArgument(
        !runTimeout.isNegative(), "runTimeout=%s must not be negative", runTimeout);
    Preconditions.checkArgument(
        !batchDelay.isNegative() && batchDelay.compareTo(MAX_BATCH_DELAY) <= 0,
        "batchDelay=%s must be from 0 to %s",
        batchDelay,
        MAX_BATCH_DELAY);
    Preconditions.checkArgument(
        maxOutstandingRequests > 0 && maxOutstandingBytes > 0,
        "maxOutstandingRequests=%s and maxOutstandingBytes=%s must be positive",
        maxOutstandingRequests,
        maxOutstandingBytes);
  }

  public static ClientOptions create(List<String> endpoints) {
    return new ClientOptions(
        endpoints,
        Duration.ofSeconds(10),
        Duration.ofSeconds(30),
        computeRequestLimit(Runtime.getRuntime().maxMemory()),
        computeByteLimit(Runtime.getRuntime().maxMemory()),
        (request, next) -> next.apply(request),
        Credentials.NONE,
        Duration.ofNanos(500_000),
        null);
  }

  /** A waiting request takes about 500 bytes, so a full backlog takes a quarter of the heap. */
  static int computeRequestLimit(long heapBytes) {
    return (int) Math.max(100_000, Math.min(heapBytes / 2_048, 400_000));
  }

  /** The requests' bytes take another quarter of the heap, but the largest request always fits. */
  static long computeByteLimit(long heapBytes) {
    return Math.max(Limits.MAX_MESSAGE_BYTES, Math.min(heapBytes / 4, 256L << 20));
  }

  public ClientOptions withTimeout(Duration value) {
    return copyWith(copy -> copy.timeout = value);
  }

  public ClientOptions withRunTimeout(Duration value) {
    return copyWith(copy -> copy.runTimeout = value);
  }

  public ClientOptions withMaxOutstanding(int requestCount, long sizeBytes) {
    return copyWith(
        copy -> {
          copy.maxOutstandingRequests = requestCount;
          copy.maxOutstandingBytes = sizeBytes;
        });
  }

  public ClientOptions withInterceptor(RequestInterceptor value) {
    return copyWith(copy -> copy.interceptor = value);
  }

  public ClientOptions withCredentials(Credentials value) {
    return copyWith(copy -> copy.credentials = value);
  }

  public ClientOptions withBatchDelay(Duration value) {
    return copyWith(copy -> copy.batchDelay = value);
  }

  public ClientOptions withClusterId(@Nullable String value) {
    return copyWith(copy -> copy.clusterId = value);
  }

  private ClientOptions copyWith(Consumer<MutableCopy> change) {
    var copy = new MutableCopy();
    change.accept(copy);
    return new ClientOptions(
        endpoints,
        copy.timeout,
        copy.runTimeout,
        copy.maxOutstandingRequests,
        copy.maxOutstandingBytes,
        copy.interceptor,
        copy.credentials,
        copy.batchDelay,
        copy.clusterId);
  }

  private final class MutableCopy {
    Duration timeout = timeout();
    Duration runTimeout = runTimeout();
    int maxOutstandingRequests = maxOutstandingRequests();
    long maxOutstandingBytes = maxOutstandingBytes();
    RequestInterceptor interceptor = interceptor();
    Credentials credentials = credentials();
    Duration batchDelay = batchDelay();
    @Nullable String clusterId = clusterId();
  }
}
