package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.transaction.runtime.Messages;
import org.jspecify.annotations.Nullable;

/** The state of one check_range step: what the store found, and the writes committed since. */
public final class RangeCheck {
  public final EncodedKey range;
  public final long snapshot;
  private @Nullable Conflict conflict;

  public RangeCheck(EncodedKey range, long snapshot) {
    this.range = range.copy();
    this.snapshot = snapshot;
  }

  public @Nullable Conflict getConflict() {
    return conflict;
  }

  void observeWrite(EncodedKey key, RecordKind kind, long commitTimestamp) {
    if (commitTimestamp > snapshot && range.isPrefixOf(key)) {
      setConflict(key.decodeKey(), kind, commitTimestamp);
    }
  }

  public void setConflict(Key key, RecordKind kind, long version) {
    conflict = Messages.createConflict(key, Versions.ofAbsentSince(snapshot), kind, version);
  }
}
