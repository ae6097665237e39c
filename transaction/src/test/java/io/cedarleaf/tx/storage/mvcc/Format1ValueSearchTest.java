package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import io.cedarleaf.tx.storage.mvcc.LostValueTable.LostRow;
import io.cedarleaf.tx.storage.proto.RowChunk;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.proto.Format1;
import io.cedarleaf.tx.transaction.state.StoredValues;
import org.junit.jupiter.api.Test;

/** Is in the package of {@link ValueSearch}, whose constructor is not public. */
class Format1ValueSearchTest {
  private static final TransactionId ID = TransactionIds.createId(1, 2);
  private static final Key KEY = Steps.key("p", "i");
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final long TIMESTAMP = 900;
  private static final int INTENT_TABLE = 1;

  @Test
  void findsALostValueInACheckpointedIntentOfFormat1() {
    ValueSearch search = createSearch(ValueSlice.copyOf(VALUE).getContentHash());
    var stored = Format1.StoredIntent.newBuilder();
    stored
        .getIntentBuilder()
        .setId(ID)
        .getEffectsBuilder()
        .addMutationsBuilder()
        .setKey(KEY)
        .setKind(RecordKind.VALUE)
        .setValue(VALUE);

    StoredValues.searchStateRow(
        new StateRow(INTENT_TABLE, ID.toByteString(), stored.build().toByteString()), search);

    assertThat(search.hasMissingRows()).isFalse();
    assertThat(GroupExport.parseChunk(0, search.buildChunk()))
        .extracting(RowChunk.Row::getValue)
        .containsExactly(VALUE);
  }

  @Test
  @DetectsMutation(
      name = "repair-salvage-missing-hash",
      rule = "A replica is not erased while it may hold a lost value that has no content hash.")
  void keepsButDoesNotTakeACopyOfAValueWithoutAContentHash() {
    ValueSearch search = createSearch(Checksums.NO_CONTENT_HASH);

    search.checkValue(ByteString.copyFromUtf8("other"));
    assertThat(search.isConclusive()).isTrue();
    search.checkValue(VALUE);

    assertThat(search.isConclusive()).isFalse();
    assertThat(GroupExport.parseChunk(0, search.buildChunk())).isEmpty();
  }

  private static ValueSearch createSearch(long contentHash) {
    var value = ValueSlice.copyOf(VALUE);
    byte[] rowKey = RecordKey.encodeKey(0, KEY).createRow(TIMESTAMP, RecordKey.VALUE);
    var search = new ValueSearch();
    search.addMissingRow(
        new LostRow(
            ByteString.copyFrom(rowKey),
            new ValueChecksum(VALUE.size(), value.getChecksum(), contentHash)));
    return search;
  }
}
