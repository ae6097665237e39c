package io.cedarleaf.tx.transaction.intent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Resolution;
import io.cedarleaf.tx.transaction.proto.Settle;
import io.cedarleaf.tx.transaction.proto.SettleQuery;
import io.cedarleaf.tx.transaction.proto.Settled;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.sbe.ResolveCallDecoder;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.Proposer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Learns the fate of validated intents from their home shards, and resolves them. At most one
 * request is in flight to each home, however many readers and writers wait.
 */
public final class Settler {
  private static final int MAX_QUERY_COUNT = 4_096;

  /** The age from which a read asks about an intent whose resolution it expects. */
  private static final long RESOLUTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(10);

  private static final class HomeQueue {
    final ArrayDeque<Intent> intents = new ArrayDeque<>();
    boolean inFlight;
  }

  private final Leadership leadership;
  private final ClaimTable claims;
  private final ResolveCallDecoder resolveCall = new ResolveCallDecoder();
  private final Map<Integer, HomeQueue> queues = new LinkedHashMap<>();

  /**
   * Intents of live attempts that a younger writer waits for. Asked about again at the next tick.
   */
  private final List<Intent> delayedIntents = new ArrayList<>();

  /** Intents that block a read, and whose resolution would arrive before the reply to a request. */
  private final List<Intent> awaitedIntents = new ArrayList<>();

  public Settler(Leadership leadership, ClaimTable claims) {
    this.leadership = leadership;
    this.claims = claims;
  }

  public void settleForReader(Intent intent, long snapshot) {
    boolean isFirstReader = intent.readTimestamp == 0;
    intent.readTimestamp = Math.max(intent.readTimestamp, snapshot);
    if (intent.resolving || !expectsResolution(intent)) {
      settleUrgently(intent);
    } else if (isFirstReader) {
      awaitedIntents.add(intent);
    }
  }

  public void settleForWriter(Intent intent, boolean writerIsOlder) {
    intent.blocksWriter = true;
    intent.blocksOlderWriter |= writerIsOlder;
    settleUrgently(intent);
  }

  private void settleUrgently(Intent intent) {
    if (intent.resolving) {
      leadership.proposals.flush();
    }
    settleIntent(intent);
  }

  public void settleIntent(Intent intent) {
    if (intent.isFlip || intent.settling || intent.resolving || intent.isReleased()) {
      return;
    }
    intent.settling = true;
    int home = intent.homeShard;
    intent.runWhenApplied(
        () -> queues.computeIfAbsent(home, _ -> new HomeQueue()).intents.add(intent));
  }

  public void tick() {
    if (!awaitedIntents.isEmpty()) {
      awaitedIntents.removeIf(this::settleIfOverdue);
    }
    delayedIntents.forEach(this::settleIntent);
    delayedIntents.clear();
  }

  private boolean expectsResolution(Intent intent) {
    return intent.reportedContended
        && !leadership.context.hasPassed(intent.createdNanos + RESOLUTION_TIMEOUT_NANOS);
  }

  private boolean settleIfOverdue(Intent intent) {
    if (expectsResolution(intent)) {
      return false;
    }
    settleIntent(intent);
    return true;
  }

  public void finishTurn() {
    if (queues.isEmpty()) {
      return;
    }
    queues.forEach(
        (home, queue) -> {
          if (!queue.inFlight) {
            sendRequest(home, queue);
          }
        });
    queues.values().removeIf(queue -> !queue.inFlight);
  }

  private void sendRequest(int home, HomeQueue queue) {
    var request = Settle.newBuilder().setShard(leadership.shard);
    List<Intent> asked = new ArrayList<>();
    while (!queue.intents.isEmpty() && asked.size() < MAX_QUERY_COUNT) {
      Intent intent = queue.intents.remove();
      if (!intent.isReleased() && !intent.resolving) {
        asked.add(intent);
        request.setReadTimestamp(Math.max(request.getReadTimestamp(), intent.readTimestamp));
        request.addQueries(
            SettleQuery.newBuilder()
                .setId(intent.createResolution().getId())
                .setAttempt(intent.createResolution().getAttempt())
                .setLogIndex(intent.logIndex)
                .setBlocksWriter(intent.blocksWriter)
                .setBlocksOlderWriter(intent.blocksOlderWriter));
      }
    }
    if (asked.isEmpty()) {
      return;
    }
    queue.inFlight = true;
    leadership.context.countEvent(Event.SETTLE_REQUEST);
    leadership.router.call(
        home,
        Call.newBuilder().setSettle(request).build(),
        leadership::isActive,
        reply -> {
          queue.inFlight = false;
          applyAnswer(asked, request.getReadTimestamp(), reply.getSettled());
        });
  }

  private void applyAnswer(List<Intent> asked, long pushedTimestamp, Settled answer) {
    for (Resolution resolution : answer.getResolutionsList()) {
      Intent intent = findIntent(resolution);
      if (intent != null && !intent.resolving) {
        leadership.context.countEvent(
            resolution.getCommitTimestamp() != 0 ? Event.SETTLED_COMMITTED : Event.SETTLED_DEAD);
        // Waiters stay blocked until this entry is applied. "Dead" is also the answer for an intent
        // that a newer leader of this shard has committed, and then the entry is never applied.
        proposeResolution(
            intent, resolution.getCommitTimestamp(), resolution.getIsFinal(), Proposer.NONE);
      }
    }
    for (Intent intent : asked) {
      intent.settling = false;
      if (intent.isReleased() || intent.resolving) {
        continue;
      }
      if (pushedTimestamp > intent.pushedTimestamp) {
        leadership.context.countEvent(Event.SETTLED_PUSHED);
        intent.pushedTimestamp = pushedTimestamp;
        intent.resumeWaiters(leadership.context);
      }
      if (intent.readTimestamp > intent.pushedTimestamp) {
        settleIntent(intent);
      } else if (intent.blocksWriter) {
        delayedIntents.add(intent);
      }
    }
  }

  /** Returns the applied intent that resolution names, if it still exists. */
  public @Nullable Intent findIntent(Resolution resolution) {
    Intent intent = claims.findIntent(resolution.getId().getHigh(), resolution.getId().getLow());
    return intent != null
            && intent.logIndex == resolution.getLogIndex()
            && intent.createResolution().getAttempt().equals(resolution.getAttempt())
        ? intent
        : null;
  }

  /** Commits the intent that message names, if it still exists. */
  public void receiveResolution(TransactionMessage message) {
    resolveCall.wrap(
        message.getBuffer(), message.getBodyOffset(), ResolveCallDecoder.BLOCK_LENGTH, 0);
    Intent intent = claims.findIntent(resolveCall.idHigh(), resolveCall.idLow());
    if (intent != null
        && !intent.resolving
        && intent.logIndex == resolveCall.logIndex()
        && intent.attemptTerm == resolveCall.attemptTerm()
        && intent.attemptSequence == resolveCall.attemptSequence()) {
      proposeResolution(intent, resolveCall.commitTimestamp(), /* isFinal= */ true, Proposer.NONE);
    }
  }

  /**
   * Commits an applied intent, or drops it if commitTimestamp is 0. isFinal drops the transaction's
   * staged intents too. The entry waits for other traffic unless a read or validation waits for it.
   */
  public void proposeResolution(
      Intent intent, long commitTimestamp, boolean isFinal, Proposer proposer) {
    Proposer releaser =
        index -> {
          if (commitTimestamp != 0 && !intent.isReleased()) {
            claims.commitIntent(intent, commitTimestamp);
          } else if (!intent.isReleased()) {
            claims.releaseClaim(intent);
          }
          proposer.onApplied(index);
        };
    leadership
        .proposals
        .proposeLazily(releaser)
        .writeResolution(
            intent.idHigh,
            intent.idLow,
            intent.attemptTerm,
            intent.attemptSequence,
            intent.logIndex,
            commitTimestamp,
            isFinal);
    intent.resolving = true;
    if (intent.blocksWriter || intent.readTimestamp > intent.pushedTimestamp) {
      leadership.proposals.flush();
    }
  }
}
