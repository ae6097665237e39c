package io.cedarleaf.tx.transaction.participant;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.api.Access;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.transaction.intent.Claim;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.intent.ClaimTable;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.intent.KeyCache;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.intent.Waiter;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the automatic reruns of transactions that keep conflicting on one key. Their conflicts
 * are reported one at a time, oldest first, and each rerun briefly holds back younger writers. This
 * only orders work: the rerun is validated like any transaction.
 */
public final class RerunQueue {
  /** How long younger writers wait for a rerun that may never come. */
  private static final long RESERVATION_MILLIS = 50;

  /** The longest reservation of a value that ignores the timeouts of the other writers. */
  private static final long MAX_FIRM_RESERVATION_MILLIS = 2_000;

  /** The longest for a client that has shown that it needs it: half of the default timeout. */
  private static final long MAX_RESERVATION_MILLIS = 5_000;

  private static final int MAX_MISSED_TURN_COUNT = 2_048;

  private static final int MAX_LAST_CONFLICT_COUNT = 2_048;

  private static final long MAX_WAIT_MILLIS = 2_000;

  /**
   * A rerun whose wait ends before its turn makes another attempt. A queue holds as many reruns as
   * cause this many such attempts a second: 1,000 at the longest wait.
   */
  private static final int MAX_ATTEMPT_RATE = 500;

  /** Half of a client's default run timeout. A turn is lost if its client has given up. */
  private static final long MAX_BACKLOG_NANOS = 15_000_000_000L;

  /** Bounds each sample, so that one stall does not make the key look slow. */
  private static final long MAX_TURN_NANOS = 400_000_000;

  /** How far the oracle timestamps of a rerun's home may be ahead of those of this busy shard. */
  static final long MAX_PRIORITY_LEAD = Timestamps.toInterval(Timestamps.MAX_ORACLE_LEAD);

  private static final int MEAN_SAMPLE_COUNT = 32;

  /** Sorts after every ID, so that a reservation does not hold back its own priority. */
  private static final long RESERVATION_ID_HALF = Long.MAX_VALUE;

  private record Rerun(
      long priority, long deadlineNanos, long reservationMillis, Runnable reportConflict) {}

  /** A collision of keyHash costs a rerun at most its turn, and the hash retains no key. */
  private record RerunKey(long priority, int keyHash) {}

  /** isRepetition tells that the rerun did not read the key again after its previous conflict. */
  private record ConflictVersions(Version expected, long current, boolean isRepetition) {
    boolean isRepeatedBy(Version nextExpected, long nextCurrent) {
      // A fresh read can return ABSENT twice, but not while the key is unchanged.
      return nextCurrent == current
          || (nextExpected.equals(expected) && (isRepetition || !expected.equals(Versions.ABSENT)));
    }
  }

  /** Holds back the younger writers of a key during one rerun's turn. */
  static final class Reservation extends Claim {
    final long number;

    private Reservation(long priority, long number) {
      super(RESERVATION_ID_HALF, RESERVATION_ID_HALF, priority);
      this.number = number;
    }
  }

  private final class KeyQueue implements Waiter {
    final KeyState key;
    final PriorityQueue<Rerun> reruns =
        new PriorityQueue<>(Comparator.comparingLong(Rerun::priority));
    @Nullable Reservation reservation;

    /** The holder of reservation, until it is told of its conflict. */
    @Nullable Rerun unreportedRerun;

    long reportNanos;
    long reservationDeadlineNanos;
    boolean isLongTurn;
    boolean waiting;

    /** The priority of the youngest rerun so far. An older one may always return. */
    long admittedPriority;

    long turnStartNanos = leadership.context.getNowNanos();
    long meanTurnNanos;
    @Nullable Response refusal;

    KeyQueue(KeyState key) {
      this.key = key;
      keys.retainKey(key);
    }

    @Override
    public boolean isActive() {
      return leadership.isActive();
    }

    @Override
    public void resume() {
      waiting = false;
      if (unreportedRerun == null) {
        reserveNext();
      } else {
        reportAfterWrites();
      }
    }

    void reserveNext() {
      if (reservation != null || waiting) {
        return;
      }
      if (reruns.isEmpty()) {
        if (queues.remove(key, this)) {
          keys.releaseKey(key);
        }
        return;
      }
      // A rerun that read the key before a pending write commits would conflict again. A read waits
      // for a commit record, though, so the next rerun can start while that is being replicated.
      for (KeyUse use : key.getUses()) {
        if (use.access == Access.EXCLUSIVE
            && use.claim instanceof Intent intent
            && !intent.isHomeIntent) {
          waiting = true;
          intent.addWaiter(this);
          return;
        }
      }
      long nowNanos = leadership.context.getNowNanos();
      long turnNanos = Math.min(nowNanos - turnStartNanos, MAX_TURN_NANOS);
      meanTurnNanos += (turnNanos - meanTurnNanos) / MEAN_SAMPLE_COUNT;
      turnStartNanos = nowNanos;
      Rerun rerun = reruns.remove();
      isLongTurn = rerun.reservationMillis() > MAX_FIRM_RESERVATION_MILLIS;
      reservation = new Reservation(rerun.priority(), ++reservationCount);
      claims.addKeyUse(reservation, key, Access.EXCLUSIVE);
      reservationDeadlineNanos = leadership.context.getDeadlineNanos(rerun.reservationMillis());
      leadership.context.countEvent(Event.RERUN_RESERVED);
      unreportedRerun = rerun;
      reportAfterWrites();
    }

    /** The writes that pass the reservation would invalidate a read that the rerun made now. */
    void reportAfterWrites() {
      for (KeyUse use : key.getUses()) {
        if (use.lastReservationNumber < requireNonNull(reservation).number
            || (use.access != Access.CHECK
                && use.claim instanceof Intent intent
                && !intent.isHomeIntent)) {
          use.claim.addWaiter(this);
          return;
        }
      }
      reportConflict();
    }

    void reportConflict() {
      Rerun rerun = requireNonNull(unreportedRerun);
      unreportedRerun = null;
      reportNanos = leadership.context.getNowNanos();
      reservationDeadlineNanos = leadership.context.getDeadlineNanos(rerun.reservationMillis());
      leadership.context.deferTask(rerun.reportConflict());
    }

    void expireReservation(Reservation expired) {
      if (unreportedRerun != null) {
        reportConflict();
        return;
      }
      missedTurnNanosByPriority.putLast(expired.priority, reportNanos);
      if (missedTurnNanosByPriority.size() > MAX_MISSED_TURN_COUNT) {
        missedTurnNanosByPriority.pollFirstEntry();
      }
      endReservation(expired);
    }

    void endReservation(Claim ended) {
      if (unreportedRerun != null) {
        reportConflict();
      }
      reservation = null;
      // First, so that the writers that ended holds back wake up behind the next reservation.
      leadership.context.deferTask(this::reserveNext);
      claims.releaseClaim(ended);
    }
  }

  private final Leadership leadership;
  private final KeyCache keys;
  private final ClaimTable claims;
  private final Map<KeyState, KeyQueue> queues = new LinkedHashMap<>();

  /** For each rerun whose reservation ended before its next try, when it was told to try. */
  private final SequencedMap<Long, Long> missedTurnNanosByPriority = new LinkedHashMap<>();

  private final SequencedMap<RerunKey, ConflictVersions> lastConflicts = new LinkedHashMap<>();

  private long reservationCount;

  RerunQueue(Leadership leadership, KeyCache keys, ClaimTable claims) {
    this.leadership = leadership;
    this.keys = keys;
    this.claims = claims;
  }

  /**
   * Runs reportConflict when it is the transaction's turn, or well before its request times out. A
   * rerun that repeats an outdated condition gets no turn, since it could only delay others.
   */
  void enqueueRerun(
      KeyState key, Conflict conflict, ValidationRequest request, Runnable reportConflict) {
    var rerunKey = new RerunKey(request.priority, key.key.hashCode());
    Version expected = conflict.getExpectedVersion();
    ConflictVersions previous = lastConflicts.get(rerunKey);
    boolean isRepetition = previous != null && previous.isRepeatedBy(expected, key.version);
    lastConflicts.putLast(rerunKey, new ConflictVersions(expected, key.version, isRepetition));
    if (lastConflicts.size() > MAX_LAST_CONFLICT_COUNT) {
      lastConflicts.pollFirstEntry();
    }
    if (isRepetition) {
      leadership.context.deferTask(reportConflict);
      return;
    }
    KeyQueue queue = queues.computeIfAbsent(key, KeyQueue::new);
    // The home refuses a priority from the future only later, and it would admit every rerun.
    if (request.priority <= leadership.timestampClient.getNewestTimestamp() + MAX_PRIORITY_LEAD) {
      queue.admittedPriority = Math.max(queue.admittedPriority, request.priority);
    }
    queue.reruns.add(
        new Rerun(
            request.priority,
            leadership.context.getDeadlineNanos(getWaitMillis(request)),
            computeReservationMillis(key, request.priority),
            reportConflict));
    leadership.context.deferTask(queue::reserveNext);
  }

  /**
   * Gives a client that missed its last turn twice the time that it took. The adds and appends of a
   * counter or log must not wait for slow clients, and nobody for one that would miss any turn.
   */
  private long computeReservationMillis(KeyState key, long priority) {
    Long reportNanos = missedTurnNanosByPriority.remove(priority);
    if (reportNanos == null || key.kind == RecordKind.COUNTER || key.kind == RecordKind.LOG) {
      return RESERVATION_MILLIS;
    }
    long delayMillis = NANOSECONDS.toMillis(leadership.context.getNowNanos() - reportNanos);
    if (delayMillis <= MAX_FIRM_RESERVATION_MILLIS) {
      return Math.clamp(2 * delayMillis, RESERVATION_MILLIS, MAX_FIRM_RESERVATION_MILLIS);
    }
    return delayMillis > MAX_RESERVATION_MILLIS
        ? RESERVATION_MILLIS
        : Math.min(2 * delayMillis, MAX_RESERVATION_MILLIS);
  }

  /** Ends a reservation of key that is longer than MAX_FIRM_RESERVATION_MILLIS. */
  void endLongTurn(KeyState key) {
    KeyQueue queue = queues.get(key);
    if (queue != null && queue.reservation != null && queue.isLongTurn) {
      queue.expireReservation(queue.reservation);
    }
  }

  /** Returns the number of the newest reservation on this shard. */
  long getReservationCount() {
    return reservationCount;
  }

  /** Returns the answer to request's conflict on key if the queue has no room for its rerun. */
  @Nullable Response findRefusal(KeyState key, ValidationRequest request) {
    KeyQueue queue = queues.get(key);
    if (queue == null
        || request.priority <= queue.admittedPriority
        || (queue.reruns.size() <= MAX_ATTEMPT_RATE * getWaitMillis(request) / 1_000
            && queue.reruns.size() * queue.meanTurnNanos <= MAX_BACKLOG_NANOS)) {
      return null;
    }
    if (queue.refusal == null) {
      queue.refusal = createRefusal(key);
    }
    leadership.context.countEvent(Event.OVERLOADED);
    return queue.refusal;
  }

  static Response createRefusal(KeyState key) {
    Key decoded = key.key.decodeKey();
    String message =
        "updates of %s arrive faster than it can commit them one after another; use a counter or a log, or spread them over more keys"
            .formatted(Messages.formatKey(decoded));
    Refusal.Builder refusal =
        Refusal.newBuilder()
            .setCode(RefusalCode.OVERLOADED)
            .setMessage(message)
            .setContendedKey(decoded);
    return Response.newBuilder().setRefusal(refusal).build();
  }

  private static long getWaitMillis(ValidationRequest request) {
    return Math.min(MAX_WAIT_MILLIS, request.timeoutMillis / 2);
  }

  /** Ends the reservation of key if the transaction with this priority holds it. */
  void endReservation(KeyState key, long priority) {
    KeyQueue queue = queues.get(key);
    if (queue != null && queue.reservation != null && queue.reservation.priority == priority) {
      queue.endReservation(queue.reservation);
    }
  }

  void tick() {
    ProtocolContext context = leadership.context;
    for (KeyQueue queue : queues.values()) {
      if (queue.reservation != null && context.hasPassed(queue.reservationDeadlineNanos)) {
        queue.expireReservation(queue.reservation);
      }
      for (Iterator<Rerun> iterator = queue.reruns.iterator(); iterator.hasNext(); ) {
        Rerun rerun = iterator.next();
        if (context.hasPassed(rerun.deadlineNanos())) {
          iterator.remove();
          context.deferTask(rerun.reportConflict());
        }
      }
    }
  }
}
