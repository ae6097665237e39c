package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.transaction.runtime.Messages;
import org.jspecify.annotations.Nullable;

/** The state of one check_range step: what the store found, and the writes committed since. */
public final class RangeCheck {
  public final Key range;
  public final long snapshot;
  private @Nullable Conflict conflict;

  public RangeCheck(Step step) {
    this.range = step.getKey();
    this.snapshot = step.getSnapshot();
  }

  public @Nullable Conflict getConflict() {
    return conflict;
  }

  void observeWrite(Mutation mutation, long commitTimestamp) {
    if (commitTimestamp > snapshot && Claim.isInRange(mutation.getKey(), range)) {
      setConflict(mutation.getKey(), mutation.getKind(), commitTimestamp);
    }
  }

  public void setConflict(Key key, RecordKind kind, long version) {
    conflict = Messages.createConflict(key, Versions.ofAbsentSince(snapshot), kind, version);
  }
}
