package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.storage.mvcc.ValueSearch;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.runtime.Protos;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Passes every value in a shard's intents and log entries to a search. Applies nothing. */
public final class StoredValues implements EntryScanner.Visitor {
  private final ValueSearch search;

  private StoredValues(ValueSearch search) {
    this.search = search;
  }

  /** Ignores a row that is no intent. */
  public static void searchStateRow(StateRow row, ValueSearch search) {
    // mutation repair-salvage-staged-row: replace `row.table() == ShardState.STAGED_INTENT_TABLE`
    // with `false`
    if (row.table() == IntentTable.STATE_TABLE) {
      new IntentRow().wrapStored(row.value()).getEffects().searchValues(search);
    } else if (row.table() == ShardState.STAGED_INTENT_TABLE) {
      search.addStagedTransaction(Protos.parse(TransactionId.parser(), row.key()));
    }
    // A replica that starts damaged has not converted its rows.
    DirectBuffer convertedEntry = Format1Migration.convertIntentRow(row);
    if (convertedEntry != null) {
      EntryScanner.scanEntry(convertedEntry, new StoredValues(search));
    }
  }

  public static void searchEntry(ByteString data, ValueSearch search) {
    EntryScanner.scanEntry(new UnsafeBuffer(data.toByteArray()), new StoredValues(search));
  }

  @Override
  public void visitEffects(EffectList effects) {
    effects.searchValues(search);
  }

  @Override
  public void visitProtobufCommand(DirectBuffer buffer, int offset, int length) {
    Command command = ProtoBuffers.parseMessage(Command.parser(), buffer, offset, length);
    // mutation repair-salvage-staged-entry: delete statement
    search.checkValue(command.getStage().getStep().getStep().getValue());
    for (KeyRecord keyRecord : command.getRestore().getLoad().getRecordsList()) {
      // mutation repair-salvage-restored-page: delete statement
      search.checkValue(keyRecord.getValue());
      keyRecord.getEntriesList().forEach(logEntry -> search.checkValue(logEntry.getValue()));
    }
  }
}
