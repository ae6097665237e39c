package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.ShardStore.Head;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one key: its newest committed state, and the claims on it. */
public final class KeyState {
  public final Key key;

  /** kind, version and counter are meaningful only if this is set. */
  public boolean loaded;

  public RecordKind kind = RecordKind.ABSENT;
  public long version;
  public @Nullable Counter counter;

  /** The adds that the store holds one by one. */
  int unfoldedCount;

  /** Waits for the load in progress, if there is one. */
  @Nullable List<Runnable> loadCallbacks;

  /** Validations in progress that refer to this object. */
  public int referenceCount;

  private final List<KeyUse> uses = new ArrayList<>();
  private int addCount;

  /** Sums of the intents' deltas. They may wrap; added to the total, they give the exact bound. */
  private long positiveDeltaSum;

  private long negativeDeltaSum;

  KeyState(Key key) {
    this.key = key;
  }

  boolean isEvictable() {
    return referenceCount == 0 && loadCallbacks == null && uses.isEmpty();
  }

  public List<KeyUse> getUses() {
    return uses;
  }

  /** Lets an add skip the search through the many intents of a hot counter. */
  public boolean hasOnlyAdds() {
    return addCount == uses.size();
  }

  void addUse(KeyUse use) {
    use.index = uses.size();
    uses.add(use);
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
    addCount += use.access == Access.ADD ? sign : 0;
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
    unfoldedCount = head.unfoldedCount();
    counter =
        kind == RecordKind.COUNTER ? new Counter(head.version(), head.total(), List.of()) : null;
  }

  void applyMutation(Mutation mutation, long commitTimestamp) {
    if (!loaded) {

      return;
    }
    kind = mutation.getKind();
    version = Math.max(version, commitTimestamp);
    if (kind != RecordKind.COUNTER) {
      counter = null;
      unfoldedCount = 0;
      return;
    }
    if (counter == null || mutation.getClears()) {
      counter = new Counter(0, 0, List.of());
      unfoldedCount = 0;
    }
    unfoldedCount++;
    counter.addDelta(commitTimestamp, mutation.getDelta());
  }
}
