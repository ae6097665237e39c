package io.cedarleaf.tx.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.proto.Response;

/**
 * Dates new IDs. With outcome retention, a cluster refuses an ID that looks too old, so its own
 * time replaces a local clock that is far behind. Any thread may read the time, and one records
 * responses.
 */
final class IdClock {
  /** The shortest retention period is twice this. */
  private static final long MAX_LAG_MILLIS = 30_000;

  private final ClientClock clock;

  /** A lower bound on the cluster's Unix time, less the monotonic time. */
  private volatile long offsetMillis = Long.MIN_VALUE / 2;

  IdClock(ClientClock clock) {
    this.clock = clock;
  }

  void recordResponse(Response response, long nowNanos) {
    long timestamp =
        response.hasOutcome()
            ? response.getOutcome().getCommitTimestamp()
            : response.getReadResult().getSnapshot();
    long observedOffsetMillis =
        MICROSECONDS.toMillis(CommitTimes.toEpochMicros(timestamp))
            - NANOSECONDS.toMillis(nowNanos);
    if (timestamp > 0 && observedOffsetMillis > offsetMillis) {
      offsetMillis = observedOffsetMillis;
    }
  }

  long getEpochMillis() {
    long localMillis = clock.getEpochMillis();
    long clusterMillis = offsetMillis + NANOSECONDS.toMillis(clock.getNanoTime());
    return clusterMillis - localMillis > MAX_LAG_MILLIS ? clusterMillis : localMillis;
  }
}
