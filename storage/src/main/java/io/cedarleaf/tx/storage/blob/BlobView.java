package io.cedarleaf.tx.storage.blob;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link BlobStore}, with blobs in place of references. */
final class BlobView implements View {
  private final BlobStore store;
  private final RetiredFiles.FilePin pin;
  private final View rowView;
  private @Nullable Cursor dataCursor;

  /** pin must have been opened before rowView. Closes both. */
  BlobView(BlobStore store, RetiredFiles.FilePin pin, View rowView) {
    this.store = store;
    this.pin = pin;
    this.rowView = rowView;
  }

  @Override
  public byte @Nullable [] getValue(Table table, byte[] key) {
    byte[] value = rowView.getValue(table, key);
    BlobReference blob = table == Table.DATA ? BlobReference.decodeRowValue(value) : null;
    return blob == null ? value : store.loadBlob(key, blob);
  }

  @Override
  public Cursor getCursor(Table table) {
    if (table != Table.DATA) {
      return rowView.getCursor(table);
    }
    if (dataCursor == null) {
      dataCursor = new BlobCursor(rowView.getCursor(table));
    }
    return dataCursor;
  }

  @Override
  public void close() {
    rowView.close();
    pin.close();
  }

  private final class BlobCursor implements Cursor {
    private final Cursor rowCursor;
    private final byte[] rowValue =
        new byte[Math.max(store.getBlobOptions().minBlobBytes(), BlobReference.ENCODED_BYTES)];
    private byte @Nullable [] rowKey;

    BlobCursor(Cursor rowCursor) {
      this.rowCursor = rowCursor;
    }

    @Override
    public byte @Nullable [] seek(byte[] key) {
      rowKey = rowCursor.seek(key);
      return rowKey;
    }

    @Override
    public byte @Nullable [] next() {
      rowKey = rowCursor.next();
      return rowKey;
    }

    @Override
    public byte[] getValue() {
      byte[] value = rowCursor.getValue();
      BlobReference blob = BlobReference.decodeRowValue(value);
      return blob == null ? value : store.readBlob(requireNonNull(rowKey), blob);
    }

    @Override
    public ValueChecksum getValueChecksum() {
      int length = rowCursor.copyValue(rowValue);
      if (length > rowValue.length) {
        return rowCursor.getValueChecksum();
      }
      BlobReference reference = BlobReference.decodeRowValue(rowValue, length);
      // mutation scrub-missing-blob: replace condition with `false`
      if (reference != null && !reference.isLost() && !store.hasFile(reference.fileNumber())) {
        throw new DamageException(
            requireNonNull(rowKey), new CorruptBlobException(reference.fileNumber(), "is missing"));
      }
      return reference == null
          ? ValueChecksum.computeChecksum(rowValue, length)
          : new ValueChecksum(reference.length(), reference.checksum());
    }
  }
}
