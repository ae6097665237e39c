package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.transaction.intent.Claim;
import io.cedarleaf.tx.transaction.intent.RangeIndex;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import io.cedarleaf.tx.transaction.state.EffectWriter;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The delete_range steps of one validation. */
final class RangeDeletions {
  /** Claimed and pending ranges together. A key can be in all of them. */
  private static final int MAX_SHARD_RANGE_COUNT = 256;

  private final Validator validator;
  private final RangeIndex<Boolean> ranges = new RangeIndex<>();
  private int stepCount;

  /** The named keys whose last step is no range deletion. Another one would change nothing. */
  private final NavigableMap<EncodedKey, KeySteps> undeletedKeys = new TreeMap<>();

  RangeDeletions(Validator validator, List<KeySteps> namedKeys) {
    this.validator = validator;
    namedKeys.forEach(this::markUndeleted);
  }

  /** Must follow each step that is added to steps in another way. */
  void markUndeleted(KeySteps steps) {
    undeletedKeys.put(steps.key.key, steps);
  }

  /** Also adds step to the named keys that are in its range. */
  void addStep(StepReader step) {
    KeyRange range = step.decodeRange();
    if (++stepCount > Limits.MAX_DELETED_RANGE_COUNT || range.isEmpty()) {
      return;
    }
    ranges.mergeRange(range, true);
    var coveredKeys = undeletedKeys.subMap(range.start(), range.end());
    for (KeySteps steps : coveredKeys.values()) {
      validator.leadership.context.countEvent(Event.RANGE_KEY_VISITED);
      // mutation range-named-keys: delete statement
      steps.addStep(step);
    }
    // mutation range-repeated-deletions: delete statement
    coveredKeys.clear();
  }

  /** Returns the refusal of too many ranges, or null. They must not be claimed yet. */
  @Nullable Response findRefusal() {
    Leadership leadership = validator.leadership;
    if (stepCount > Limits.MAX_DELETED_RANGE_COUNT) {
      return Messages.createRefusal(
          RefusalCode.LIMIT_EXCEEDED,
          "steps has %d delete_range steps for shard %d, which exceeds the limit of %d"
              .formatted(stepCount, leadership.shard, Limits.MAX_DELETED_RANGE_COUNT));
    }
    int rangeCount = validator.claims.deletions.size() + leadership.state.pendingRanges.size();
    return rangeCount + stepCount <= MAX_SHARD_RANGE_COUNT
        ? null
        : Messages.createRefusal(
            RefusalCode.OVERLOADED,
            "shard %d has %d unfinished range deletions; retry later"
                .formatted(leadership.shard, rangeCount));
  }

  RangeIndex<?> getRanges() {
    return ranges;
  }

  void addToClaim(Claim claim) {
    ranges.listRanges().forEach(range -> validator.claims.addDeletion(claim, range));
  }

  void addEffects(EffectWriter effects) {
    ranges.listRanges().forEach(range -> effects.writeRange(EffectType.DELETE_RANGE, range));
  }
}
