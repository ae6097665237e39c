package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.IntervalTree;
import io.cedarleaf.tx.storage.key.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The ranges that the claims on a shard delete. Validations keep their number small. */
public final class DeletionClaims {
  /**
   * A claim's exclusive use of range.
   *
   * @param firstKey the start of range. The claim uses it, so a read can wait for it there.
   */
  public record Deletion(Claim claim, KeyRange range, KeyState firstKey) {}

  private final List<Deletion> deletions = new ArrayList<>();

  /** An index of deletions. null after a change, until a key is searched. */
  private @Nullable IntervalTree<Deletion> tree;

  public int size() {
    return deletions.size();
  }

  public List<Deletion> findDeletions(EncodedKey key) {
    if (deletions.isEmpty()) {
      return List.of();
    }
    if (tree == null) {
      tree = new IntervalTree<>();
      for (Deletion deletion : deletions) {
        tree.addRange(deletion.range, deletion);
      }
    }
    return tree.findValues(key);
  }

  public List<Deletion> findDeletions(KeyRange range) {
    return selectDeletions(deletion -> deletion.range.overlapsRange(range));
  }

  public List<Deletion> findDeletions(RangeIndex<?> ranges) {
    return selectDeletions(deletion -> ranges.overlapsRange(deletion.range));
  }

  void addDeletion(Deletion deletion) {
    deletions.add(deletion);
    tree = null;
  }

  List<Deletion> findDeletions(Claim claim) {
    return selectDeletions(deletion -> deletion.claim.equals(claim));
  }

  void removeClaim(Claim claim) {
    if (!deletions.isEmpty() && deletions.removeIf(deletion -> deletion.claim.equals(claim))) {
      tree = null;
    }
  }

  private List<Deletion> selectDeletions(Predicate<Deletion> filter) {
    return deletions.stream().filter(filter).toList();
  }
}
