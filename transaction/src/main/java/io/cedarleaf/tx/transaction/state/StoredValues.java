package io.cedarleaf.tx.transaction.state;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.storage.mvcc.ValueSearch;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.sbe.CommandHeaderDecoder;
import io.cedarleaf.tx.transaction.sbe.CommandType;
import io.cedarleaf.tx.transaction.sbe.CommitCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.FoldCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ProtobufCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.WatermarkCommandDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Passes every value in a shard's intents and log entries to a search. Applies nothing. */
public final class StoredValues {
  private StoredValues() {}

  /** Ignores a row that is no intent. */
  public static void searchStateRow(StateRow row, ValueSearch search) {
    ValidateCommandDecoder intent = IntentTable.decodeStoredRow(row);
    // mutation repair-salvage-staged-row: replace `row.table() == ShardState.STAGED_INTENT_TABLE`
    // with `false`
    if (intent != null) {
      searchIntent(intent, search);
    } else if (row.table() == ShardState.STAGED_INTENT_TABLE) {
      search.addStagedTransaction(Protos.parse(TransactionId.parser(), row.key()));
    }
    // A replica that starts damaged has not converted its rows.
    DirectBuffer convertedEntry = Format1Migration.convertIntentRow(row);
    if (convertedEntry != null) {
      searchCommands(convertedEntry, search);
    }
  }

  public static void searchEntry(ByteString data, ValueSearch search) {
    DirectBuffer entry = new UnsafeBuffer(data.toByteArray());
    if (entry.getByte(0) == Format1Migration.FIRST_ENTRY_BYTE) {
      entry = new Format1Migration().convertEntry(entry, 0, entry.capacity());
    }
    searchCommands(entry, search);
  }

  private static void searchCommands(DirectBuffer entry, ValueSearch search) {
    var header = new CommandHeaderDecoder();
    for (int offset = 1; offset < entry.capacity(); ) {
      CommandType type =
          header.wrap(entry, offset, CommandHeaderDecoder.BLOCK_LENGTH, 0).commandType();
      offset = searchCommand(type, entry, header.limit(), search);
    }
  }

  /** Returns the end of the command at offset. */
  private static int searchCommand(
      CommandType type, DirectBuffer entry, int offset, ValueSearch search) {
    return switch (type) {
      case VALIDATE ->
          searchIntent(
              new ValidateCommandDecoder()
                  .wrap(entry, offset, ValidateCommandDecoder.BLOCK_LENGTH, 0),
              search);
      case RESOLVE -> offset + ResolveCommandDecoder.BLOCK_LENGTH;
      case COMMIT ->
          searchCommit(
              new CommitCommandDecoder().wrap(entry, offset, CommitCommandDecoder.BLOCK_LENGTH, 0),
              search);
      case PROTOBUF ->
          searchProtobufCommand(
              new ProtobufCommandDecoder()
                  .wrap(entry, offset, ProtobufCommandDecoder.BLOCK_LENGTH, 0),
              search);
      case FOLD -> {
        var fold = new FoldCommandDecoder().wrap(entry, offset, FoldCommandDecoder.BLOCK_LENGTH, 0);
        fold.skipKey();
        yield fold.limit();
      }
      case WATERMARK -> offset + WatermarkCommandDecoder.BLOCK_LENGTH;
      case NULL_VAL ->
          throw new VerifyException("the command at offset=" + offset + " has no type");
    };
  }

  private static int searchProtobufCommand(ProtobufCommandDecoder decoder, ValueSearch search) {
    int length = decoder.skipCommand();
    Command command =
        ProtoBuffers.parseMessage(
            Command.parser(), decoder.buffer(), decoder.limit() - length, length);
    // mutation repair-salvage-staged-entry: delete statement
    search.checkValue(command.getStage().getStep().getStep().getValue());
    for (KeyRecord keyRecord : command.getRestore().getLoad().getRecordsList()) {
      // mutation repair-salvage-restored-page: delete statement
      search.checkValue(keyRecord.getValue());
      keyRecord.getEntriesList().forEach(logEntry -> search.checkValue(logEntry.getValue()));
    }
    return decoder.limit();
  }

  private static int searchIntent(ValidateCommandDecoder intent, ValueSearch search) {
    int length = intent.skipEffects();
    new EffectList().wrap(intent.buffer(), intent.limit() - length, length).searchValues(search);
    return intent.limit();
  }

  private static int searchCommit(CommitCommandDecoder commit, ValueSearch search) {
    commit.participants().forEach(_ -> {});
    int length = commit.skipEffects();
    new EffectList().wrap(commit.buffer(), commit.limit() - length, length).searchValues(search);
    return commit.limit();
  }
}
