package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.SlotSet;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import org.jspecify.annotations.Nullable;

/** A view whose forward moves skip the rows that belong to other slots. */
record SlotView(View view, SlotSet slots) implements View {
  static View filterView(View view, SlotSet slots) {
    return slots.equals(SlotSet.ALL) ? view : new SlotView(view, slots);
  }

  static boolean includesRow(SlotSet slots, Table table, byte[] key) {
    int slot = GroupKeys.getSlot(table, key);
    return slot == Sharding.NO_SLOT || slots.containsSlot(slot);
  }

  @Override
  public byte @Nullable [] getValue(Table table, byte[] key) {
    return view.getValue(table, key);
  }

  @Override
  public Cursor getCursor(Table table) {
    return new SlotCursor(view.getCursor(table), table, slots);
  }

  @Override
  public void close() {
    view.close();
  }

  private record SlotCursor(Cursor cursor, Table table, SlotSet slots) implements Cursor {
    @Override
    public byte @Nullable [] seek(byte[] key) {
      return skipRows(cursor.seek(key));
    }

    @Override
    public byte @Nullable [] next() {
      return skipRows(cursor.next());
    }

    private byte @Nullable [] skipRows(byte @Nullable [] firstRow) {
      byte[] row = firstRow;
      while (row != null && !includesRow(slots, table, row)) {
        row =
            table == Table.DATA
                ? cursor.seek(RecordKey.extractFromRow(row).createEnd())
                : cursor.next();
      }
      return row;
    }

    @Override
    public byte @Nullable [] seekBefore(byte[] key) {
      return cursor.seekBefore(key);
    }

    @Override
    public byte @Nullable [] previous() {
      return cursor.previous();
    }

    @Override
    public byte[] getValue() {
      return cursor.getValue();
    }

    @Override
    public byte @Nullable [] findLoadedValue() {
      return cursor.findLoadedValue();
    }

    @Override
    public int copyValue(byte[] buffer) {
      return cursor.copyValue(buffer);
    }

    @Override
    public ValueChecksum getValueChecksum() {
      return cursor.getValueChecksum();
    }
  }
}
