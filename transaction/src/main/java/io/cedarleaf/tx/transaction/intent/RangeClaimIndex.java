package io.cedarleaf.tx.transaction.intent;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.IntervalTree;
import io.cedarleaf.tx.storage.key.KeyRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;

/** Indexes the ranges of all claims on a shard. */
final class RangeClaimIndex {
  /** sequence orders claims by the time of their first range. */
  private record ClaimRanges(long sequence, List<IntervalTree.Node<Claim>> nodes) {}

  private final IntervalTree<Claim> tree = new IntervalTree<>();
  private final Map<Claim, ClaimRanges> rangesByClaim = new LinkedHashMap<>();
  private long nextClaimSequence;

  boolean isEmpty() {
    return rangesByClaim.isEmpty();
  }

  void addRange(Claim claim, KeyRange range) {
    rangesByClaim
        .computeIfAbsent(claim, _ -> new ClaimRanges(nextClaimSequence++, new ArrayList<>(1)))
        .nodes
        .add(tree.addRange(range, claim));
  }

  void removeClaim(Claim claim) {
    ClaimRanges ranges = rangesByClaim.remove(claim);
    if (ranges != null) {
      ranges.nodes.forEach(tree::removeRange);
    }
  }

  /** Returns the claims that overlap ranges. It visits every range of every claim. */
  List<Claim> findClaims(RangeIndex<?> ranges) {
    return rangesByClaim.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().nodes.stream()
                    .anyMatch(node -> ranges.overlapsRange(node.getRange())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns each claim that has one of keys in a range, once, ordered by sequence. */
  Collection<Claim> findClaims(NavigableSet<EncodedKey> keys) {
    var claimsBySequence = new TreeMap<Long, Claim>();
    EncodedKey previousKey = null;
    for (EncodedKey key : keys) {
      tree.visitRanges(
          key,
          previousKey,
          claim -> claimsBySequence.put(requireNonNull(rangesByClaim.get(claim)).sequence, claim));
      previousKey = key;
    }
    return claimsBySequence.values();
  }
}
