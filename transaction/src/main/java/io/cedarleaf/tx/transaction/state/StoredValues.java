package io.cedarleaf.tx.transaction.state;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.storage.ValueSearch;
import io.cedarleaf.tx.storage.ValueSearch.Write;
import io.cedarleaf.tx.storage.ValueSlice;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds the missing rows of one search in a shard's intents and log entries, which must be passed
 * in their order. A value counts only with the command that commits it at the row's timestamp,
 * since other transactions can write one with the same key, length and checksum. Applies nothing.
 */
public final class StoredValues {
  private record Attempt(long idHigh, long idLow, long term, long sequence) {
    TransactionId getId() {
      return TransactionIds.createId(idHigh, idLow);
    }
  }

  private final Map<Attempt, List<Write>> unresolvedWrites = new HashMap<>();

  /** Ignores a row that is no intent. */
  public void searchStateRow(StateRow row, ValueSearch search) {
    ValidateCommandDecoder intent = IntentTable.decodeStoredRow(row);
    // mutation repair-salvage-staged-row: replace `row.table() == ShardState.STAGED_INTENT_TABLE`
    // with `false`
    if (intent != null) {
      addIntent(intent, search);
    } else if (row.table() == ShardState.STAGED_INTENT_TABLE) {
      search.addStagedTransaction(Protos.parse(TransactionId.parser(), row.key()));
    }
    // A replica that starts damaged has not converted its rows.
    DirectBuffer convertedEntry = Format1Migration.convertIntentRow(row);
    if (convertedEntry != null) {
      searchCommands(convertedEntry, search);
    }
  }

  public void searchEntry(ByteString data, ValueSearch search) {
    DirectBuffer entry = new UnsafeBuffer(data.toByteArray());
    if (entry.getByte(0) == Format1Migration.FIRST_ENTRY_BYTE) {
      entry = new Format1Migration().convertEntry(entry, 0, entry.capacity());
    }
    searchCommands(entry, search);
  }

  private void searchCommands(DirectBuffer entry, ValueSearch search) {
    var header = new CommandHeaderDecoder();
    for (int offset = 1; offset < entry.capacity(); ) {
      CommandType type =
          header.wrap(entry, offset, CommandHeaderDecoder.BLOCK_LENGTH, 0).commandType();
      offset = searchCommand(type, entry, header.limit(), search);
    }
  }

  /** Returns whether an intent without a resolution may hold a missing row. */
  public boolean hasUnresolvedWrites() {
    return !unresolvedWrites.isEmpty();
  }

  /** Returns the end of the command at offset. */
  private int searchCommand(CommandType type, DirectBuffer entry, int offset, ValueSearch search) {
    return switch (type) {
      case VALIDATE ->
          addIntent(
              new ValidateCommandDecoder()
                  .wrap(entry, offset, ValidateCommandDecoder.BLOCK_LENGTH, 0),
              search);
      case RESOLVE ->
          resolveIntent(
              new ResolveCommandDecoder()
                  .wrap(entry, offset, ResolveCommandDecoder.BLOCK_LENGTH, 0),
              search);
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
    search.checkStagedStep(command.getStage().getStep().getStep());
    // A page holds committed values with their timestamps, so it needs no other proof.
    for (KeyRecord keyRecord : command.getRestore().getLoad().getRecordsList()) {
      var key = EncodedKey.encodeKey(keyRecord.getKey());
      if (keyRecord.getKind() == RecordKind.VALUE) {
        addRestoredWrite(
            new Write(key, Write.NO_STEP_INDEX, keyRecord.getValue()),
            TransactionId.getDefaultInstance(),
            keyRecord.getVersion().getTimestamp(),
            search);
      }
      for (LogEntry logEntry : keyRecord.getEntriesList()) {
        addRestoredWrite(
            new Write(key, logEntry.getStepIndex(), logEntry.getValue()),
            logEntry.getTransactionId(),
            logEntry.getCommitTimestamp(),
            search);
      }
    }
    return decoder.limit();
  }

  private static void addRestoredWrite(
      Write write, TransactionId id, long timestamp, ValueSearch search) {
    if (search.mayBeMissing(write.key(), ValueSlice.copyOf(write.value()))) {
      // mutation repair-salvage-restored-page: delete statement
      search.addCommittedWrite(write, id, timestamp);
    }
  }

  private int addIntent(ValidateCommandDecoder intent, ValueSearch search) {
    int length = intent.skipEffects();
    List<Write> writes =
        new EffectList()
            .wrap(intent.buffer(), intent.limit() - length, length)
            .copyMissingWrites(search);
    // A shard holds one validated intent per transaction.
    unresolvedWrites
        .keySet()
        .removeIf(old -> old.idHigh() == intent.idHigh() && old.idLow() == intent.idLow());
    if (!writes.isEmpty()) {
      unresolvedWrites.put(
          new Attempt(
              intent.idHigh(), intent.idLow(), intent.attemptTerm(), intent.attemptSequence()),
          writes);
    }
    return intent.limit();
  }

  /** A resolution repeats the home shard's decision, so it holds even in an uncommitted entry. */
  private int resolveIntent(ResolveCommandDecoder resolution, ValueSearch search) {
    var attempt =
        new Attempt(
            resolution.idHigh(),
            resolution.idLow(),
            resolution.attemptTerm(),
            resolution.attemptSequence());
    List<Write> writes = unresolvedWrites.remove(attempt);
    // mutation repair-salvage-writer: replace condition with `writes != null`
    if (writes != null && resolution.commitTimestamp() != 0) {
      TransactionId id = attempt.getId();
      writes.forEach(write -> search.addCommittedWrite(write, id, resolution.commitTimestamp()));
    }
    return resolution.limit();
  }

  /** A commit record is the decision itself, and may be that of a deposed leader. */
  private static int searchCommit(CommitCommandDecoder commit, ValueSearch search) {
    commit.participants().forEach(_ -> {});
    int length = commit.skipEffects();
    var effects = new EffectList().wrap(commit.buffer(), commit.limit() - length, length);
    for (Write write : effects.copyMissingWrites(search)) {
      search.addProposedWrite(
          write,
          StoredOutcome.newBuilder()
              .setId(TransactionIds.createId(commit.idHigh(), commit.idLow()))
              .setFingerprint(commit.fingerprint())
              .setCommitTimestamp(commit.commitTimestamp())
              .build());
    }
    return commit.limit();
  }
}
