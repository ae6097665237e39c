package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.shard.PendingRanges;
import io.cedarleaf.tx.storage.shard.ScanPage;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RangeScannerTest {
  @Test
  @DetectsMutation(
      name = "scan-missing-row",
      rule = "A scan returns no value for a row that its lookup misses.")
  void reverseScanRefusesRowThatLookupMisses() {
    var store = new MemoryStore();
    var batch = new WriteBatch();
    batch.addPut(
        Table.DATA,
        RecordKey.encodeKey(1, Steps.key("p", "a")).createRow(2, RecordKey.VALUE),
        ByteString.copyFromUtf8("text"));
    store.write(batch);
    var scan = ScanRequest.newBuilder().setPartition("p").setReverse(true).setSnapshot(4).build();

    try (View view = new ViewWithoutLookups(store.openPrefixView())) {
      assertThatThrownBy(
              () ->
                  new RecordReader(1, view, PendingRanges.NONE)
                      .scanRecords(
                          new ScanPage(scan, /* listsAllKeys= */ false, /* stopKey= */ null)))
          .hasMessageContaining("a row was removed during the scan");
    }
  }

  private record ViewWithoutLookups(View delegate) implements View {
    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
      return null;
    }

    @Override
    public Cursor getCursor(Table table) {
      return delegate.getCursor(table);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
