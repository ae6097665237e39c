package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkState;

/**
 * A bounded, thread-safe, append-only table of longs. Rows live in large arrays because tens of
 * millions of small objects would lengthen collector pauses, which would count as latency.
 */
final class LongTable {
  private static final int CHUNK_ROW_COUNT = 1 << 14;

  private final int columnCount;
  private final int maxRowCount;
  private final long[][] chunks;
  private int rowCount;

  LongTable(int columnCount, int maxRowCount) {
    this.columnCount = columnCount;
    this.maxRowCount = maxRowCount;
    chunks = new long[Math.ceilDiv(maxRowCount, CHUNK_ROW_COUNT)][];
  }

  /** Returns the index of the new row. Columns beyond the given values are 0. */
  synchronized int appendRow(long... values) {
    checkState(rowCount < maxRowCount, "the run exceeds the limit of %s rows", maxRowCount);
    if (rowCount % CHUNK_ROW_COUNT == 0) {
      chunks[rowCount / CHUNK_ROW_COUNT] = new long[CHUNK_ROW_COUNT * columnCount];
    }
    System.arraycopy(
        values, 0, chunks[rowCount / CHUNK_ROW_COUNT], getOffset(rowCount), values.length);
    return rowCount++;
  }

  synchronized void appendRowUnlessFull(long... values) {
    if (rowCount < maxRowCount) {
      appendRow(values);
    }
  }

  synchronized int getRowCount() {
    return rowCount;
  }

  synchronized long getValue(int row, int column) {
    return chunks[row / CHUNK_ROW_COUNT][getOffset(row) + column];
  }

  synchronized void setValue(int row, int column, long value) {
    chunks[row / CHUNK_ROW_COUNT][getOffset(row) + column] = value;
  }

  private int getOffset(int row) {
    return row % CHUNK_ROW_COUNT * columnCount;
  }
}
