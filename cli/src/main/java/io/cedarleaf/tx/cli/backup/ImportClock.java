package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.timestamp.ExpiryDates;
import io.cedarleaf.tx.transaction.timestamp.TimestampDates;
import java.time.Duration;

/** The cluster's current date, which no wall clock of this machine can shift. Thread-safe. */
final class ImportClock {
  private static final long MAX_SAMPLE_AGE_NANOS = 10_000_000_000L;
  private static final Duration MAX_LAG = Duration.ofMinutes(1);

  private final ClusterConnection connection;
  private ExpiryDates dates = new ExpiryDates(ClockHistory.getDefaultInstance(), 0);
  private long sampledTimestamp;
  private long sampleNanos;

  ImportClock(ClusterConnection connection) {
    this.connection = connection;
  }

  /** Returns a lower bound. A new sample reads the shard of key, which the import needs anyway. */
  synchronized long estimateDate(Key key) throws InterruptedException {
    if (sampledTimestamp == 0 || System.nanoTime() - sampleNanos > MAX_SAMPLE_AGE_NANOS) {
      takeSample(key);
    }
    long timestamp =
        sampledTimestamp
            + (System.nanoTime() - sampleNanos) / 1_000 * CommitTimes.UNITS_PER_MICROSECOND;
    long lead = TimestampDates.computeLead(dates.getHistory(), timestamp);
    // Either the timestamps or the clocks are wrong, and each choice would misdate one case.
    // mutation import-timestamp-lag: replace condition with `false`
    if (-lead > Timestamps.toInterval(MAX_LAG)) {
      throw new CommandException(
          "the cluster's timestamps are %d s behind its clocks, so it cannot import expires_at; correct the clocks, or restart the nodes if the clocks are right, and run this again"
              .formatted(-lead / Timestamps.toInterval(Duration.ofSeconds(1))));
    }
    return timestamp - computeLead(timestamp);
  }

  /** Returns how far timestamp was ahead of the cluster's clocks, or 0. */
  synchronized long computeLead(long timestamp) {
    // mutation import-timestamp-lead: replace statement with `return 0;`
    return Math.max(0, TimestampDates.computeLead(dates.getHistory(), timestamp));
  }

  /** Returns the date that an export would have for stored, which has a time to live. */
  synchronized long computeExpiryDate(KeyRecord stored) {
    return dates.computeDate(stored.getVersion().getTimestamp(), stored.getExpiresAt());
  }

  private void takeSample(Key key) throws InterruptedException {
    var scan =
        ScanRequest.newBuilder().setPartition(key.getPartition()).setKeysOnly(true).setLimit(1);
    sampledTimestamp =
        ClusterConnection.requireAccepted(
                "the cluster's time",
                connection.execute(Request.newBuilder().setScan(scan).build()))
            .getReadResult()
            .getSnapshot();
    sampleNanos = System.nanoTime();
    // Release 0.8.0 has no history, and demands the admin right for the request.
    if (connection.hasVersion2()) {
      dates = connection.fetchExpiryDates(connection.getShardMap().getShard(key.getPartition()));
    }
  }
}
