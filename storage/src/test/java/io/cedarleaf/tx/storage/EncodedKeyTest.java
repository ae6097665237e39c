package io.cedarleaf.tx.storage;

import static io.cedarleaf.tx.storage.EncodedKey.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

class EncodedKeyTest {
  @Test
  void keepsContentAndShardAtAnyOffset() {
    Key key = Steps.key("note/é\0", "item😀");
    var output = new ExpandableArrayBuffer();
    var encoded = new EncodedKey().wrap(output, 3, encodeKey(key, output, 3));

    assertThat(encoded).isEqualTo(encodeKey(key)).hasSameHashCodeAs(encodeKey(key));
    assertThat(encoded.copy().decodeKey()).isEqualTo(key);
    assertThat(encoded.getShard(60)).isEqualTo(Sharding.getShard(key.getPartition(), 60));
  }

  @Test
  void prefixCoversOnlyItemsOfItsPartition() {
    EncodedKey prefix = encodeKey(Steps.key("partition", "ab"));

    assertThat(prefix.isPrefixOf(prefix)).isTrue();
    assertThat(prefix.isPrefixOf(encodeKey(Steps.key("partition", "ab\0")))).isTrue();
    assertThat(prefix.isPrefixOf(encodeKey(Steps.key("partition", "a")))).isFalse();
    assertThat(prefix.isPrefixOf(encodeKey(Steps.key("partition", "ac")))).isFalse();
    assertThat(prefix.isPrefixOf(encodeKey(Steps.key("partitiona", "b")))).isFalse();
  }
}
