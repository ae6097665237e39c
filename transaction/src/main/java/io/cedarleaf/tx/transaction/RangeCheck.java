package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.proto.Mutation;
import org.jspecify.annotations.Nullable;

/** The state of one check_range step: what the store found, and the writes committed since. */
final class RangeCheck {
  final Key range;
  final long snapshot;
  private @Nullable Conflict conflict;

  RangeCheck(Step step) {
    this.range = step.getKey();
    this.snapshot = step.getSnapshot();
  }

  @Nullable Conflict getConflict() {
    return conflict;
  }

  void observeWrite(Mutation mutation, long commitTimestamp) {
    if (commitTimestamp > snapshot && Claim.isInRange(mutation.getKey(), range)) {
      setConflict(mutation.getKey(), mutation.getKind(), commitTimestamp);
    }
  }

  void setConflict(Key key, RecordKind kind, long version) {
    conflict = Messages.createConflict(key, Versions.ofAbsentSince(snapshot), kind, version);
  }
}
