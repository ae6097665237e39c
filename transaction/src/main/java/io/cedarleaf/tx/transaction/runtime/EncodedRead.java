package io.cedarleaf.tx.transaction.runtime;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.wire.KeyView;
import io.cedarleaf.tx.api.wire.ReadView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.storage.EncodedKey;
import org.agrona.concurrent.UnsafeBuffer;

/** A valid {@link ReadRequest} with its keys in encoded form. Immutable. */
public final class EncodedRead {
  public final long snapshot;
  public final int entryLimit;
  public final ByteString cursor;
  public final boolean allowStale;

  private final UnsafeBuffer keys;
  private final int[] keyEndOffsets;

  public EncodedRead(ReadView read) {
    snapshot = read.getSnapshot();
    entryLimit = read.getEntryLimit();
    cursor = read.getCursor().toByteString();
    allowStale = read.getAllowStale();
    ViewList<KeyView> keyViews = read.getKeys();
    keyEndOffsets = new int[keyViews.size()];
    for (int index = 0; index < keyViews.size(); index++) {
      keyEndOffsets[index] = getKeyOffset(index) + EncodedKey.computeLength(keyViews.get(index));
    }
    keys = new UnsafeBuffer(new byte[getKeyOffset(keyViews.size())]);
    for (int index = 0; index < keyViews.size(); index++) {
      EncodedKey.encodeKey(keyViews.get(index), keys, getKeyOffset(index));
    }
  }

  public int getKeyCount() {
    return keyEndOffsets.length;
  }

  /** Wraps view around the key at index, and returns it. */
  public EncodedKey wrapKey(int index, EncodedKey view) {
    return view.wrap(keys, getKeyOffset(index), keyEndOffsets[index] - getKeyOffset(index));
  }

  public ReadRequest decode() {
    ReadRequest.Builder read =
        ReadRequest.newBuilder()
            .setSnapshot(snapshot)
            .setEntryLimit(entryLimit)
            .setCursor(cursor)
            .setAllowStale(allowStale);
    for (int index = 0; index < getKeyCount(); index++) {
      read.addKeys(wrapKey(index, new EncodedKey()).decodeKey());
    }
    return read.build();
  }

  private int getKeyOffset(int index) {
    return index == 0 ? 0 : keyEndOffsets[index - 1];
  }
}
