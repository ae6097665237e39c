package io.cedarleaf.tx.server.loop.verification;

import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;

/**
 * Whether a comparison has cast doubt on the rows of one replica. A quarantined replica takes part
 * in Raft and in comparisons, but serves no request and sends no snapshot, also after a restart.
 */
public final class Quarantine {
  public enum Reason {
    NONE,
    /** It differed once in the current slice. A restart turns this into OUTVOTED. */
    SUSPECTED,
    /** It has yet to agree with a majority, or with a trusted replica, in a whole pass. */
    OUTVOTED,
    /** The same, and no majority of the voters agreed on all slices. */
    INCONSISTENT
  }

  private final int group;
  private final LoopContext context;
  private final ReplicaMarks marks;
  private Reason reason = Reason.NONE;
  private long startNanos;

  Quarantine(int group, LoopContext context, ReplicaMarks marks) {
    this.group = group;
    this.context = context;
    this.marks = marks;
    startNanos = context.getNowNanos();
    if (marks.hasMark(group, Kind.INCONSISTENT)) {
      reason = Reason.INCONSISTENT;
    } else if (marks.hasMark(group, Kind.QUARANTINED)) {
      reason = Reason.OUTVOTED;
    }
  }

  public boolean isActive() {
    return reason != Reason.NONE;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns for how long this process has kept the replica in an active quarantine. */
  long getDurationNanos() {
    return context.getNowNanos() - startNanos;
  }

  void setReason(Reason newReason) {
    if (!isActive()) {
      startNanos = context.getNowNanos();
    }
    reason = newReason;
    setMark(Kind.QUARANTINED, isActive());
    setMark(Kind.INCONSISTENT, reason == Reason.INCONSISTENT);
  }

  private void setMark(Kind kind, boolean isPresent) {
    if (!isPresent) {
      marks.removeMark(group, kind);
    } else if (!marks.hasMark(group, kind)) {
      // mutation scrub-quarantine-durable: delete statement
      marks.addMark(group, kind, () -> {});
    }
  }
}
