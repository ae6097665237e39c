package io.cedarleaf.tx.storage.key;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ScanRequest;
import java.nio.ByteBuffer;

/**
 * The requests that a client's cursor may continue. A cursor is a position followed by a checksum
 * of the position and the scope, so that another request refuses it instead of skipping rows. The
 * checksum detects mistakes; it is no signature, so a position is still untrusted input.
 */
public final class CursorScope {
  private static final int CHECKSUM_BYTES = Long.BYTES;

  private final long scopeHash;

  private CursorScope(String requestKind, EncodedKey key) {
    this(key.computeHash() + requestKind.hashCode());
  }

  private CursorScope(long scopeHash) {
    this.scopeHash = scopeHash;
  }

  private CursorScope(String requestKind, Key key) {
    this(requestKind, EncodedKey.encodeKey(key));
  }

  public static CursorScope ofLog(EncodedKey key) {
    return new CursorScope("log", key);
  }

  public static CursorScope ofScan(ScanRequest scan, boolean listsAllKeys) {
    KeyRange range = KeyRange.of(ItemRange.of(scan));
    return new CursorScope(
        31 * range.start().computeHash()
            + range.end().computeHash()
            + (scan.getReverse() ? 1 : 0)
            + (listsAllKeys ? 2 : 0));
  }

  public static CursorScope ofBackup(int shard, long snapshot, boolean readsOutcomes) {
    return new CursorScope(
        readsOutcomes ? "outcomes" : "records",
        Steps.key(Integer.toString(shard), Long.toString(snapshot)));
  }

  public ByteString encodeCursor(ByteString position) {
    byte[] cursor = new byte[position.size() + CHECKSUM_BYTES];
    position.copyTo(cursor, 0);
    ByteBuffer output = ByteBuffer.wrap(cursor).putLong(position.size(), scopeHash);
    output.putLong(position.size(), Hashing.farmHashFingerprint64().hashBytes(cursor).asLong());
    return UnsafeByteOperations.unsafeWrap(cursor);
  }

  /** Returns the cursor of a log for the entries that are older than the given one. */
  public ByteString encodeLogCursor(
      long snapshot, long timestamp, long idHigh, long idLow, int stepIndex) {
    byte[] position = new byte[Long.BYTES + RecordKey.STEP_SUFFIX_BYTES];
    ByteBuffer suffix = ByteBuffer.wrap(position).putLong(snapshot);
    suffix.putLong(~timestamp).put(RecordKey.LOG_ENTRY);
    suffix.putLong(~idHigh).putLong(~idLow).putInt(~stepIndex);
    // Increments the entry's suffix. The row type ends any carry.
    int index = position.length - 1;
    while (++position[index] == 0) {
      index--;
    }
    return encodeCursor(ByteString.copyFrom(position));
  }

  /** Returns whether cursor is empty, which selects the first page, or belongs to this scope. */
  public boolean acceptsCursor(ByteString cursor) {
    return cursor.isEmpty() || cursor.equals(encodeCursor(getPosition(cursor)));
  }

  public static ByteString getPosition(ByteString cursor) {
    return cursor.substring(0, Math.max(0, cursor.size() - CHECKSUM_BYTES));
  }
}
