package io.cedarleaf.tx.transaction.participant;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.Access;
import io.cedarleaf.tx.transaction.intent.Claim;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how long a further writer without a condition would wait for a key that commits one
 * write at a time. It must be refused on arrival: after a wait its call has been resent, and the
 * entry node could report only an unknown outcome.
 */
final class WriterQueues {
  /** Bounds each sample, so that one stall does not make the key look slow. */
  private static final long MAX_TURN_NANOS = MILLISECONDS.toNanos(400);

  /** Without a write for this long, the writers wait for an outage and not for each other. */
  private static final long MAX_IDLE_NANOS = MILLISECONDS.toNanos(2_000);

  /** The call of an older transaction may have been resent. Its priority is its start. */
  private static final long MAX_REFUSED_AGE = Timestamps.toInterval(Duration.ofMillis(400));

  private static final int MIN_SAMPLE_COUNT = 2;
  private static final int MEAN_SAMPLE_COUNT = 32;

  private static final class Queue {
    int writerCount;
    int sampleCount;
    long meanTurnNanos;

    /** The mean, unless the latest turn was far shorter, as after a stall. */
    long expectedTurnNanos;

    /** The key's version at the last sample, and the time of that sample. */
    long version;

    long sampleNanos;

    /** The priority of the youngest writer so far. The next attempt of an older one may return. */
    long admittedPriority;
  }

  private final Leadership leadership;

  /** Never iterated. A queue's writers retain its key. */
  private final Map<KeyState, Queue> queues = new HashMap<>();

  WriterQueues(Leadership leadership) {
    this.leadership = leadership;
  }

  /** Returns a key for which request would wait over half of its timeout, or null. */
  @Nullable KeyState findFullKey(List<KeySteps> keys, ValidationRequest request) {
    for (KeySteps steps : keys) {
      Queue queue = isBlindWrite(steps) ? queues.get(steps.key) : null;
      if (queue != null
          && queue.sampleCount >= MIN_SAMPLE_COUNT
          && request.priority > queue.admittedPriority
          && request.priority > leadership.timestampClient.getNewestTimestamp() - MAX_REFUSED_AGE
          && !leadership.context.hasPassed(queue.sampleNanos + MAX_IDLE_NANOS)
          && queue.writerCount * queue.expectedTurnNanos
              > MILLISECONDS.toNanos(request.timeoutMillis) / 2) {
        return steps.key;
      }
    }
    return null;
  }

  void addWriter(List<KeySteps> keys, ValidationRequest request) {
    long maxPriority =
        leadership.timestampClient.getNewestTimestamp() + RerunQueue.MAX_PRIORITY_LEAD;
    for (KeySteps steps : keys) {
      if (isBlindWrite(steps)) {
        steps.isQueued = true;
        Queue queue = queues.computeIfAbsent(steps.key, this::createQueue);
        queue.writerCount++;
        if (request.priority <= maxPriority) {
          queue.admittedPriority = Math.max(queue.admittedPriority, request.priority);
        }
      }
    }
  }

  /** Stops counting a writer on its keys, except those of the awaitedClaim that it waits for. */
  void removeWriter(List<KeySteps> keys, @Nullable Claim awaitedClaim) {
    for (KeySteps steps : keys) {
      if (steps.isQueued && (awaitedClaim == null || !isClaimedBy(steps.key, awaitedClaim))) {
        steps.isQueued = false;
        Queue queue = requireNonNull(queues.get(steps.key));
        if (--queue.writerCount == 0) {
          queues.remove(steps.key);
        } else if (steps.key.version != queue.version) {
          addSample(queue, steps.key.version);
        }
      }
    }
  }

  private static boolean isClaimedBy(KeyState key, Claim claim) {
    return key.getUses().stream().anyMatch(use -> use.claim.equals(claim));
  }

  private static boolean isBlindWrite(KeySteps steps) {
    return steps.getAccess() == Access.EXCLUSIVE && !steps.hasCondition();
  }

  private Queue createQueue(KeyState key) {
    var queue = new Queue();
    queue.version = key.version;
    queue.sampleNanos = leadership.context.getNowNanos();
    return queue;
  }

  private void addSample(Queue queue, long version) {
    long nowNanos = leadership.context.getNowNanos();
    long turnNanos = Math.min(nowNanos - queue.sampleNanos, MAX_TURN_NANOS);
    queue.sampleCount = Math.min(queue.sampleCount + 1, MEAN_SAMPLE_COUNT);
    queue.meanTurnNanos += (turnNanos - queue.meanTurnNanos) / queue.sampleCount;
    queue.expectedTurnNanos = Math.min(queue.meanTurnNanos, 8 * turnNanos);
    queue.version = version;
    queue.sampleNanos = nowNanos;
  }
}
