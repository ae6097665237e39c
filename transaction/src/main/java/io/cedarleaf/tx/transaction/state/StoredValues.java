package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.mvcc.UnhashedRowSearch.Write;
import io.cedarleaf.tx.storage.mvcc.ValueSearch;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.sbe.CommitCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Passes every value in a shard's intents, and then in its log entries, to one search. Applies
 * nothing.
 */
public final class StoredValues {
  private record Attempt(long term, long sequence) {}

  private record Intent(Attempt attempt, List<Write> writes) {}

  /** The intents that may hold an unhashed row. A shard holds one per transaction. */
  private final Map<TransactionId, Intent> unresolvedIntents = new HashMap<>();

  /** Ignores a row that is no intent. */
  public void searchStateRow(StateRow row, ValueSearch search) {
    var visitor = new SearchVisitor(search);
    // mutation repair-salvage-staged-row: replace `row.table() == ShardState.STAGED_INTENT_TABLE`
    // with `false`
    if (row.table() == IntentTable.STATE_TABLE) {
      IntentRow intent = new IntentRow().wrapStored(row.value());
      visitor.visitIntent(intent.getCommand(), intent.getEffects());
    } else if (row.table() == ShardState.STAGED_INTENT_TABLE) {
      search.addStagedTransaction(Protos.parse(TransactionId.parser(), row.key()));
    }
    // A replica that starts damaged has not converted its rows.
    DirectBuffer convertedEntry = Format1Migration.convertIntentRow(row);
    if (convertedEntry != null) {
      EntryScanner.scanEntry(convertedEntry, visitor);
    }
  }

  public void searchEntry(ByteString data, ValueSearch search) {
    EntryScanner.scanEntry(new UnsafeBuffer(data.toByteArray()), new SearchVisitor(search));
  }

  /** Follows the last entry. The home's final record names no attempt, so it proves no intent. */
  public void finishSearch(ValueSearch search) {
    // mutation repair-salvage-unresolved: replace condition with `false`
    if (!unresolvedIntents.isEmpty()) {
      search.reportUnverifiedCopy();
    }
  }

  private final class SearchVisitor implements EntryScanner.Visitor {
    private final ValueSearch search;

    SearchVisitor(ValueSearch search) {
      this.search = search;
    }

    @Override
    public void visitIntent(ValidateCommandDecoder intent, EffectList effects) {
      List<Write> writes = effects.searchValues(search);
      TransactionId id = TransactionIds.createId(intent.idHigh(), intent.idLow());
      if (writes.isEmpty()) {
        unresolvedIntents.remove(id);
      } else {
        var attempt = new Attempt(intent.attemptTerm(), intent.attemptSequence());
        unresolvedIntents.put(id, new Intent(attempt, writes));
      }
    }

    /** A resolution repeats the home shard's decision, so it holds even in an uncommitted entry. */
    @Override
    public void visitResolution(ResolveCommandDecoder resolution) {
      TransactionId id = TransactionIds.createId(resolution.idHigh(), resolution.idLow());
      var attempt = new Attempt(resolution.attemptTerm(), resolution.attemptSequence());
      Intent intent = unresolvedIntents.get(id);
      if (intent != null && intent.attempt().equals(attempt)) {
        unresolvedIntents.remove(id);
        for (Write write : intent.writes()) {
          // The commitTimestamp of an abort is 0, which no row has.
          // mutation repair-salvage-resolution: delete statement
          search.getUnhashedRows().addCommittedWrite(write, id, resolution.commitTimestamp());
        }
      }
    }

    /** A commit record is the decision itself, and may be that of a deposed leader. */
    @Override
    public void visitCommit(CommitCommandDecoder commit, EffectList effects) {
      for (Write write : effects.searchValues(search)) {
        StoredOutcome writer =
            StoredOutcome.newBuilder()
                .setId(TransactionIds.createId(commit.idHigh(), commit.idLow()))
                .setFingerprint(commit.fingerprint())
                .setCommitTimestamp(commit.commitTimestamp())
                .build();
        // mutation repair-salvage-commit-record: delete statement
        search.getUnhashedRows().addProposedWrite(write, writer);
      }
    }

    @Override
    public void visitProtobufCommand(DirectBuffer buffer, int offset, int length) {
      Command command = ProtoBuffers.parseMessage(Command.parser(), buffer, offset, length);
      // mutation repair-salvage-staged-entry: delete statement
      search.checkStagedStep(command.getStage().getStep().getStep());
      for (KeyRecord keyRecord : command.getRestore().getLoad().getRecordsList()) {
        // mutation repair-salvage-restored-page: delete statement
        searchRestoredRecord(keyRecord);
      }
    }

    /** A page holds committed values with their timestamps, so it needs no other proof. */
    private void searchRestoredRecord(KeyRecord keyRecord) {
      var key = EncodedKey.encodeKey(keyRecord.getKey());
      searchCommittedWrite(
          new Write(key, Write.NO_STEP_INDEX, ValueSlice.copyOf(keyRecord.getValue())),
          TransactionId.getDefaultInstance(),
          keyRecord.getVersion().getTimestamp());
      for (LogEntry logEntry : keyRecord.getEntriesList()) {
        searchCommittedWrite(
            new Write(key, logEntry.getStepIndex(), ValueSlice.copyOf(logEntry.getValue())),
            logEntry.getTransactionId(),
            logEntry.getCommitTimestamp());
      }
    }

    private void searchCommittedWrite(Write write, TransactionId id, long timestamp) {
      search.checkValue(write.value());
      search.getUnhashedRows().addCommittedWrite(write, id, timestamp);
    }
  }
}
