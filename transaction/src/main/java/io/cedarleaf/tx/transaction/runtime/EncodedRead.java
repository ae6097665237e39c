package io.cedarleaf.tx.transaction.runtime;

import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.wire.KeyView;
import io.cedarleaf.tx.api.wire.ReadView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.sbe.ReadCallDecoder;
import io.cedarleaf.tx.transaction.sbe.ReadCallEncoder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A valid {@link ReadRequest} with its keys in encoded form. Immutable. */
public final class EncodedRead {
  private static final byte[] NO_BYTES = {};

  /** 0 lets the shard take a new snapshot. */
  public final long snapshot;

  public final int entryLimit;
  public final ByteString cursor;

  /** Whether a shard may offer an older snapshot, which excludes one that the client chose. */
  public final boolean allowStale;

  /** Set for a forward read of a log. */
  public final @Nullable EntryPosition after;

  /** For each key, its length in two big-endian bytes and its {@link EncodedKey}. */
  final byte[] keys;

  private EncodedRead(
      long snapshot,
      int entryLimit,
      ByteString cursor,
      boolean allowStale,
      @Nullable EntryPosition after,
      byte[] keys) {
    this.after = after;
    this.snapshot = snapshot;
    this.entryLimit = entryLimit;
    this.cursor = cursor;
    this.allowStale = allowStale;
    this.keys = keys;
  }

  public static EncodedRead encodeRead(ReadView read) {
    ViewList<KeyView> keyViews = read.getKeys();
    int length = 0;
    for (int index = 0; index < keyViews.size(); index++) {
      length += Short.BYTES + EncodedKey.computeLength(keyViews.get(index));
    }
    byte[] keys = new byte[length];
    int offset = 0;
    for (int index = 0; index < keyViews.size(); index++) {
      int keyLength = EncodedKey.computeLength(keyViews.get(index));
      keys[offset] = (byte) (keyLength >> Byte.SIZE);
      keys[offset + 1] = (byte) keyLength;
      offset = EncodedKey.encodeKey(keyViews.get(index), keys, offset + Short.BYTES);
    }
    return new EncodedRead(
        read.getSnapshot(),
        read.getEntryLimit(),
        read.getCursor().toByteString(),
        read.getAllowStale() && read.getSnapshot() == 0,
        read.getAfter().isPresent() ? read.getAfter().decodePosition() : null,
        keys);
  }

  public static EncodedRead decodeCall(ReadCallDecoder call) {
    byte[] keys = new byte[call.keysLength()];
    call.getKeys(keys, 0, keys.length);
    int cursorLength = call.skipCursor();
    ByteString cursor =
        cursorLength == 0
            ? ByteString.EMPTY
            : Protos.copyBytes(call.buffer(), call.limit() - cursorLength, cursorLength);
    int afterLength = call.skipAfter();
    EntryPosition after =
        call.flags().isForward()
            ? ProtoBuffers.parseMessage(
                EntryPosition.parser(), call.buffer(), call.limit() - afterLength, afterLength)
            : null;
    return new EncodedRead(
        call.snapshot(), call.entryLimit(), cursor, call.flags().allowStale(), after, keys);
  }

  public EncodedRead withEntryLimit(int newEntryLimit) {
    return new EncodedRead(snapshot, newEntryLimit, cursor, allowStale, after, keys);
  }

  public int getCallLength() {
    return ReadCallEncoder.BLOCK_LENGTH
        + ReadCallEncoder.keysHeaderLength()
        + keys.length
        + ReadCallEncoder.cursorHeaderLength()
        + cursor.size()
        + ReadCallEncoder.afterHeaderLength()
        + (after == null ? 0 : after.getSerializedSize());
  }

  public void encodeCall(ReadCallEncoder call) {
    call.snapshot(snapshot)
        .entryLimit(entryLimit)
        .flags()
        .clear()
        .allowStale(allowStale)
        .isForward(after != null);
    call.putKeys(keys, 0, keys.length).putCursor(cursor.toByteArray(), 0, cursor.size());
    byte[] afterBytes = after == null ? NO_BYTES : after.toByteArray();
    call.putAfter(afterBytes, 0, afterBytes.length);
  }

  /** Returns the offset of each key, and last the end of the list. */
  public int[] findKeyOffsets(int keyCount) {
    int[] offsets = new int[keyCount + 1];
    for (int index = 0; index < keyCount; index++) {
      int offset = offsets[index];
      offsets[index + 1] = offset + Short.BYTES + Shorts.fromBytes(keys[offset], keys[offset + 1]);
    }
    return offsets;
  }

  /** Returns a read of the key at firstIndex and of its successors. A negative index ends them. */
  public EncodedRead selectKeys(
      int[] keyOffsets, int firstIndex, int[] nextIndexes, long partSnapshot) {
    int length = 0;
    for (int index = firstIndex; index >= 0; index = nextIndexes[index]) {
      length += keyOffsets[index + 1] - keyOffsets[index];
    }
    byte[] selected = new byte[length];
    int offset = 0;
    for (int index = firstIndex; index >= 0; index = nextIndexes[index]) {
      int keyLength = keyOffsets[index + 1] - keyOffsets[index];
      System.arraycopy(keys, keyOffsets[index], selected, offset, keyLength);
      offset += keyLength;
    }
    return new EncodedRead(partSnapshot, entryLimit, cursor, allowStale, after, selected);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedRead read
        && snapshot == read.snapshot
        && entryLimit == read.entryLimit
        && allowStale == read.allowStale
        && Arrays.equals(keys, read.keys)
        && cursor.equals(read.cursor)
        && Objects.equals(after, read.after);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(keys) + Long.hashCode(snapshot);
  }
}
