package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.io.IOException;

/** A view of a serialized {@link TransactionId}. */
public final class IdView extends MessageView {
  private long high;
  private long low;

  IdView() {}

  public long getHigh() {
    return high;
  }

  public long getLow() {
    return low;
  }

  int getHomeShard(ShardMap shardMap) {
    return shardMap.getHomeShard(high, low);
  }

  @Override
  boolean readField(int tag, CodedInputStream input, ByteRange source) throws IOException {
    switch (tag) {
      case TransactionId.HIGH_FIELD_NUMBER << 3 | FIXED64 -> high = input.readFixed64();
      case TransactionId.LOW_FIELD_NUMBER << 3 | FIXED64 -> low = input.readFixed64();
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  void clearFields() {
    high = 0;
    low = 0;
  }
}
