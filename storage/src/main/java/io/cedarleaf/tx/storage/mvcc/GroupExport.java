package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.LostValueException;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import io.cedarleaf.tx.storage.proto.RowChunk;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads all rows of a group but its checkpoint from a snapshot, table by table. */
final class GroupExport implements ReplicaStore.Export {
  static final int ROW_OVERHEAD_BYTES = 16;

  private final GroupKeys keys;
  private final AsyncStore store;
  private boolean reading;
  private boolean closed;

  // Used by background tasks, one at a time.
  private final Queue<Table> remainingTables = new ArrayDeque<>(List.of(Table.values()));
  private @Nullable View snapshot;
  private boolean tableStarted;

  GroupExport(GroupKeys keys, AsyncStore store) {
    this.keys = keys;
    this.store = store;
    store.submitBarrier(keyValueStore -> snapshot = keyValueStore.openSnapshot(keys.createEnd()));
  }

  @Override
  public void readChunk(int maxBytes, Consumer<ByteString> callback) {
    checkState(!reading && !closed, "export has reading=%s and closed=%s", reading, closed);
    reading = true;
    store.loadSnapshot(
        () -> requireNonNull(snapshot),
        view -> readRowsOrRelease(view, maxBytes),
        chunk -> {
          reading = false;
          if (closed) {
            releaseSnapshot();
          } else {
            callback.accept(chunk);
          }
        });
  }

  @Override
  public void close() {
    if (!closed && !reading) {
      releaseSnapshot();
    }
    closed = true;
  }

  static RowChunk.Builder createChunk() {
    return RowChunk.newBuilder().setFormatVersion(KeyValueStore.FORMAT_VERSION);
  }

  /** The checksum protects the rows from their verification here until their install. */
  static ByteString serializeWithChecksum(RowChunk rows) {
    int length = rows.getSerializedSize();
    var chunk = new UnsafeBuffer(new byte[length + Integer.BYTES]);
    ProtoBuffers.writeMessage(rows, chunk, 0);
    chunk.putInt(length, Checksums.computeChecksum(chunk, 0, length), BIG_ENDIAN);
    return unsafeWrap(chunk.byteArray());
  }

  /** Returns the serialized RowChunk in a result of readChunk, or null if it was altered. */
  static @Nullable ByteString removeChecksum(ByteString chunk) {
    int length = chunk.size() - Integer.BYTES;
    var bytes = new UnsafeBuffer(chunk.toByteArray());
    // mutation storage-chunk-checksum: replace `&&` with `||`
    return length >= 0
            && bytes.getInt(length, BIG_ENDIAN) == Checksums.computeChecksum(bytes, 0, length)
        ? chunk.substring(0, length)
        : null;
  }

  /** Returns the rows of a serialized RowChunk. */
  static List<RowChunk.Row> parseChunk(int group, ByteString chunk) {
    RowChunk rows;
    try {
      rows = RowChunk.parseFrom(chunk);
    } catch (InvalidProtocolBufferException error) {
      throw new IllegalArgumentException("malformed chunk for group=" + group, error);
    }
    checkArgument(
        rows.getFormatVersion() == KeyValueStore.FORMAT_VERSION,
        "chunk has format_version=%s; expected %s",
        rows.getFormatVersion(),
        KeyValueStore.FORMAT_VERSION);
    return rows.getRowsList();
  }

  /** row must have a lost_length. */
  static ValueChecksum getLostChecksum(RowChunk.Row row) {
    return new ValueChecksum(row.getLostLength(), row.getLostChecksum(), row.getLostContentHash());
  }

  private void releaseSnapshot() {
    store.loadRange(
        _ -> {
          requireNonNull(snapshot).close();
          return true;
        },
        _ -> {});
  }

  /** After damage no callback runs, so nothing else would release the snapshot. */
  private ByteString readRowsOrRelease(View view, int maxBytes) {
    try {
      return readRows(view, maxBytes);
    } catch (DamageException damage) {
      requireNonNull(snapshot).close();
      throw damage;
    }
  }

  static RowChunk.Row.Builder readValue(Cursor cursor) {
    try {
      return RowChunk.Row.newBuilder().setValue(unsafeWrap(cursor.getValue()));
    } catch (LostValueException lost) {
      ValueChecksum value = cursor.getValueChecksum();
      return RowChunk.Row.newBuilder()
          .setLostLength(value.length())
          .setLostChecksum(value.checksum())
          .setLostContentHash(value.contentHash());
    }
  }

  private ByteString readRows(View view, int maxBytes) {
    var chunk = createChunk();
    byte[] checkpointKey = keys.createCheckpointKey();
    long sizeBytes = 0;
    while (sizeBytes <= maxBytes && !remainingTables.isEmpty()) {
      Table table = remainingTables.element();
      Cursor cursor = view.getCursor(table);
      byte[] key = tableStarted ? cursor.next() : cursor.seek(keys.createStart());
      tableStarted = key != null;
      if (key == null) {
        remainingTables.remove();
      } else if (table != Table.METADATA || !Arrays.equals(key, checkpointKey)) {
        RowChunk.Row.Builder row = readValue(cursor);
        chunk.addRows(row.setTable(table.getId()).setKey(unsafeWrap(key)));
        sizeBytes += key.length + row.getValue().size() + ROW_OVERHEAD_BYTES;
      }
    }
    return chunk.getRowsCount() == 0 ? ByteString.EMPTY : serializeWithChecksum(chunk.build());
  }
}
