package io.cedarleaf.tx.transaction.intent;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.Access;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.raft.memory.ScratchBuffer;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one key: its newest committed state, and the claims on it. */
public final class KeyState {
  private static final int MAX_RETAINED_KEY_BYTES = 128;
  private static final int MAX_RETAINED_USE_COUNT = 16;

  public final EncodedKey key = new EncodedKey();
  private final ScratchBuffer keyBytes = new ScratchBuffer(MAX_RETAINED_KEY_BYTES);

  // For the KeyTable.
  int hash;
  @Nullable KeyState nextInBucket;

  /** kind, version and counter are meaningful only if this is set. */
  public boolean loaded;

  public RecordKind kind = RecordKind.ABSENT;
  public long version;

  /** 0 except for a value with a TTL. */
  public long expiresAt;

  public @Nullable Counter counter;

  private long headChecksum = computeHeadChecksum();

  /** The highest snapshot at which the key was read while this object served it. */
  public long readTimestamp;

  /** Changes with each applied write, which an append below the version does too. */
  public long writeCount;

  /** The adds that the store holds one by one. */
  int unfoldedCount;

  /** Waits for the load in progress, if there is one. */
  @Nullable List<Runnable> loadCallbacks;

  /** The uses, validations, reads and loads that refer to this object. */
  int referenceCount;

  boolean isQueuedForEviction;

  /** This key's index among the keys of the validation that looked it up last. */
  public int validationIndex;

  /** The object that counter last referred to. */
  private @Nullable Counter reusedCounter;

  private boolean hasUsedCounter;

  /** The first useCount elements are set. */
  private @Nullable KeyUse[] uses = new KeyUse[2];

  private int useCount;

  // The number of uses with each access that is compatible with itself.
  private int checkCount;
  private int addCount;
  private int appendCount;

  /** Sums of the intents' deltas. They may wrap; added to the total, they give the exact bound. */
  private long positiveDeltaSum;

  private long negativeDeltaSum;

  /** The uses of intents that write anything but a delta. */
  private int replacementCount;

  /** null unless an intent has bounds. */
  private @Nullable PendingBounds pendingBounds;

  void assignKey(EncodedKey source, int sourceHash) {
    hash = sourceHash;
    keyBytes.putBytes(0, source.getBuffer(), source.getOffset(), source.getLength());
    key.wrap(keyBytes, 0, source.getLength());
  }

  /** Forgets the key, which has no use. Less than 1 KiB remains. */
  void clear() {
    keyBytes.trimCapacity();
    if (uses.length > MAX_RETAINED_USE_COUNT) {
      uses = new KeyUse[MAX_RETAINED_USE_COUNT];
    }
    key.wrap(keyBytes, 0, 0);
    setHead(Head.NEVER_WRITTEN);
    if (hasUsedCounter) {
      resetCounter(0, 0);
      hasUsedCounter = false;
    }
    loaded = false;
    readTimestamp = 0;
    isQueuedForEviction = false;
  }

  /** The result is valid until a use is added or removed. */
  @SuppressWarnings("NullAway") // The elements are set.
  public List<KeyUse> getUses() {
    return Arrays.asList(uses).subList(0, useCount);
  }

  /** index must be below getUseCount. Unlike getUses, this allocates nothing. */
  public KeyUse getUse(int index) {
    return requireNonNull(uses[index]);
  }

  public int getUseCount() {
    return useCount;
  }

  /** Returns whether access is compatible with every use, without a search through them. */
  public boolean isCompatible(Access access) {
    return useCount
        == switch (access) {
          case CHECK -> checkCount;
          case ADD -> addCount;
          case APPEND -> appendCount;
          case EXCLUSIVE -> 0;
        };
  }

  void addUse(KeyUse use) {
    if (useCount == uses.length) {
      uses = Arrays.copyOf(uses, 2 * useCount);
    }
    use.index = useCount;
    uses[useCount++] = use;
    countUse(use, 1);
  }

  void removeUse(KeyUse use) {
    if (--useCount != use.index) {
      KeyUse last = requireNonNull(uses[useCount]);
      last.index = use.index;
      uses[use.index] = last;
    }
    uses[useCount] = null;
    countUse(use, -1);
  }

  private void countUse(KeyUse use, int sign) {
    use.verifyDelta();
    checkCount += use.access == Access.CHECK ? sign : 0;
    addCount += use.access == Access.ADD ? sign : 0;
    appendCount += use.access == Access.APPEND ? sign : 0;
    positiveDeltaSum += sign * Math.max(use.delta, 0);
    negativeDeltaSum += sign * Math.min(use.delta, 0);
    replacementCount += use.writtenKind != null && use.writtenKind != RecordKind.COUNTER ? sign : 0;
    if (!use.bounds.isUnbounded()) {
      PendingBounds bounds = pendingBounds == null ? new PendingBounds() : pendingBounds;
      bounds.countBounds(use.bounds, use.delta, sign);
      pendingBounds = bounds.isEmpty() ? null : bounds;
    }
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

  /**
   * Returns whether delta, with some subset of the intents' deltas, exceeds bounds or those of an
   * intent. It must not be able to overflow.
   */
  public boolean mayExceedBounds(long delta, CounterBounds bounds) {
    long lowestTotal = getTotal() + negativeDeltaSum + delta;
    long highestTotal = getTotal() + positiveDeltaSum + delta;
    // mutation bounds-of-pending-intents: replace condition with `false`
    if (pendingBounds != null
        && (delta < 0
            ? lowestTotal < pendingBounds.getMinimum()
            : highestTotal > pendingBounds.getMaximum())) {
      return true;
    }
    // mutation bounds-with-pending-deltas: replace `lowestTotal` with `getTotal() + delta`
    return lowestTotal < bounds.minimum() || highestTotal > bounds.maximum();
  }

  /**
   * Returns whether delta exceeds bounds whichever intents commit. It must not be able to overflow.
   */
  public boolean mustExceedBounds(long delta, CounterBounds bounds) {
    // mutation bounds-with-pending-delete: delete `&& replacementCount == 0`
    return (kind == RecordKind.COUNTER || kind == RecordKind.ABSENT)
        && replacementCount == 0
        && (getTotal() + positiveDeltaSum + delta < bounds.minimum()
            || getTotal() + negativeDeltaSum + delta > bounds.maximum());
  }

  void setHead(Head head) {
    loaded = true;
    kind = head.kind();
    version = head.version();
    expiresAt = head.expiresAt();
    headChecksum = computeHeadChecksum();
    unfoldedCount = kind == RecordKind.COUNTER ? head.unfoldedCount() : 0;
    counter = kind == RecordKind.COUNTER ? resetCounter(version, head.total()) : null;
  }

  /** Throws if kind or version was altered in memory. */
  public void verifyHead() {
    verify(
        headChecksum == computeHeadChecksum(), "a key's version=%s was altered in memory", version);
  }

  private long computeHeadChecksum() {
    return version + expiresAt + kind.getNumber();
  }

  private Counter resetCounter(long baseVersion, long total) {
    if (reusedCounter == null) {
      reusedCounter = new Counter();
    }
    hasUsedCounter = true;
    return reusedCounter.reset(baseVersion, total);
  }

  /** A load in progress includes the write. */
  void applyWrite(RecordKind writtenKind, long delta, long ttlInterval, long commitTimestamp) {
    writeCount++;
    if (!loaded) {
      return;
    }
    verifyHead();
    kind = writtenKind;
    expiresAt = ttlInterval == 0 ? 0 : commitTimestamp + ttlInterval;
    version = Math.max(version, commitTimestamp);
    headChecksum = computeHeadChecksum();
    if (kind != RecordKind.COUNTER) {
      counter = null;
      unfoldedCount = 0;
      return;
    }
    if (counter == null) {
      counter = resetCounter(0, 0);
    }
    unfoldedCount++;
    counter.addDelta(commitTimestamp, delta);
  }
}
