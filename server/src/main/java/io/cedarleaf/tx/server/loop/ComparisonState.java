package io.cedarleaf.tx.server.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.server.proto.ComparisonRound;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One replica's part in the comparison of its group. Followers track it for when they lead. */
final class ComparisonState {
  SlicePosition position = SlicePosition.getDefaultInstance();

  /** The earliest start of the next round. */
  long dueNanos;

  /** The end of the last complete pass, or else the start of this replica. */
  long passEndNanos;

  /** The voters that differed in a slice before position. */
  List<Integer> divergedIds = List.of();

  /** In the last pass, no majority of the voters agreed on all slices. */
  boolean lacksMajority;

  /** The voters outside the majority in the last round that this replica led. */
  Set<Integer> suspectIds = Set.of();

  /**
   * An index above every entry that an earlier process applied to this store. During replay, the
   * store also holds writes of entries after the applied index.
   */
  long replayEndIndex = Long.MAX_VALUE;

  /** The round whose verdict this replica waits for. */
  @Nullable ComparisonRound answeredRound;

  private long callbackIndex;
  private @Nullable Runnable callback;

  ComparisonState(LoopContext context) {
    passEndNanos = context.getNowNanos();
    dueNanos = passEndNanos + context.getOptions().scrub().getRetryDelayNanos();
  }

  /** Runs newCallback if reportApplied gets exactly index. Replaces the previous callback. */
  void waitForIndex(long index, Runnable newCallback) {
    callbackIndex = index;
    callback = newCallback;
  }

  void reportApplied(long index) {
    Runnable current = callback;
    if (current != null && index == callbackIndex) {
      callback = null;
      current.run();
    }
  }

  void fillStatus(ReplicaStatus.Builder status, long nowNanos) {
    status.setInconsistent(lacksMajority);
    status.setComparisonAgeMillis(NANOSECONDS.toMillis(nowNanos - passEndNanos));
  }
}
