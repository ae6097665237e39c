package io.cedarleaf.tx.transaction.state;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.storage.ValueSearch;
import io.cedarleaf.tx.storage.ValueSlice;
import io.cedarleaf.tx.transaction.proto.Command;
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

/** Offers a search the values that a shard stores outside its rows. Applies nothing. */
public final class StoredValues {
  private StoredValues() {}

  /** Offers the values of an intent. Ignores any other row. */
  public static void searchStateRow(StateRow row, ValueSearch search) {
    IntentTable.searchStoredRow(row, search);
  }

  /** Offers the values of the commits, intents and restored pages in a log entry. */
  public static void searchEntry(ByteString data, ValueSearch search) {
    DirectBuffer entry = new UnsafeBuffer(data.toByteArray());
    if (entry.getByte(0) == Format1Migration.FIRST_ENTRY_BYTE) {
      entry = new Format1Migration().convertEntry(entry, 0, entry.capacity());
    }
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
      case VALIDATE -> {
        var validation =
            new ValidateCommandDecoder()
                .wrap(entry, offset, ValidateCommandDecoder.BLOCK_LENGTH, 0);
        int length = validation.skipEffects();
        new EffectList().wrap(entry, validation.limit() - length, length).offerValues(search);
        yield validation.limit();
      }
      case COMMIT -> {
        var commit =
            new CommitCommandDecoder().wrap(entry, offset, CommitCommandDecoder.BLOCK_LENGTH, 0);
        commit.participants().forEach(_ -> {});
        int length = commit.skipEffects();
        new EffectList().wrap(entry, commit.limit() - length, length).offerValues(search);
        yield commit.limit();
      }
      case PROTOBUF -> {
        var protobuf =
            new ProtobufCommandDecoder()
                .wrap(entry, offset, ProtobufCommandDecoder.BLOCK_LENGTH, 0);
        int length = protobuf.skipCommand();
        ProtoBuffers.parseMessage(Command.parser(), entry, protobuf.limit() - length, length)
            .getRestore()
            .getLoad()
            .getRecordsList()
            .forEach(keyRecord -> searchRecord(keyRecord, search));
        yield protobuf.limit();
      }
      case FOLD -> {
        var fold = new FoldCommandDecoder().wrap(entry, offset, FoldCommandDecoder.BLOCK_LENGTH, 0);
        fold.skipKey();
        yield fold.limit();
      }
      case RESOLVE -> offset + ResolveCommandDecoder.BLOCK_LENGTH;
      case WATERMARK -> offset + WatermarkCommandDecoder.BLOCK_LENGTH;
      case NULL_VAL ->
          throw new VerifyException("the command at offset=" + offset + " has no type");
    };
  }

  private static void searchRecord(KeyRecord keyRecord, ValueSearch search) {
    var key = EncodedKey.encodeKey(keyRecord.getKey());
    search.offerValue(key, ValueSlice.copyOf(keyRecord.getValue()));
    keyRecord
        .getEntriesList()
        .forEach(entry -> search.offerValue(key, ValueSlice.copyOf(entry.getValue())));
  }
}
