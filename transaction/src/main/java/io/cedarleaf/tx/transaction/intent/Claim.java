package io.cedarleaf.tx.transaction.intent;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ComparisonChain;
import io.cedarleaf.tx.api.Access;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's use of keys on one shard, in the leader's memory. It is an {@link Intent}, or
 * it only holds back younger transactions: for a validation that is waiting, or for a rerun.
 */
public class Claim {
  /** The use of one key. index is the position in that key's list of uses. */
  public static final class KeyUse {
    public final Claim claim;
    public final KeyState key;
    public final Access access;

    /** The kind of record that an intent leaves if it commits, or null if it writes nothing. */
    final @Nullable RecordKind writtenKind;

    /** The amount that an intent adds to a counter. */
    final long delta;

    private final long deltaChecksum;

    /** The bounds of that add. */
    final CounterBounds bounds;

    /** See EffectList.getTtlInterval. */
    long ttlInterval;

    /** The use of a waiting write without a condition passes the reservations after this one. */
    public long lastReservationNumber = Long.MAX_VALUE;

    int index;

    /** The claim's next use. */
    @Nullable KeyUse next;

    KeyUse(
        Claim claim,
        KeyState key,
        Access access,
        @Nullable RecordKind writtenKind,
        long delta,
        CounterBounds bounds) {
      this.bounds = bounds;
      this.claim = claim;
      this.key = key;
      this.access = access;
      this.writtenKind = writtenKind;
      this.delta = delta;
      this.deltaChecksum = ~delta;
    }

    /**
     * Throws if delta was altered in memory. A fold would store the wrong total on all replicas,
     * and a wrong sum of pending deltas would defeat the bounds.
     */
    void verifyDelta() {
      // mutation transaction-delta-checksum: delete statement
      verify(deltaChecksum == ~delta, "an intent's delta=%s was altered in memory", delta);
    }
  }

  public final long idHigh;
  public final long idLow;
  public final long priority;
  @Nullable KeyUse firstUse;
  @Nullable KeyUse lastUse;
  private @Nullable List<Waiter> waiters;
  private boolean released;

  public Claim(long idHigh, long idLow, long priority) {
    this.idHigh = idHigh;
    this.idLow = idLow;
    this.priority = priority;
  }

  /** Returns a negative number if this claim's transaction is older than the given one. */
  public int compareAge(long otherPriority, long otherIdHigh, long otherIdLow) {
    return ComparisonChain.start()
        .compare(priority, otherPriority)
        .compare(idHigh, otherIdHigh)
        .compare(idLow, otherIdLow)
        .result();
  }

  public boolean isReleased() {
    return released;
  }

  void markReleased() {
    released = true;
  }

  public void addWaiter(Waiter waiter) {
    if (waiters == null) {
      waiters = new ArrayList<>(2);
    }
    waiters.add(waiter);
  }

  public void resumeWaiters(ProtocolContext context) {
    if (waiters == null) {
      return;
    }
    for (Waiter waiter : waiters) {
      context.deferTask(
          () -> {
            if (waiter.isActive()) {
              waiter.resume();
            }
          });
    }
    waiters.clear();
  }
}
