package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.transaction.runtime.Messages;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one check_range step: what the store found, and the writes committed since. */
public final class RangeCheck {
  public final KeyRange range;
  public final long snapshot;
  private @Nullable Conflict conflict;

  /** The key of the first conflict, once the validation has retained it to report its version. */
  public @Nullable KeyState conflictKey;

  /** A range deletion has committed since the search began. Only a search tells if it met a key. */
  public boolean needsSearch;

  public RangeCheck(KeyRange range, long snapshot) {
    this.range = range;
    this.snapshot = snapshot;
  }

  /** Maps each key to the check with the oldest snapshot among those whose range has it. */
  public static RangeIndex<RangeCheck> createIndex(List<RangeCheck> checks) {
    var index = new RangeIndex<RangeCheck>();
    // mutation transaction-range-oldest-snapshot: replace `check.snapshot` with `-check.snapshot`
    checks.stream()
        .sorted(
            Comparator.<RangeCheck>comparingLong(check -> check.snapshot)
                .thenComparing(check -> check.range.start())
                .reversed())
        .forEachOrdered(check -> index.putRange(check.range, check));
    return index;
  }

  public @Nullable Conflict getConflict() {
    return conflict;
  }

  /** key must be in the range. */
  void observeWrite(EncodedKey key, RecordKind kind, long commitTimestamp) {
    if (commitTimestamp > snapshot) {
      setConflict(key.decodeKey(), kind, commitTimestamp);
    }
  }

  public void setConflict(Key key, RecordKind kind, long version) {
    conflict = Messages.createConflict(key, Versions.ofAbsentSince(snapshot), kind, version);
  }
}
