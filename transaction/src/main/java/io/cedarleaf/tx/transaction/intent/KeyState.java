package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.raft.memory.ScratchBuffer;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.storage.ShardStore.Head;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one key: its newest committed state, and the claims on it. */
@SuppressWarnings("EnumOrdinal") // useCounts is never stored or sent.
public final class KeyState {
  private static final int MAX_RETAINED_KEY_BYTES = 128;
  private static final int MAX_RETAINED_USE_COUNT = 16;

  public final EncodedKey key = new EncodedKey();
  private final ScratchBuffer keyBytes = new ScratchBuffer(MAX_RETAINED_KEY_BYTES);

  /** kind, version and counter are meaningful only if this is set. */
  public boolean loaded;

  public RecordKind kind = RecordKind.ABSENT;
  public long version;
  public @Nullable Counter counter;

  /** The highest snapshot at which the key was read while this object served it. */
  public long readTimestamp;

  /** The adds that the store holds one by one. */
  int unfoldedCount;

  /** Waits for the load in progress, if there is one. */
  @Nullable List<Runnable> loadCallbacks;

  /** The uses, validations, reads and loads that refer to this object. */
  int referenceCount;

  boolean isQueuedForEviction;

  /** This key's index among the keys of the validation that looked it up last. */
  public int validationIndex;

  /** The object that counter refers to while the key is a counter. */
  private final Counter reusedCounter = new Counter();

  private final ArrayList<KeyUse> uses = new ArrayList<>();
  private int peakUseCount;

  /** The number of uses by the ordinal of their access. */
  private final int[] useCounts = new int[Access.values().length];

  /** Sums of the intents' deltas. They may wrap; added to the total, they give the exact bound. */
  private long positiveDeltaSum;

  private long negativeDeltaSum;

  void assignKey(EncodedKey source) {
    keyBytes.putBytes(0, source.getBuffer(), source.getOffset(), source.getLength());
    key.wrap(keyBytes, 0, source.getLength());
  }

  /** Forgets the key, which has no use. Less than 1 KiB remains. */
  void clear() {
    keyBytes.trimCapacity();
    if (peakUseCount > MAX_RETAINED_USE_COUNT) {
      uses.trimToSize();
    }
    peakUseCount = 0;
    key.wrap(keyBytes, 0, 0);
    setHead(Head.NEVER_WRITTEN);
    reusedCounter.reset(0, 0);
    loaded = false;
    readTimestamp = 0;
  }

  public List<KeyUse> getUses() {
    return uses;
  }

  /** Returns whether access is compatible with every use, without a search through them. */
  public boolean isCompatible(Access access) {
    return uses.isEmpty()
        || (access.isCompatible(access) && useCounts[access.ordinal()] == uses.size());
  }

  void addUse(KeyUse use) {
    use.index = uses.size();
    uses.add(use);
    peakUseCount = Math.max(peakUseCount, uses.size());
    countUse(use, 1);
  }

  void removeUse(KeyUse use) {
    KeyUse last = uses.removeLast();
    if (last.index != use.index) {
      last.index = use.index;
      uses.set(use.index, last);
    }
    countUse(use, -1);
  }

  private void countUse(KeyUse use, int sign) {
    useCounts[use.access.ordinal()] += sign;
    positiveDeltaSum += sign * Math.max(use.delta, 0);
    negativeDeltaSum += sign * Math.min(use.delta, 0);
  }

  public long getTotal() {
    return counter == null ? 0 : counter.getTotal();
  }

  /** Returns whether delta, with some subset of the intents' deltas, overflows the counter. */
  public boolean mayOverflow(long delta) {
    return delta > 0
        ? getTotal() + positiveDeltaSum > Long.MAX_VALUE - delta
        : getTotal() + negativeDeltaSum < Long.MIN_VALUE - delta;
  }

  void setHead(Head head) {
    loaded = true;
    kind = head.kind();
    version = head.version();
    unfoldedCount = kind == RecordKind.COUNTER ? head.unfoldedCount() : 0;
    counter = kind == RecordKind.COUNTER ? reusedCounter.reset(version, head.total()) : null;
  }

  /** A load in progress includes the write. */
  void applyWrite(RecordKind writtenKind, long delta, long commitTimestamp) {
    if (!loaded) {
      return;
    }
    kind = writtenKind;
    version = Math.max(version, commitTimestamp);
    if (kind != RecordKind.COUNTER) {
      counter = null;
      unfoldedCount = 0;
      return;
    }
    if (counter == null) {
      counter = reusedCounter.reset(0, 0);
    }
    unfoldedCount++;
    counter.addDelta(commitTimestamp, delta);
  }
}
