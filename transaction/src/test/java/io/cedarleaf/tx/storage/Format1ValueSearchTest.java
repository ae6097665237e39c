package io.cedarleaf.tx.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.LostValueTable.LostRow;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.storage.proto.RowChunk;
import io.cedarleaf.tx.transaction.proto.Format1;
import io.cedarleaf.tx.transaction.state.StoredValues;
import java.util.zip.CRC32C;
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
    ValueSearch search = createSearch();
    var values = new StoredValues();
    var stored = Format1.StoredIntent.newBuilder();
    stored
        .getIntentBuilder()
        .setId(ID)
        .getEffectsBuilder()
        .addMutationsBuilder()
        .setKey(KEY)
        .setKind(RecordKind.VALUE)
        .setValue(VALUE);
    var command = Format1.ConvertedCommand.newBuilder();
    command.getResolveBuilder().setId(ID).setCommitTimestamp(TIMESTAMP);

    values.searchStateRow(
        new StateRow(INTENT_TABLE, ID.toByteString(), stored.build().toByteString()), search);
    assertThat(values.hasUnresolvedWrites()).isTrue();
    assertThat(search.hasMissingRows()).isTrue();
    values.searchEntry(
        Format1.Entry.newBuilder()
            .addCommands(command.build().toByteString())
            .build()
            .toByteString(),
        search);

    assertThat(GroupExport.parseChunk(0, search.buildChunk()))
        .extracting(RowChunk.Row::getValue)
        .containsExactly(VALUE);
  }

  private static ValueSearch createSearch() {
    var checksum = new CRC32C();
    checksum.update(VALUE.toByteArray());
    byte[] rowKey = RecordKey.encodeKey(0, KEY).createRow(TIMESTAMP, RecordKey.VALUE);
    var search = new ValueSearch();
    search.addMissingRow(
        new LostRow(ByteString.copyFrom(rowKey), VALUE.size(), (int) checksum.getValue()));
    return search;
  }
}
