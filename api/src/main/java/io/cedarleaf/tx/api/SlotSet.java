package io.cedarleaf.tx.api;

import com.google.common.math.IntMath;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.TransactionId;

/** The slots that leave remainder when divided by modulus. */
public record SlotSet(int modulus, int remainder) {
  public static final SlotSet ALL = new SlotSet(1, 0);

  public boolean containsSlot(int slot) {
    return slot % modulus == remainder;
  }

  /** partitionHash is a result of {@link Sharding#hashPartition}. */
  public boolean containsHash(int partitionHash) {
    return containsSlot(partitionHash & (Sharding.SLOT_COUNT - 1));
  }

  public boolean containsKey(Key key) {
    return containsSlot(Sharding.getSlot(key.getPartition()));
  }

  public boolean containsId(TransactionId id) {
    return containsSlot(Sharding.getSlot(id));
  }

  public boolean overlapsSlots(SlotSet other) {
    int divisor = IntMath.gcd(modulus, other.modulus);
    return remainder % divisor == other.remainder % divisor;
  }

  /** Returns the half that a split passes to the new shard, whose number is its remainder. */
  public SlotSet getMovingHalf() {
    return new SlotSet(2 * modulus, remainder + modulus);
  }
}
