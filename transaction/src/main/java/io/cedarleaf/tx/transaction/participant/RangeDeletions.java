package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.transaction.intent.Claim;
import io.cedarleaf.tx.transaction.intent.RangeIndex;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import io.cedarleaf.tx.transaction.state.EffectWriter;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The delete_range steps of one validation. */
final class RangeDeletions {
  /** Claimed and pending ranges together. Each key of a request is compared with all of them. */
  private static final int MAX_SHARD_RANGE_COUNT = 256;

  private final Validator validator;
  private final RangeIndex<Boolean> ranges = new RangeIndex<>();
  private int stepCount;

  RangeDeletions(Validator validator) {
    this.validator = validator;
  }

  /** Also adds step to those of namedKeys that are in its range. */
  void addStep(StepReader step, List<KeySteps> namedKeys) {
    KeyRange range = step.decodeRange();
    if (++stepCount > Limits.MAX_DELETED_RANGE_COUNT || range.isEmpty()) {
      return;
    }
    ranges.mergeRange(range, true);
    for (KeySteps steps : namedKeys) {
      // mutation range-named-keys: replace condition with `false`
      if (range.containsKey(steps.key.key)) {
        steps.addStep(step);
      }
    }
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
