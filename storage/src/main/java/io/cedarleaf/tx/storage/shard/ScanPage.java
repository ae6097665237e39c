package io.cedarleaf.tx.storage.shard;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan to read.
 *
 * @param listsAllKeys see ReadResult.lists_all_keys
 * @param stopKey a key of the scan's range before which the page must end with a cursor, or null
 */
public record ScanPage(ScanRequest request, boolean listsAllKeys, @Nullable EncodedKey stopKey) {
  /** Returns the key at which scan's cursor continues, or null if that is malformed or empty. */
  public static @Nullable EncodedKey decodeFirstKey(ScanRequest scan) {
    ByteString position = CursorScope.getPosition(scan.getCursor());
    if (position.size() < Long.BYTES || !position.substring(Long.BYTES).isValidUtf8()) {
      return null;
    }
    EncodedKey key =
        EncodedKey.encodeKey(
            Steps.key(scan.getPartition(), position.substring(Long.BYTES).toStringUtf8()));
    return KeyRange.of(ItemRange.of(scan)).containsKey(key) ? key : null;
  }
}
