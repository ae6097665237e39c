package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.kv.KeySummary;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.SpanView;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Distinguishes a blocked load task from a long one, by the time since its last read began. */
final class LoadProgress {
  private final AtomicLong stalledTicks = new AtomicLong();

  /** Called by the task's thread. */
  void recordProgress() {
    stalledTicks.setRelease(0);
  }

  /** Returns the number of earlier calls since the last progress. Called once per tick. */
  long pollStalledTicks() {
    return stalledTicks.getAndIncrement();
  }

  /** Returns a wrapper of view that records each read as progress. */
  View trackReads(View view) {
    return new View() {
      @Override
      public byte @Nullable [] getValue(Table table, byte[] key) {
        recordProgress();
        return view.getValue(table, key);
      }

      @Override
      public boolean hasRow(Table table, byte[] key) {
        recordProgress();
        return view.hasRow(table, key);
      }

      @Override
      public Cursor getCursor(Table table) {
        return new TrackedCursor(view.getCursor(table));
      }

      @Override
      public void close() {
        view.close();
      }
    };
  }

  private final class TrackedCursor implements Cursor {
    private final Cursor cursor;

    TrackedCursor(Cursor cursor) {
      this.cursor = cursor;
    }

    @Override
    public byte @Nullable [] seek(byte[] key) {
      recordProgress();
      return cursor.seek(key);
    }

    @Override
    public byte @Nullable [] seek(byte[] key, byte @Nullable [] endKey) {
      recordProgress();
      return cursor.seek(key, endKey);
    }

    @Override
    public byte @Nullable [] next() {
      recordProgress();
      return cursor.next();
    }

    @Override
    public byte @Nullable [] seekBefore(byte[] key) {
      recordProgress();
      return cursor.seekBefore(key);
    }

    @Override
    public byte @Nullable [] seekBefore(byte[] key, byte @Nullable [] startKey) {
      recordProgress();
      return cursor.seekBefore(key, startKey);
    }

    @Override
    public @Nullable SpanView<KeySummary> getSummaries() {
      return cursor.getSummaries();
    }

    @Override
    public byte @Nullable [] previous() {
      recordProgress();
      return cursor.previous();
    }

    @Override
    public byte[] getValue() {
      recordProgress();
      return cursor.getValue();
    }

    @Override
    public byte @Nullable [] findLoadedValue() {
      return cursor.findLoadedValue();
    }

    @Override
    public int copyValue(byte[] buffer) {
      recordProgress();
      return cursor.copyValue(buffer);
    }

    @Override
    public ValueChecksum getValueChecksum() {
      recordProgress();
      return cursor.getValueChecksum();
    }
  }
}
