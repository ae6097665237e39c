package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.raft.RaftReplica;
import java.util.ArrayDeque;
import org.agrona.collections.LongArrayQueue;

/** The callbacks that wait for a majority to confirm one replica's leadership. */
final class ConfirmationQueue {
  private final RaftReplica raft;
  private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();

  /** The round of each of the first callbacks. The others wait for {@link #startRound}. */
  private final LongArrayQueue rounds = new LongArrayQueue();

  ConfirmationQueue(RaftReplica raft) {
    this.raft = raft;
  }

  void addCallback(Runnable callback) {
    callbacks.add(callback);
  }

  /** Returns whether a callback waits for {@link #startRound}. */
  boolean needsRound() {
    return rounds.size() < callbacks.size();
  }

  void startRound() {
    if (needsRound()) {
      long round = raft.requestConfirmation();
      while (needsRound()) {
        rounds.addLong(round);
      }
    }
  }

  boolean hasConfirmedCallback() {
    return !rounds.isEmpty() && rounds.peekLong() <= raft.getConfirmedRound();
  }

  void runConfirmedCallbacks() {
    while (hasConfirmedCallback()) {
      rounds.removeLong();
      callbacks.remove().run();
    }
  }

  /** Must be called when the leadership ends, because each term numbers its own rounds. */
  void clear() {
    callbacks.clear();
    rounds.clear();
  }
}
