package io.cedarleaf.tx.storage;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.LostValueTable.LostRow;
import io.cedarleaf.tx.storage.proto.RowChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** Collects the copies that one replica has of some lost rows. Used by one thread at a time. */
public final class ValueSearch {
  private final RowChunk.Builder chunk = GroupExport.createChunk();
  private final Map<EncodedKey, List<LostRow>> missingRowsByKey = new HashMap<>();
  private final CRC32C checksum = new CRC32C();
  private final byte[] checksumScratch = new byte[8 << 10];
  private ByteString lastRowKey = ByteString.EMPTY;
  private boolean readFailed;

  ValueSearch() {}

  public boolean hasMissingRows() {
    return !missingRowsByKey.isEmpty();
  }

  /** Takes value, which is not in a row, as each missing row of key with its size and checksum. */
  public void offerValue(EncodedKey key, ValueSlice value) {
    List<LostRow> rows = missingRowsByKey.get(key);
    if (rows == null) {
      return;
    }
    int valueChecksum = value.computeChecksum(checksum, checksumScratch);
    for (LostRow row : List.copyOf(rows)) {
      if (row.length() == value.getLength() && row.checksum() == valueChecksum) {
        chunk.addRows(RowChunk.Row.newBuilder().setKey(row.key()).setValue(value.toByteString()));
        rows.remove(row);
      }
    }
    if (rows.isEmpty()) {
      missingRowsByKey.remove(key);
    }
  }

  /** Records that some bytes were not read, which a later search may be able to read. */
  public void reportFailedRead() {
    readFailed = true;
  }

  /** Returns false if a missing row may have a copy that could not be read. */
  public boolean isConclusive() {
    return !readFailed || !hasMissingRows();
  }

  /** Returns the copies, for {@link LostValueTable#restoreValues}. */
  public ByteString buildChunk() {
    return chunk.build().toByteString();
  }

  /** Returns the last of the requested rows that this search covers. */
  public ByteString getLastRowKey() {
    return lastRowKey;
  }

  void addIntactRow(LostRow row, byte[] value) {
    chunk.addRows(RowChunk.Row.newBuilder().setKey(row.key()).setValue(unsafeWrap(value)));
    lastRowKey = row.key();
  }

  void addMissingRow(LostRow row) {
    EncodedKey key = RecordKey.extractFromRow(row.key().toByteArray()).toEncodedKey();
    missingRowsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
    lastRowKey = row.key();
  }
}
