package io.cedarleaf.tx.storage.blob;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeySummary;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.RowFormat;
import io.cedarleaf.tx.storage.kv.SpanView;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link BlobStore}, with blobs in place of references. Verifies each row before it
 * returns its key or value, since a key alone can answer a read.
 */
final class BlobView implements View {
  private final BlobStore store;
  private final RetiredFiles.FilePin pin;
  private final View rowView;
  private final Map<Table, Cursor> cursors = new EnumMap<>(Table.class);

  /** pin must have been opened before rowView. Closes both. */
  BlobView(BlobStore store, RetiredFiles.FilePin pin, View rowView) {
    this.store = store;
    this.pin = pin;
    this.rowView = rowView;
  }

  @Override
  public byte @Nullable [] getValue(Table table, byte[] key) {
    byte[] storedValue = rowView.getValue(table, key);
    if (storedValue == null) {
      return null;
    }
    int payloadLength = RowFormat.verifyRow(table, key, storedValue, storedValue.length);
    BlobReference blob = BlobReference.decodePayload(storedValue, payloadLength);
    return blob == null ? Arrays.copyOf(storedValue, payloadLength) : store.loadBlob(key, blob);
  }

  @Override
  public boolean hasRow(Table table, byte[] key) {
    return rowView.hasRow(table, key);
  }

  @Override
  public Cursor getCursor(Table table) {
    Cursor cursor = cursors.get(table);
    if (cursor == null) {
      cursor = new BlobCursor(table, rowView.getCursor(table));
      cursors.put(table, cursor);
    }
    return cursor;
  }

  @Override
  public void close() {
    rowView.close();
    pin.close();
  }

  private final class BlobCursor implements Cursor {
    private final Table table;
    private final Cursor rowCursor;
    private final byte[] reusedValue =
        new byte[store.getBlobOptions().minBlobBytes() + RowFormat.TRAILER_BYTES];

    // The current row.
    private byte @Nullable [] rowKey;
    private byte[] storedValue = reusedValue;
    private int payloadLength;

    BlobCursor(Table table, Cursor rowCursor) {
      this.table = table;
      this.rowCursor = rowCursor;
    }

    @Override
    public byte @Nullable [] seek(byte[] key) {
      return loadRow(rowCursor.seek(key));
    }

    @Override
    public byte @Nullable [] seek(byte[] key, byte @Nullable [] endKey) {
      return loadRow(rowCursor.seek(key, endKey));
    }

    @Override
    public byte @Nullable [] next() {
      return loadRow(rowCursor.next());
    }

    @Override
    public byte @Nullable [] seekBefore(byte[] key) {
      return loadRow(rowCursor.seekBefore(key));
    }

    @Override
    public byte @Nullable [] seekBefore(byte[] key, byte @Nullable [] startKey) {
      return loadRow(rowCursor.seekBefore(key, startKey));
    }

    @Override
    public @Nullable SpanView<KeySummary> getSummaries() {
      return rowCursor.getSummaries();
    }

    @Override
    public byte @Nullable [] previous() {
      return loadRow(rowCursor.previous());
    }

    @Override
    public byte[] getValue() {
      BlobReference blob = BlobReference.decodePayload(storedValue, payloadLength);
      return blob == null
          ? Arrays.copyOf(storedValue, payloadLength)
          : store.readBlob(requireNonNull(rowKey), blob);
    }

    @Override
    public byte @Nullable [] findLoadedValue() {
      return BlobReference.decodePayload(storedValue, payloadLength) == null ? getValue() : null;
    }

    @Override
    public ValueChecksum getValueChecksum() {
      BlobReference blob = BlobReference.decodePayload(storedValue, payloadLength);
      if (blob == null) {
        return ValueChecksum.computeChecksum(storedValue, payloadLength);
      }
      // mutation scrub-missing-blob: replace condition with `false`
      if (!blob.isLost() && !store.hasFile(blob.fileNumber())) {
        throw new DamageException(
            requireNonNull(rowKey), new CorruptBlobException(blob.fileNumber(), "is missing"));
      }
      return blob.describeValue();
    }

    private byte @Nullable [] loadRow(byte @Nullable [] key) {
      rowKey = key;
      if (key != null) {
        int length = rowCursor.copyValue(reusedValue);
        storedValue = length <= reusedValue.length ? reusedValue : rowCursor.getValue();
        payloadLength = RowFormat.verifyRow(table, key, storedValue, length);
      }
      return key;
    }
  }
}
