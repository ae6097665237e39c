package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/**
 * One transaction's use of keys on one shard, in the leader's memory. It is an {@link Intent}, or
 * it only holds back younger transactions: for a validation that is waiting, or for a rerun.
 */
public class Claim {
  /** Older transactions come first. */
  public static final Comparator<Claim> AGE_ORDER =
      Comparator.<Claim>comparingLong(claim -> claim.priority).thenComparing(claim -> claim.id);

  /** The use of one key. index is the position in that key's list of uses. */
  public static final class KeyUse {
    public final Claim claim;
    public final KeyState key;
    public final Access access;
    final long delta;
    int index;

    KeyUse(Claim claim, KeyState key, Access access, long delta) {
      this.claim = claim;
      this.key = key;
      this.access = access;
      this.delta = delta;
    }
  }

  public final UUID id;
  public final long priority;
  public final List<KeyUse> keyUses = new ArrayList<>(1);
  public final List<Key> checkedRanges;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean released;

  public Claim(UUID id, long priority, List<Key> checkedRanges) {
    this.id = id;
    this.priority = priority;
    this.checkedRanges = checkedRanges;
  }

  public static boolean isInRange(Key key, Key range) {
    return key.getPartition().equals(range.getPartition())
        && key.getItem().startsWith(range.getItem());
  }

  /** delta is the amount that an intent adds to a counter, and otherwise 0. */
  public void addKeyUse(KeyState key, Access access, long delta) {
    keyUses.add(new KeyUse(this, key, access, delta));
  }

  public boolean writesInRange(Key range) {
    return keyUses.stream()
        .anyMatch(use -> use.access != Access.CHECK && isInRange(use.key.key, range));
  }

  boolean isReleased() {
    return released;
  }

  void markReleased() {
    released = true;
  }

  public void addWaiter(Waiter waiter) {
    waiters.add(waiter);
  }

  public void resumeWaiters(LoopContext context) {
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
