package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The ranges that the claims on a shard delete. Validations keep their number small. */
public final class DeletionClaims {
  /**
   * A claim's exclusive use of range.
   *
   * @param firstKey the start of range. The claim uses it, so a read can wait for it there.
   */
  public record Deletion(Claim claim, KeyRange range, KeyState firstKey) {}

  private final List<Deletion> deletions = new ArrayList<>();

  public int size() {
    return deletions.size();
  }

  public List<Deletion> findDeletions(EncodedKey key) {
    return deletions.isEmpty()
        ? List.of()
        : selectDeletions(deletion -> deletion.range.containsKey(key));
  }

  public List<Deletion> findDeletions(KeyRange range) {
    return selectDeletions(deletion -> deletion.range.overlapsRange(range));
  }

  public List<Deletion> findDeletions(RangeIndex<?> ranges) {
    return selectDeletions(deletion -> ranges.overlapsRange(deletion.range));
  }

  void addDeletion(Deletion deletion) {
    deletions.add(deletion);
  }

  List<Deletion> findDeletions(Claim claim) {
    return selectDeletions(deletion -> deletion.claim.equals(claim));
  }

  void removeClaim(Claim claim) {
    if (!deletions.isEmpty()) {
      deletions.removeIf(deletion -> deletion.claim.equals(claim));
    }
  }

  private List<Deletion> selectDeletions(Predicate<Deletion> filter) {
    return deletions.stream().filter(filter).toList();
  }
}
