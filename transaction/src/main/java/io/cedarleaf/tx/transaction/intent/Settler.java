package io.cedarleaf.tx.transaction.intent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.transaction.rpc.PendingCall;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.ResolveCallDecoder;
import io.cedarleaf.tx.transaction.sbe.SettleCallEncoder;
import io.cedarleaf.tx.transaction.sbe.SettleCallEncoder.QueriesEncoder;
import io.cedarleaf.tx.transaction.sbe.SettledReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.SettledReplyDecoder.ResultsDecoder;
import io.cedarleaf.tx.transaction.state.IntentTable;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.Proposer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Learns the fate of validated intents from their home shards, and resolves them. At most one
 * request is in flight to each home, however many readers and writers wait.
 */
public final class Settler {
  /** The result for an intent whose attempt can still commit, above the read timestamp. */
  public static final long ATTEMPT_LIVE = -1;

  private static final int MAX_QUERY_COUNT = 4_096;

  // The bounds of the age from which a read asks about an intent whose resolution it expects.
  private static final long MIN_RESOLUTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_RESOLUTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

  private static final int MEAN_SAMPLE_COUNT = 16;

  /** The intents to settle at one home, and the request to it. */
  private final class HomeQueue extends PendingCall {
    final int home;
    final ArrayDeque<Intent> waitingIntents = new ArrayDeque<>();

    // The request. A reply may answer any of its sends, so these stay the same for all.
    final List<Intent> askedIntents = new ArrayList<>();
    long readTimestamp;
    long requestSequence;

    HomeQueue(int home) {
      this.home = home;
    }

    @Override
    protected boolean isActive() {
      return leadership.isActive();
    }

    @Override
    protected void send() {
      int bodyLength =
          SettleCallEncoder.BLOCK_LENGTH
              + QueriesEncoder.sbeHeaderSize()
              + askedIntents.size() * QueriesEncoder.sbeBlockLength();
      QueriesEncoder queries =
          settleCall
              .wrap(reserveCall(MessageType.SETTLE, bodyLength), TransactionMessage.BODY_OFFSET)
              .readTimestamp(readTimestamp)
              .shard(leadership.shard)
              .queriesCount(askedIntents.size());
      for (Intent intent : askedIntents) {
        queries
            .next()
            .idHigh(intent.idHigh)
            .idLow(intent.idLow)
            .attemptTerm(intent.attemptTerm)
            .attemptSequence(intent.attemptSequence)
            .logIndex(intent.logIndex);
        queries
            .flags()
            .clear()
            .blocksReader(intent.readTimestamp != 0)
            .blocksWriter(intent.blocksWriter)
            .blocksOlderWriter(intent.blocksOlderWriter);
      }
    }

    @Override
    protected void onReply(TransactionMessage reply) {
      ResultsDecoder results =
          settledReply
              .wrap(reply.getBuffer(), reply.getBodyOffset(), SettledReplyDecoder.BLOCK_LENGTH, 0)
              .results();
      if (!waitingIntents.isEmpty()) {
        addDueQueue(this);
      }
      for (Intent intent : askedIntents) {
        // mutation transaction-answer-names-intent: replace statement with `Intent current =
        // claims.findIntent(intent.idHigh, intent.idLow); applyResult(current == null ? intent :
        // current, results.next().commitTimestamp(), readTimestamp, requestSequence);`
        applyResult(intent, results.next().commitTimestamp(), readTimestamp, requestSequence);
      }
      askedIntents.clear();
    }
  }

  private final Leadership leadership;
  private final ClaimTable claims;
  private final ResolveCallDecoder resolveCall = new ResolveCallDecoder();
  private final SettleCallEncoder settleCall = new SettleCallEncoder();
  private final SettledReplyDecoder settledReply = new SettledReplyDecoder();
  private final Int2ObjectHashMap<HomeQueue> queuesByHome = new Int2ObjectHashMap<>();
  private final IntFunction<HomeQueue> queueFactory = HomeQueue::new;

  /** The queues that have waiting intents and no request in flight. */
  private final ArrayDeque<HomeQueue> dueQueues = new ArrayDeque<>();

  /** The intent of each proposed resolution, in log order. */
  private final ArrayDeque<Intent> resolvingIntents = new ArrayDeque<>();

  private final Proposer releaser = _ -> releaseResolvedIntent();

  /**
   * Intents of live attempts that a younger writer waits for. Asked about again at the next tick.
   */
  private final List<Intent> delayedIntents = new ArrayList<>();

  /** Intents that block a read, and whose resolution would arrive before the reply to a request. */
  private final List<Intent> awaitedIntents = new ArrayList<>();

  /** The moving average of the age at which contended intents get their resolution. */
  private long meanResolutionNanos;

  private long sequence;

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

  /** Orders the starts of validations, the first reports of intents, and the requests to homes. */
  public long allocateSequence() {
    return ++sequence;
  }

  /**
   * Returns whether intent may have been acknowledged before startSequence. If so, asks its home,
   * and resumes the intent's waiters with the answer.
   */
  public boolean settleForConflict(Intent intent, long startSequence) {
    if (intent.isHomeIntent || intent.unreported || intent.uncommittedSequence > startSequence) {
      return false;
    }
    intent.blocksConflict = true;
    settleUrgently(intent);
    return true;
  }

  private void settleUrgently(Intent intent) {
    if (intent.resolving) {
      leadership.proposals.flush();
    }
    settleIntent(intent);
  }

  public void settleIntent(Intent intent) {
    if (intent.isHomeIntent || intent.settling || intent.resolving || intent.isReleased()) {
      return;
    }
    intent.settling = true;
    if (intent.logIndex != 0) {
      enqueueIntent(intent);
    } else {
      intent.runWhenApplied(() -> enqueueIntent(intent));
    }
  }

  private void enqueueIntent(Intent intent) {
    HomeQueue queue = queuesByHome.computeIfAbsent(intent.homeShard, queueFactory);
    if (queue.waitingIntents.isEmpty() && !queue.isPending()) {
      addDueQueue(queue);
    }
    queue.waitingIntents.add(intent);
  }

  private void addDueQueue(HomeQueue queue) {
    dueQueues.add(queue);
    leadership.requestTurnEnd();
  }

  public void tick() {
    if (!awaitedIntents.isEmpty()) {
      awaitedIntents.removeIf(this::settleIfOverdue);
    }
    delayedIntents.forEach(this::settleIntent);
    delayedIntents.clear();
  }

  /** With a fixed timeout, a slow cluster would get the load of these requests on top. */
  private boolean expectsResolution(Intent intent) {
    long timeoutNanos =
        Math.clamp(
            2 * meanResolutionNanos, MIN_RESOLUTION_TIMEOUT_NANOS, MAX_RESOLUTION_TIMEOUT_NANOS);
    return intent.reportedContended
        && !leadership.context.hasPassed(intent.createdNanos + timeoutNanos);
  }

  private boolean settleIfOverdue(Intent intent) {
    if (expectsResolution(intent)) {
      return false;
    }
    settleIntent(intent);
    return true;
  }

  public void finishTurn() {
    while (!dueQueues.isEmpty()) {
      startRequest(dueQueues.remove());
    }
  }

  private void startRequest(HomeQueue queue) {
    queue.readTimestamp = 0;
    queue.requestSequence = allocateSequence();
    while (!queue.waitingIntents.isEmpty() && queue.askedIntents.size() < MAX_QUERY_COUNT) {
      Intent intent = queue.waitingIntents.remove();
      if (!intent.isReleased() && !intent.resolving) {
        queue.askedIntents.add(intent);
        queue.readTimestamp = Math.max(queue.readTimestamp, intent.readTimestamp);
      }
    }
    if (!queue.askedIntents.isEmpty()) {
      leadership.context.countEvent(Event.SETTLE_REQUEST);
      leadership.rpcClient.startCall(queue.home, queue);
    }
  }

  private void applyResult(
      Intent intent, long commitTimestamp, long pushedTimestamp, long requestSequence) {
    intent.settling = false;
    if (intent.isReleased() || intent.resolving) {
      return;
    }
    if (commitTimestamp != ATTEMPT_LIVE) {
      if (commitTimestamp != 0 && !acceptTimestamp(intent, commitTimestamp)) {
        return;
      }
      leadership.context.countEvent(
          commitTimestamp != 0 ? Event.SETTLED_COMMITTED : Event.SETTLED_DEAD);
      // Waiters stay blocked until this entry is applied. "Dead" is also the answer for an intent
      // that a newer leader of this shard has committed, and then the entry is never applied.
      proposeResolution(intent, commitTimestamp, /* isFinal= */ commitTimestamp != 0);
      return;
    }
    // mutation transaction-conflict-answer-order: replace `requestSequence` with
    // `allocateSequence()`
    intent.uncommittedSequence = requestSequence;
    if (intent.blocksConflict) {
      intent.blocksConflict = false;
      intent.resumeWaiters(leadership.context);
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

  /** Commits the intent that message names, if it still exists. */
  public void receiveResolution(TransactionMessage message) {
    resolveCall.wrap(
        message.getBuffer(), message.getBodyOffset(), ResolveCallDecoder.BLOCK_LENGTH, 0);
    Intent intent = claims.findIntent(resolveCall.idHigh(), resolveCall.idLow());
    if (intent != null
        && !intent.resolving
        && intent.logIndex == resolveCall.logIndex()
        && intent.attemptTerm == resolveCall.attemptTerm()
        && intent.attemptSequence == resolveCall.attemptSequence()
        && acceptTimestamp(intent, resolveCall.commitTimestamp())) {
      if (intent.reportedContended) {
        long ageNanos = leadership.context.getNowNanos() - intent.createdNanos;
        meanResolutionNanos += (ageNanos - meanResolutionNanos) / MEAN_SAMPLE_COUNT;
      }
      proposeResolution(intent, resolveCall.commitTimestamp(), /* isFinal= */ true);
    }
  }

  /**
   * No correct home commits below the minimum, and such a resolution in the log would halt every
   * replica at each start. The sweeper asks the home again.
   */
  private boolean acceptTimestamp(Intent intent, long commitTimestamp) {
    // mutation transport-invalid-resolution: replace condition with `false`
    if (commitTimestamp < intent.minCommitTimestamp) {
      leadership.context.countEvent(Event.MALFORMED_RECORD_DROPPED);
      return false;
    }
    return true;
  }

  /**
   * Commits an applied intent, or drops it if commitTimestamp is 0. isFinal drops the transaction's
   * staged intents too. The entry waits for other traffic unless a read or validation waits for it.
   */
  public void proposeResolution(Intent intent, long commitTimestamp, boolean isFinal) {
    proposeResolution(intent, commitTimestamp, isFinal, releaser);
  }

  private void proposeResolution(
      Intent intent, long commitTimestamp, boolean isFinal, Proposer proposer) {
    leadership
        .proposals
        .proposeLazily(proposer)
        .writeResolution(
            intent.idHigh,
            intent.idLow,
            intent.attemptTerm,
            intent.attemptSequence,
            intent.logIndex,
            commitTimestamp,
            isFinal);
    if (intent.sizeBytes > IntentTable.MAX_SMALL_BYTES) {
      // mutation intent-eviction-entry-size: delete statement
      leadership.proposals.addLoadedBytes(intent.sizeBytes);
    }
    resolvingIntents.add(intent);
    // mutation transaction-wait-for-resolution: insert `if (commitTimestamp == 0) {
    // claims.releaseClaim(intent); }`
    if (!intent.resolving) {
      intent.resolving = true;
      intent.resolvedTimestamp = commitTimestamp;
    }
    if (intent.blocksWriter
        || intent.blocksConflict
        || intent.readTimestamp > intent.pushedTimestamp) {
      leadership.proposals.flush();
    }
  }

  /** Drops an applied intent whose attempt is dead. */
  public void dropIntent(Intent intent, Runnable onApplied) {
    proposeResolution(
        intent,
        0,
        /* isFinal= */ false,
        _ -> {
          releaseResolvedIntent();
          onApplied.run();
        });
  }

  private void releaseResolvedIntent() {
    Intent intent = resolvingIntents.remove();
    if (intent.isReleased()) {
      return;
    }
    if (intent.resolvedTimestamp != 0) {
      claims.commitIntent(intent, intent.resolvedTimestamp);
    } else {
      claims.releaseClaim(intent);
    }
  }
}
