package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.file.IoBudget;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects writes in a {@link WriteBuffer}, and drains each full buffer to a base store in key
 * order, in which a memtable takes writes cheaply. Reads merge the buffers with the base store.
 *
 * <p>A drain ends with a flush. If a crash keeps only a part of it, then the metadata table is at
 * the point before the drain, and each key prefix of the data table and each final record is at the
 * point before or after it. Replay from the checkpoints completes them.
 */
public final class BufferedStore implements KeyValueStore {
  private static final double MIN_UNPACED_FILL = 0.125;
  private static final double MAX_PACED_FILL = 0.75;

  /** The writes of buffer below limit. */
  private record Layer(WriteBuffer buffer, int limit) {}

  private final KeyValueStore base;
  private final Executor backgroundExecutor;
  private final Runnable beforeDrain;
  private final FailureLatch failureLatch = new FailureLatch();
  private final BacklogSuspension drainSuspension;
  private final SpanCache spans;

  /** Held while the base store is written. Acquired before this, which guards the fields below. */
  private final Object drainLock = new Object();

  private WriteBuffer active = new WriteBuffer();
  private @Nullable WriteBuffer frozen;
  private @Nullable WriteBuffer drained;
  private DoubleSupplier drainProgress = () -> 0;
  private volatile long activeBytes;

  /** Takes ownership of base. beforeDrain runs after a buffer's last write and before its drain. */
  public BufferedStore(KeyValueStore base, Executor backgroundExecutor, Runnable beforeDrain) {
    this.beforeDrain = beforeDrain;
    this.base = base;
    drainSuspension = new BacklogSuspension(base.getIoBudget());
    this.backgroundExecutor = backgroundExecutor;
    spans = new SpanCache(this, base, active);
  }

  /**
   * Blocks while both buffers are full. A batch with a range deletion, which must have no other
   * kind of write, is durable at once.
   */
  @Override
  public void write(WriteBatch batch) {
    if (batch.hasRangeDeletion()) {
      try (var _ = getIoBudget().suspendPacing()) {
        changeBase(() -> deleteRanges(batch));
      }
    } else if (addWrites(batch) >= getWriteBufferBytes()) {
      freezeActiveBuffer();
      backgroundExecutor.execute(this::drainFrozenBuffer);
    }
  }

  @Override
  public void flush() {
    freezeActiveBuffer();
    drainFrozenBuffer();
  }

  @Override
  public List<FileCheck> listFileChecks(Runnable requestRepairFiles) {
    return base.listFileChecks(requestRepairFiles);
  }

  /** Takes no lock, so a loop may call it. */
  public boolean isAlmostFull() {
    return activeBytes >= getWriteBufferBytes() / 8 * 7;
  }

  @Override
  public void repairFiles() {
    changeBase(base::repairFiles);
  }

  @Override
  public Set<Integer> getMissingGroups() {
    return base.getMissingGroups();
  }

  @Override
  public long getWriteBufferBytes() {
    return base.getWriteBufferBytes();
  }

  @Override
  public long getCollectorMemoryBytes() {
    return base.getCollectorMemoryBytes();
  }

  @Override
  public long getRecordIndexBytes() {
    return base.getRecordIndexBytes();
  }

  @Override
  public IoBudget getIoBudget() {
    return base.getIoBudget();
  }

  @Override
  public BlobOptions getBlobOptions() {
    return base.getBlobOptions();
  }

  @Override
  public View openPrefixView() {
    return new MergedView(base.openPrefixView(), null);
  }

  @Override
  public synchronized View openSnapshot(byte[] endKey) {
    var view = new MergedView(base.openSnapshot(endKey), endKey);
    view.retainLayers();
    return view;
  }

  @Override
  public void close() {
    drainSuspension.setBehind(false);
    base.close();
  }

  /** Returns the memory of the buffers, without those that only a view still holds. */
  synchronized long getCapacityBytes() {
    return Stream.of(active, frozen, drained)
        .filter(Objects::nonNull)
        .mapToLong(WriteBuffer::getCapacityBytes)
        .sum();
  }

  private synchronized long addWrites(WriteBatch batch) {
    spans.excludePuts(batch);
    active.addWrites(batch);
    active.trimCapacity(getWriteBufferBytes());
    activeBytes = active.getSizeBytes();
    // Once the active buffer fills faster than the paced drain proceeds, writes would have to wait.
    if (frozen != null
        && (double) activeBytes / getWriteBufferBytes()
            >= Math.min(MAX_PACED_FILL, MIN_UNPACED_FILL + drainProgress.getAsDouble())) {
      drainSuspension.setBehind(true);
    }
    return activeBytes;
  }

  /** Drains no active buffer, which would block the writes of all groups for too long. */
  private void deleteRanges(WriteBatch ranges) {
    while (!tryDeleteBufferedRows(ranges)) {
      writeFrozenBuffer();
    }
    base.write(ranges);
    base.flush();
  }

  private synchronized boolean tryDeleteBufferedRows(WriteBatch ranges) {
    if (frozen != null) {
      return false;
    }
    var deletes = new WriteBatch();
    for (int range = 0; range < ranges.getSizeBytes(); range = ranges.getNextPosition(range)) {
      Operation operation = ranges.getOperation(range);
      checkArgument(
          operation == Operation.DELETE_RANGE,
          "operation=%s shares a batch with a range deletion",
          operation);
      Table table = ranges.getTable(range);
      byte[] endKey = ranges.copyValue(range);
      WriteBuffer.Cursor cursor = active.openOrderedCursor(table, active.getLimit());
      byte[] key = cursor.seek(ranges.copyKey(range));
      for (; key != null && Arrays.compareUnsigned(key, endKey) < 0; key = cursor.next()) {
        deletes.addDelete(table, key);
      }
    }
    // mutation storage-buffered-range: replace statement with `deletes.clear();`
    active.addWrites(deletes);
    return true;
  }

  private void freezeActiveBuffer() {
    while (!tryFreezeActiveBuffer()) {
      drainFrozenBuffer();
    }
  }

  private synchronized boolean tryFreezeActiveBuffer() {
    if (frozen != null) {
      return false;
    }
    if (!active.isEmpty()) {
      frozen = active;
      drainProgress = getIoBudget().estimateProgress(activeBytes);
      active = drained != null && drained.readerCount == 0 ? drained : new WriteBuffer();
      active.clear();
      spans.replaceActiveBuffer(active);
      activeBytes = 0;
      drained = null;
    }
    return true;
  }

  /** Any thread that needs the drain runs it, so none waits for a task that has not started. */
  private void drainFrozenBuffer() {
    changeBase(this::writeFrozenBuffer);
  }

  private void changeBase(FailureLatch.Operation<RuntimeException> change) {
    synchronized (drainLock) {
      failureLatch.runOperation(change);
    }
  }

  private void writeFrozenBuffer() {
    WriteBuffer buffer;
    synchronized (this) {
      buffer = frozen;
    }
    if (buffer == null) {
      return;
    }
    beforeDrain.run();
    for (Table table : Table.values()) {
      if (table != Table.METADATA) {
        base.writeSorted(table, buffer);
      }
    }
    base.writeSorted(Table.METADATA, buffer);
    base.flush();
    spans.excludeDrainedPuts(buffer);
    synchronized (this) {
      frozen = null;
      drainSuspension.setBehind(false);
      // A large batch can leave a buffer far above its limit.
      drained = buffer.getSizeBytes() <= getWriteBufferBytes() / 8 * 9 ? buffer : null;
    }
  }

  /** A snapshot if it has an endKey, and otherwise a prefix view. */
  private final class MergedView implements View {
    private final View baseView;
    private final byte @Nullable [] endKey;
    private final Map<Table, Cursor> cursors = new EnumMap<>(Table.class);
    private final List<Layer> retainedLayers = new ArrayList<>();
    private final List<SpanCache.Reader> spanReaders = new ArrayList<>(1);

    /** The oldest first. */
    private List<Layer> layers = List.of();

    MergedView(View baseView, byte @Nullable [] endKey) {
      this.baseView = baseView;
      this.endKey = endKey;
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
      if (layers.isEmpty()) {
        retainLayers();
      }
      for (Layer layer : layers.reversed()) {
        WriteBuffer.Cursor cursor = layer.buffer().openPrefixCursor(table, layer.limit());
        if (Arrays.equals(cursor.seek(key), key)) {
          return cursor.isDelete() ? null : cursor.getValue();
        }
      }
      return baseView.getValue(table, key);
    }

    @Override
    public Cursor getCursor(Table table) {
      return cursors.computeIfAbsent(table, this::openCursor);
    }

    @Override
    public void close() {
      baseView.close();
      synchronized (BufferedStore.this) {
        retainedLayers.forEach(layer -> layer.buffer().readerCount--);
        spanReaders.forEach(spans::closeReader);
      }
      spanReaders.clear();
      retainedLayers.clear();
    }

    void retainLayers() {
      synchronized (BufferedStore.this) {
        var newest = new Layer(active, active.getLimit());
        layers =
            frozen == null
                ? List.of(newest)
                : List.of(new Layer(frozen, frozen.getLimit()), newest);
        layers.forEach(layer -> layer.buffer().readerCount++);
      }
      retainedLayers.addAll(layers);
    }

    private Cursor openCursor(Table table) {
      Cursor cursor;
      SpanCache.Reader spanReader = null;
      // The base cursor must not see a drain of writes that are newer than the layers.
      synchronized (BufferedStore.this) {
        cursor = baseView.getCursor(table);
        if (endKey == null) {
          retainLayers();
          spanReader = spans.openReader(table, Lists.transform(layers, Layer::buffer));
          spanReaders.add(spanReader);
          cursor = spanReader.wrapBaseCursor(cursor);
        }
      }
      for (Layer layer : layers) {
        WriteBuffer.Cursor newer =
            endKey == null
                ? layer.buffer().openPrefixCursor(table, layer.limit())
                : layer.buffer().openOrderedCursor(table, layer.limit());
        cursor = new MergedCursor(newer, cursor, endKey);
      }
      return spanReader == null ? cursor : spanReader.wrapMergedCursor(cursor);
    }
  }
}
