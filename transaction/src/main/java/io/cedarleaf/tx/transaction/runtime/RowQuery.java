package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.RecordKind;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;

/**
 * The state of some keys on a leader, which a follower must confirm from its own store.
 *
 * @param snapshot 0 for the keys' heads
 * @param digests for each key, see computeDigest
 * @param isAwaited false once the query may be dropped
 * @param isOutdated true once a follower may differ with good reason, which then ends the query
 */
public record RowQuery(
    List<Key> keys,
    long snapshot,
    List<Long> digests,
    BooleanSupplier isAwaited,
    BooleanSupplier isOutdated,
    Runnable callback) {
  /** Which keys of reads and conditions are confirmed. See journal/second-replica.md. */
  public enum Scope {
    NONE,
    ABSENT,
    ALL;

    public boolean includesKind(RecordKind kind) {
      return this == ALL || (this == ABSENT && kind == RecordKind.ABSENT);
    }
  }

  public static final Scope SCOPE =
      Scope.valueOf(System.getProperty("cedartx.confirmation", "all").toUpperCase(Locale.ROOT));

  /** Omits a tombstone's version, since each replica collects it at its own time. */
  public static long computeDigest(RecordKind kind, long version, long total) {
    return kind == RecordKind.ABSENT
        ? 0
        : (version * 8 + kind.getNumber()) * 0x9E3779B97F4A7C15L
            + (kind == RecordKind.COUNTER ? total : 0);
  }

  public static long computeDigest(KeyRecord record) {
    return computeDigest(record.getKind(), record.getVersion().getTimestamp(), record.getCounter());
  }
}
