package io.cedarleaf.tx.storage.key;

import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.wire.StepView;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class EncodedKeyTest {
  @Test
  void keepsContentAndShardAtAnyOffset() {
    Key key = Steps.key("note/é\0", "item😀");
    byte[] output = new byte[64];
    int endOffset = encodeKey(StepView.copyOf(Steps.add(key, 1)).getKey(), output, 3);
    var encoded = new EncodedKey().wrap(new UnsafeBuffer(output), 3, endOffset - 3);

    assertThat(encoded).isEqualTo(encodeKey(key)).hasSameHashCodeAs(encodeKey(key));
    assertThat(encoded.copy().decodeKey()).isEqualTo(key);
    assertThat(encoded.getShard(ShardMap.createInitial(60)))
        .isEqualTo(ShardMap.createInitial(60).getShard(key.getPartition()));
  }

  @Test
  void prefixCoversOnlyItemsOfItsPartition() {
    EncodedKey prefix = encodeKey(Steps.key("partition", "ab"));

    assertThat(KeyRange.ofPrefix(prefix).containsKey(prefix)).isTrue();
    assertThat(KeyRange.ofPrefix(prefix).containsKey(encodeKey(Steps.key("partition", "ab\0"))))
        .isTrue();
    assertThat(KeyRange.ofPrefix(prefix).containsKey(encodeKey(Steps.key("partition", "a"))))
        .isFalse();
    assertThat(KeyRange.ofPrefix(prefix).containsKey(encodeKey(Steps.key("partition", "ac"))))
        .isFalse();
    assertThat(KeyRange.ofPrefix(prefix).containsKey(encodeKey(Steps.key("partitiona", "b"))))
        .isFalse();
  }
}
