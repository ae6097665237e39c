package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.raft.Memberships;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.TickTimer;

/**
 * Distinguishes a leadership transfer from an outage while a replica knows no leader. In a
 * transfer, a higher term replaces a known leader. A leader that is down, silent or without a
 * majority is forgotten within its term, since a pre-vote raises no term.
 */
final class LeaderChangeTracker {
  private static final long NO_TERM = Long.MAX_VALUE;

  private final LoopContext context;
  private final RaftReplica raft;

  /** The term of the leader that was known at the last call of recordLeader, or NO_TERM. */
  private long leaderTerm = NO_TERM;

  private long transferDeadlineNanos;

  LeaderChangeTracker(LoopContext context, RaftReplica raft) {
    this.context = context;
    this.raft = raft;
    transferDeadlineNanos = context.getNowNanos();
  }

  /** Must be called after each change of raft. */
  void recordLeader() {
    if (hasLeader()) {
      leaderTerm = raft.getTerm();
    } else if (leaderTerm != NO_TERM) {
      // mutation readiness-transfer-term: replace `raft.getTerm() > leaderTerm` with
      // `raft.getTerm() >= leaderTerm`
      // mutation readiness-transfer-timeout: replace
      // `context.getOptions().raft().minElectionTicks()` with `Integer.MAX_VALUE`
      int timeoutTicks =
          raft.getTerm() > leaderTerm ? context.getOptions().raft().minElectionTicks() : 0;
      transferDeadlineNanos = context.getNowNanos() + timeoutTicks * TickTimer.TICK_NANOS;
      leaderTerm = NO_TERM;
    }
  }

  /** Returns whether a leader is known, or a transfer began within the minimum election timeout. */
  boolean hasLeaderOrTransfer() {
    return hasLeader() || context.getNowNanos() - transferDeadlineNanos < 0;
  }

  private boolean hasLeader() {
    return raft.getLeaderId() != Memberships.NO_NODE;
  }
}
