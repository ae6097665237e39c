package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TransactionId;

/** Receives the traces of the slow commits that clients have sent to this node. Must not block. */
public interface SlowCommitLog {
  SlowCommitLog NONE =
      new SlowCommitLog() {
        @Override
        public long getThresholdNanos() {
          return Long.MAX_VALUE;
        }

        @Override
        public void addCommit(TransactionId id, Outcome outcome, long durationNanos) {}
      };

  long getThresholdNanos();

  void addCommit(TransactionId id, Outcome outcome, long durationNanos);
}
