package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.storage.EncodedKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Indexes the ranges of all claims on a shard. A range is the keys that it is a prefix of. */
final class RangeClaimIndex {
  /** claimSequence orders claims by the time of their first range. */
  private record RangeUse(EncodedKey range, long claimSequence) {}

  private final NavigableMap<RangeUse, Claim> claimsByUse =
      new TreeMap<>(
          Comparator.comparing(RangeUse::range).thenComparingLong(RangeUse::claimSequence));
  private final Map<Claim, List<RangeUse>> usesByClaim = new LinkedHashMap<>();
  private long nextClaimSequence;

  boolean isEmpty() {
    return usesByClaim.isEmpty();
  }

  /** range must own its memory. */
  void addRange(Claim claim, EncodedKey range) {
    List<RangeUse> uses = usesByClaim.computeIfAbsent(claim, _ -> new ArrayList<>(1));
    long claimSequence = uses.isEmpty() ? nextClaimSequence++ : uses.getFirst().claimSequence();
    var use = new RangeUse(range, claimSequence);
    if (claimsByUse.putIfAbsent(use, claim) == null) {
      uses.add(use);
    }
  }

  void removeClaim(Claim claim) {
    List<RangeUse> uses = usesByClaim.remove(claim);
    if (uses != null) {
      uses.forEach(claimsByUse::remove);
    }
  }

  /** Returns each claim that has one of keys in a range, once, ordered by claimSequence. */
  Collection<Claim> findClaims(NavigableSet<EncodedKey> keys) {
    var claimsBySequence = new TreeMap<Long, Claim>();
    EncodedKey previousKey = null;
    for (EncodedKey key : keys) {
      Map.Entry<RangeUse, Claim> entry = findFloorEntry(key);
      while (entry != null) {
        RangeUse use = entry.getKey();
        // A prefix of key is also a prefix of every key or range that sorts between the two. So
        // the remaining prefixes of key are prefixes of use.range, and here also of previousKey.
        if (previousKey != null && use.range().compareTo(previousKey) <= 0) {
          break;
        }
        if (use.range().isPrefixOf(key)) {
          claimsBySequence.put(use.claimSequence(), entry.getValue());
          entry = claimsByUse.lowerEntry(use);
        } else {
          EncodedKey commonPrefix = key.createCommonPrefix(use.range());
          // mutation transaction-range-claim-prefixes: replace statement with `entry = null;`
          entry = commonPrefix == null ? null : findFloorEntry(commonPrefix);
        }
      }
      previousKey = key;
    }
    return claimsBySequence.values();
  }

  private Map.@Nullable Entry<RangeUse, Claim> findFloorEntry(EncodedKey maxRange) {
    return claimsByUse.floorEntry(new RangeUse(maxRange, Long.MAX_VALUE));
  }
}
