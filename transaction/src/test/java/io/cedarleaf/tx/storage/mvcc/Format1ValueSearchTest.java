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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Is in the package of {@link ValueSearch}, whose constructor is not public. */
class Format1ValueSearchTest {
  private static final TransactionId ID = TransactionIds.createId(1, 2);
  private static final Key KEY = Steps.key("p", "i");
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final long TIMESTAMP = 900;
  private static final int INTENT_TABLE = 1;

  private final StoredValues values = new StoredValues();

  @Test
  void findsALostValueInACheckpointedIntentOfFormat1() {
    ValueSearch search = createSearch(ValueSlice.copyOf(VALUE).getContentHash());

    searchIntent(search);

    assertValueIsFound(search);
  }

  @Test
  void findsAnUnhashedValueOnlyWithItsResolution() {
    ValueSearch search = createSearch(Checksums.NO_CONTENT_HASH);
    searchIntent(search);
    assertThat(search.hasMissingRows()).isTrue();

    searchResolution(search, TIMESTAMP);

    assertValueIsFound(search);
  }

  @Test
  void keepsButDoesNotTakeAnUnhashedValueWithoutItsResolution() {
    ValueSearch search = createSearch(Checksums.NO_CONTENT_HASH);
    searchIntent(search);

    values.finishSearch(search);

    assertThat(search.isConclusive()).isFalse();
    assertThat(GroupExport.parseChunk(0, search.buildChunk())).isEmpty();
  }

  @ParameterizedTest(name = "commitTimestamp={0}")
  @ValueSource(longs = {0, TIMESTAMP + 2})
  @DetectsMutation(
      name = "repair-salvage-writer",
      rule =
          "Without a content hash, the salvage takes only the write that was committed at the lost row's timestamp.")
  void takesNoUnhashedValueOfAnAbortOrAnotherCommit(long commitTimestamp) {
    ValueSearch search = createSearch(Checksums.NO_CONTENT_HASH);
    searchIntent(search);
    searchResolution(search, commitTimestamp);

    values.finishSearch(search);

    assertThat(search.isConclusive()).isTrue();
    assertThat(GroupExport.parseChunk(0, search.buildChunk())).isEmpty();
  }

  private void searchIntent(ValueSearch search) {
    var stored = Format1.StoredIntent.newBuilder();
    stored
        .getIntentBuilder()
        .setId(ID)
        .getEffectsBuilder()
        .addMutationsBuilder()
        .setKey(KEY)
        .setKind(RecordKind.VALUE)
        .setValue(VALUE);
    values.searchStateRow(
        new StateRow(INTENT_TABLE, ID.toByteString(), stored.build().toByteString()), search);
  }

  private void searchResolution(ValueSearch search, long commitTimestamp) {
    var command = Format1.ConvertedCommand.newBuilder();
    command.getResolveBuilder().setId(ID).setCommitTimestamp(commitTimestamp);
    var entry = Format1.Entry.newBuilder().addCommands(command.build().toByteString());
    values.searchEntry(entry.build().toByteString(), search);
  }

  private static void assertValueIsFound(ValueSearch search) {
    assertThat(search.hasMissingRows()).isFalse();
    assertThat(GroupExport.parseChunk(0, search.buildChunk()))
        .extracting(RowChunk.Row::getValue)
        .containsExactly(VALUE);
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
