package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteBatchPoolTest {
  @Test
  void keepsEmptiedBatchesUpToItsLimit() {
    var pool = new WriteBatchPool();
    ByteString value = ByteString.copyFrom(new byte[100_000]);
    for (int count = 0; count < 100; count++) {
      pool.releaseBatch(new WriteBatch().addPut(Table.DATA, new byte[8], value));
    }

    List<WriteBatch> batches = Stream.generate(pool::acquireBatch).limit(100).toList();

    assertThat(batches).allMatch(WriteBatch::isEmpty);
    assertThat(
            batches.stream()
                .mapToInt(WriteBatch::getCapacityBytes)
                .filter(size -> size > 1_000)
                .sum())
        .isBetween(WriteBatchPool.MAX_POOL_BYTES * 9 / 10, WriteBatchPool.MAX_POOL_BYTES);
  }
}
