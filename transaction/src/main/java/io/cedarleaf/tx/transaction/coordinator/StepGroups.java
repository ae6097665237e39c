package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The steps of a commit, sorted by shard and then by step index without being moved. The steps of
 * one shard are a range of positions in that order.
 */
final class StepGroups {
  private final DirectBuffer steps;

  /** By step index, the offset of the step; and last, the end of the list. */
  private final int[] offsets;

  /** By position, shard * MAX_STEP_COUNT + step index. */
  private final int[] sortKeys;

  StepGroups(DirectBuffer steps, int stepCount) {
    this.steps = steps;
    this.offsets = new int[stepCount + 1];
    this.sortKeys = new int[stepCount];
    offsets[stepCount] = steps.capacity();
  }

  /** Must be called for each step, before {@link #sortSteps}. */
  void setStep(int stepIndex, int offset, int shard) {
    offsets[stepIndex] = offset;
    sortKeys[stepIndex] = shard * Limits.MAX_STEP_COUNT + stepIndex;
  }

  void sortSteps() {
    Arrays.sort(sortKeys);
  }

  int getStepCount() {
    return sortKeys.length;
  }

  int getShard(int position) {
    return sortKeys[position] / Limits.MAX_STEP_COUNT;
  }

  /** Returns reader, at the step with position. */
  StepReader readStep(int position, StepReader reader) {
    reader.wrap(steps, getOffset(position), getEndOffset(position) - getOffset(position)).next();
    return reader;
  }

  /** Returns the position after the group that starts at groupStart. */
  int findGroupEnd(int groupStart) {
    int position = groupStart + 1;
    while (position < sortKeys.length && getShard(position) == getShard(groupStart)) {
      position++;
    }
    return position;
  }

  /** Returns the length of the group's step list. */
  int computeLength(int groupStart) {
    int length = 0;
    for (int position = groupStart, end = findGroupEnd(groupStart); position < end; position++) {
      length += getEndOffset(position) - getOffset(position);
    }
    return length;
  }

  void copyGroup(int groupStart, MutableDirectBuffer output, int outputOffset) {
    int nextOffset = outputOffset;
    for (int position = groupStart, end = findGroupEnd(groupStart); position < end; position++) {
      int length = getEndOffset(position) - getOffset(position);
      output.putBytes(nextOffset, steps, getOffset(position), length);
      nextOffset += length;
    }
  }

  /**
   * Points view at the group's step list, which is copied to scratch if its steps are not adjacent.
   */
  void wrapGroup(int groupStart, MutableDirectBuffer view, MutableDirectBuffer scratch) {
    int length = computeLength(groupStart);
    if (getOffset(groupStart) + length == getEndOffset(findGroupEnd(groupStart) - 1)) {
      view.wrap(steps, getOffset(groupStart), length);
    } else {
      copyGroup(groupStart, scratch, 0);
      view.wrap(scratch, 0, length);
    }
  }

  private int getOffset(int position) {
    return offsets[sortKeys[position] % Limits.MAX_STEP_COUNT];
  }

  private int getEndOffset(int position) {
    return offsets[sortKeys[position] % Limits.MAX_STEP_COUNT + 1];
  }
}
