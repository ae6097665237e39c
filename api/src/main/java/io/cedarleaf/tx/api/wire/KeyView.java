package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import java.io.IOException;

/** A view of a serialized {@link Key}. */
public final class KeyView extends MessageView {
  private final ByteRange partition = new ByteRange();
  private final ByteRange item = new ByteRange();

  KeyView() {}

  public ByteRange getPartition() {
    return partition;
  }

  public ByteRange getItem() {
    return item;
  }

  public int getShard(ShardMap shardMap) {
    return shardMap.getShardOfHash(
        Sharding.hashPartition(partition.getArray(), partition.getOffset(), partition.getLength()));
  }

  public Key decodeKey() {
    return Steps.key(partition.decodeText(), item.decodeText());
  }

  @Override
  boolean readField(int tag, CodedInputStream input, ByteRange source) throws IOException {
    switch (tag) {
      case Key.PARTITION_FIELD_NUMBER << 3 | DELIMITED -> partition.readText(input, source);
      case Key.ITEM_FIELD_NUMBER << 3 | DELIMITED -> item.readText(input, source);
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  void clearFields() {
    partition.clear();
    item.clear();
  }
}
