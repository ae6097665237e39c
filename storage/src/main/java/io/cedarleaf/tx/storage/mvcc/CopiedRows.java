package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.base.Verify.verifyNotNull;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.proto.GarbageList;
import io.cedarleaf.tx.storage.proto.RowChunk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The target of a split's copy: writes the chunks of a {@link SlotCopy}, or deletes their rows. */
final class CopiedRows {
  private CopiedRows() {}

  static void addDeletion(RowChunk.Builder chunk, Table table, byte[] key) {
    chunk.addRowsBuilder().setTable(table.getId()).setKey(unsafeWrap(key)).setIsDeleted(true);
  }

  /** Adds rows to writes, as those of the group of keys, and their final records to filter. */
  static void writeRows(
      ByteString rows, GroupKeys keys, WriteBatch writes, FinalRecordFilter filter) {
    for (RowChunk.Row row : parseRows(rows)) {
      Table table = Table.ofId(row.getTable());
      byte[] key = keys.adoptKey(row.getKey());
      if (row.getIsDeleted()) {
        writes.addDelete(table, key);
      } else if (row.hasLostLength()) {
        BlobStore.addLostValue(writes, key, GroupExport.getLostChecksum(row));
      } else if (GroupKeys.isGarbageList(table, key)) {
        // mutation split-copy-garbage-group: replace `unsafeWrap(keys.adoptKey(each))` with `each`
        writes.addPut(
            table,
            key,
            mapListedKeys(
                row.getValue(), listed -> listed.map(each -> unsafeWrap(keys.adoptKey(each)))));
      } else {
        writes.addPut(table, key, row.getValue());
      }
      // mutation split-copy-final-record-filter: delete statement
      if (table == Table.FINAL_RECORDS && !row.getIsDeleted()) {
        ByteBuffer id = ByteBuffer.wrap(key).position(Integer.BYTES);
        filter.addId(id.getLong(), id.getLong());
      }
    }
  }

  /** Runs on a background thread. See {@code SplitStore.readDeletions}. */
  static ByteString readDeletions(
      View snapshot, GroupKeys keys, ByteString previousRows, int sizeBytes) throws IOException {
    var scan = new RowScan(keys);
    if (!previousRows.isEmpty()) {
      RowChunk.Row last = parseRows(previousRows).getLast();
      scan =
          new RowScan(
              keys,
              last.getTable(),
              Arrays.copyOf(last.getKey().toByteArray(), last.getKey().size() + 1));
    }
    RowChunk.Builder chunk = GroupExport.createChunk();
    while (chunk.getRowsCount() == 0 && !scan.isFinished()) {
      scan.visitRows(
          snapshot,
          sizeBytes,
          (table, key, _) -> {
            if (GroupKeys.isCopied(table, key)) {
              addDeletion(chunk, table, key);
            }
            return 0;
          });
    }
    return chunk.getRowsCount() == 0
        ? ByteString.EMPTY
        : GroupExport.serializeWithChecksum(chunk.build());
  }

  /**
   * Returns a serialized GarbageList whose keys are those that mapper makes of the keys of list.
   */
  static ByteString mapListedKeys(ByteString list, UnaryOperator<Stream<ByteString>> mapper) {
    try {
      GarbageList source = GarbageList.parseFrom(list);
      return GarbageList.newBuilder()
          .addAllRowKeys(mapper.apply(source.getRowKeysList().stream()).toList())
          .addAllCoveringRowKeys(mapper.apply(source.getCoveringRowKeysList().stream()).toList())
          .build()
          .toByteString();
    } catch (InvalidProtocolBufferException error) {
      throw new VerifyException("a garbage list is malformed", error);
    }
  }

  private static List<RowChunk.Row> parseRows(ByteString rows) {
    try {
      return RowChunk.parseFrom(
              verifyNotNull(GroupExport.removeChecksum(rows), "copied rows fail their checksum"))
          .getRowsList();
    } catch (InvalidProtocolBufferException error) {
      throw new VerifyException("copied rows are malformed", error);
    }
  }
}
