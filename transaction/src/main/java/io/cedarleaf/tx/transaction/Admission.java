package io.cedarleaf.tx.transaction;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import org.jspecify.annotations.Nullable;

/** Bounds the client requests in progress on one loop. */
final class Admission {
  /** A shard on which requests wait and none succeeds for this long is taken to be down. */
  private static final long STALL_NANOS = SECONDS.toNanos(1);

  private final LoopContext context;
  private final int[] requestCounts;
  private final long[] progressNanos;
  private int requestCount;
  private long requestBytes;

  Admission(LoopContext context) {
    this.context = context;
    this.requestCounts = new int[context.map.getShardsCount()];
    this.progressNanos = new long[context.map.getShardsCount()];
  }

  /** Admits a request that needs these shards, or returns its refusal. */
  @Nullable Response admitRequest(int[] shards, int sizeBytes) {
    TransactionOptions options = context.options;
    if (requestCount >= options.maxRequestCount() || requestBytes >= options.maxRequestBytes()) {
      context.countEvent(Event.OVERLOADED);
      return Messages.createRefusal(
          RefusalCode.OVERLOADED,
          "the node has %d requests of %d bytes in progress on one event loop; the limits are %d and %d"
              .formatted(
                  requestCount,
                  requestBytes,
                  options.maxRequestCount(),
                  options.maxRequestBytes()));
    }
    // Requests for shards that are down may fill only half of the capacity.
    if (requestCount >= options.maxRequestCount() / 2
        || requestBytes >= options.maxRequestBytes() / 2) {
      for (int shard : shards) {
        if (requestCounts[shard] > 0 && context.hasPassed(progressNanos[shard] + STALL_NANOS)) {
          return Messages.createRefusal(
              RefusalCode.UNAVAILABLE, "shard %d is not answering".formatted(shard));
        }
      }
    }
    requestCount++;
    requestBytes += sizeBytes;
    for (int shard : shards) {
      if (requestCounts[shard]++ == 0) {
        progressNanos[shard] = context.getNowNanos();
      }
    }
    return null;
  }

  void releaseRequest(int[] shards, int sizeBytes, boolean succeeded) {
    requestCount--;
    requestBytes -= sizeBytes;
    for (int shard : shards) {
      requestCounts[shard]--;
      if (succeeded) {
        progressNanos[shard] = context.getNowNanos();
      }
    }
  }
}
