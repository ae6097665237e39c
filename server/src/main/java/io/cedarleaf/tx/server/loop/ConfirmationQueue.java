package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.raft.RaftReplica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The callbacks that wait for a majority to confirm one replica's leadership. */
final class ConfirmationQueue {
  private record Confirmation(long round, Runnable callback) {}

  private final RaftReplica raft;
  private final List<Runnable> unsentCallbacks = new ArrayList<>();
  private final ArrayDeque<Confirmation> sentConfirmations = new ArrayDeque<>();

  ConfirmationQueue(RaftReplica raft) {
    this.raft = raft;
  }

  void addCallback(Runnable callback) {
    unsentCallbacks.add(callback);
  }

  /** Returns whether a callback waits for {@link #startRound}. */
  boolean needsRound() {
    return !unsentCallbacks.isEmpty();
  }

  void startRound() {
    for (Runnable callback : unsentCallbacks) {
      sentConfirmations.add(new Confirmation(raft.requestConfirmation(), callback));
    }
    unsentCallbacks.clear();
  }

  boolean hasConfirmedCallback() {
    Confirmation oldest = sentConfirmations.peek();
    return oldest != null && oldest.round() <= raft.getConfirmedRound();
  }

  void runConfirmedCallbacks() {
    while (hasConfirmedCallback()) {
      sentConfirmations.remove().callback().run();
    }
  }

  /** Must be called when the leadership ends, because each term numbers its own rounds. */
  void clear() {
    unsentCallbacks.clear();
    sentConfirmations.clear();
  }
}
