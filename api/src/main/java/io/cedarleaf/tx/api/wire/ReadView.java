package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import io.cedarleaf.tx.api.proto.ReadRequest;
import java.io.IOException;

/** A view of a serialized {@link ReadRequest}. */
public final class ReadView extends MessageView {
  private final ViewList<KeyView> keys;
  private final ByteRange cursor = new ByteRange();
  private final PositionView after = new PositionView();
  private long snapshot;
  private int entryLimit;
  private int waitMillis;
  private boolean allowStale;

  ReadView(int maxKeyCount) {
    keys = new ViewList<>(KeyView::new, maxKeyCount);
  }

  public ViewList<KeyView> getKeys() {
    return keys;
  }

  public ByteRange getCursor() {
    return cursor;
  }

  public PositionView getAfter() {
    return after;
  }

  public long getSnapshot() {
    return snapshot;
  }

  public int getEntryLimit() {
    return entryLimit;
  }

  public int getWaitMillis() {
    return waitMillis;
  }

  public boolean getAllowStale() {
    return allowStale;
  }

  @Override
  boolean readField(int tag, CodedInputStream input, ByteRange source) throws IOException {
    switch (tag) {
      case ReadRequest.KEYS_FIELD_NUMBER << 3 | DELIMITED -> keys.readElement(input, source);
      case ReadRequest.CURSOR_FIELD_NUMBER << 3 | DELIMITED -> cursor.readBytes(input, source);
      case ReadRequest.SNAPSHOT_FIELD_NUMBER << 3 | VARINT -> snapshot = input.readInt64();
      case ReadRequest.ENTRY_LIMIT_FIELD_NUMBER << 3 | VARINT -> entryLimit = input.readUInt32();
      case ReadRequest.ALLOW_STALE_FIELD_NUMBER << 3 | VARINT -> allowStale = input.readBool();
      case ReadRequest.WAIT_MILLIS_FIELD_NUMBER << 3 | VARINT -> waitMillis = input.readUInt32();
      case ReadRequest.AFTER_FIELD_NUMBER << 3 | DELIMITED -> after.mergeMessage(input, source);
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  void clearFields() {
    keys.clear();
    cursor.clear();
    after.clear();
    snapshot = 0;
    entryLimit = 0;
    waitMillis = 0;
    allowStale = false;
  }
}
