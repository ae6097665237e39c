package io.cedarleaf.tx.storage.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A span without rows. It may have any number of deletion markers. */
final class Gap implements Span<Gap> {
  /** Further puts only shorten a part, or a sequence of puts would leave one gap for each. */
  private static final int MAX_SPLIT_DEPTH = 3;

  private final byte[] start;
  private final byte[] end;
  private final int splitDepth;

  /** Whether this is the lower part of a split. At the maximum depth, it keeps its outer end. */
  private final boolean isLowerPart;

  Gap(byte[] start, byte[] end) {
    this(start, end, /* splitDepth= */ 0, /* isLowerPart= */ false);
  }

  private Gap(byte[] start, byte[] end, int splitDepth, boolean isLowerPart) {
    this.start = start;
    this.end = end;
    this.splitDepth = splitDepth;
    this.isLowerPart = isLowerPart;
  }

  /** Returns the lowest key above row. */
  static byte[] createSuccessor(byte[] row) {
    return Arrays.copyOf(row, row.length + 1);
  }

  @Override
  public byte[] getStart() {
    return start;
  }

  @Override
  public byte[] getEnd() {
    return end;
  }

  @Override
  public List<Gap> excludeRow(byte[] row) {
    boolean splits = splitDepth < MAX_SPLIT_DEPTH;
    int depth = splits ? splitDepth + 1 : splitDepth;
    List<Gap> parts = new ArrayList<>(2);
    if ((splits || isLowerPart) && Arrays.compareUnsigned(start, row) < 0) {
      parts.add(new Gap(start, row, depth, /* isLowerPart= */ true));
    }
    byte[] upperStart = createSuccessor(row);
    if ((splits || !isLowerPart) && Arrays.compareUnsigned(upperStart, end) < 0) {
      parts.add(new Gap(upperStart, end, depth, /* isLowerPart= */ false));
    }
    return parts;
  }

  @Override
  public Gap joinSpan(Gap next) {
    return new Gap(start, next.end);
  }
}
