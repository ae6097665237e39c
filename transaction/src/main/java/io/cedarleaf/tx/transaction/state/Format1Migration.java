package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.proto.Append;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Format1;
import io.cedarleaf.tx.transaction.proto.Format1.Resolution;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Converts the protobuf entries of format 1, and the state rows that go with them. A log keeps its
 * entries as they were written, so each replica converts them when it applies them.
 */
final class Format1Migration {
  /** The protobuf tag with which every entry of format 1 starts. */
  static final byte FIRST_ENTRY_BYTE = 0x0A;

  private static final int INTENT_TABLE = 1;
  private static final int PARTICIPANT_TABLE = 4;

  private final EntryWriter entry = new EntryWriter();
  private final EffectWriter effects = new EffectWriter();

  /** Returns the same commands in the current format, valid until the next call. */
  DirectBuffer convertEntry(DirectBuffer buffer, int offset, int length) {
    ProtoBuffers.parseMessage(Format1.Entry.parser(), buffer, offset, length)
        .getCommandsList()
        .forEach(this::writeCommand);
    return entry.takeEntry();
  }

  /** Adds the content of row to state and returns true, if the row has a table of format 1. */
  boolean convertRow(StateRow row, ShardState state) {
    switch (row.table()) {
      case INTENT_TABLE -> {
        var stored = Protos.parse(Format1.StoredIntent.parser(), row.value());
        writeValidation(stored.getIntent());
        state.applyConvertedEntry(stored.getLogIndex(), entry.takeEntry());
      }
      case PARTICIPANT_TABLE -> {
        TransactionId id = Protos.parse(TransactionId.parser(), row.key());
        var stored = Protos.parse(Format1.Participants.parser(), row.value());
        state.unresolvedCommits.addCommit(
            id.getHigh(), id.getLow(), stored.getCommitTimestamp(), convertParticipants(stored));
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Returns an entry that validates the intent in row, or null if it is no intent of format 1. */
  static @Nullable DirectBuffer convertIntentRow(StateRow row) {
    if (row.table() != INTENT_TABLE) {
      return null;
    }
    var migration = new Format1Migration();
    migration.writeValidation(Protos.parse(Format1.StoredIntent.parser(), row.value()).getIntent());
    return migration.entry.takeEntry();
  }

  private void writeCommand(ByteString bytes) {
    var command = Protos.parse(Format1.ConvertedCommand.parser(), bytes);
    if (command.hasValidate()) {
      writeValidation(command.getValidate());
    } else if (command.hasResolve()) {
      writeResolution(command.getResolve());
    } else if (command.getFinish().getFinalRecord().getCommitTimestamp() != 0) {
      writeCommit(command.getFinish());
    } else if (command.hasFold()) {
      Format1.Fold fold = command.getFold();
      entry.writeFold(EncodedKey.encodeKey(fold.getKey()), fold.getTimestamp(), fold.getTotal());
    } else {
      entry.writeCommand(Protos.parse(Command.parser(), bytes));
    }
  }

  private void writeValidation(Format1.ValidatedIntent intent) {
    entry.writeValidation(
        intent.getId().getHigh(),
        intent.getId().getLow(),
        intent.getAttempt().getTerm(),
        intent.getAttempt().getSequenceNumber(),
        intent.getPriority(),
        intent.getMinCommitTimestamp(),
        convertEffects(intent.getEffects()));
  }

  private void writeResolution(Resolution resolution) {
    entry.writeResolution(
        resolution.getId().getHigh(),
        resolution.getId().getLow(),
        resolution.getAttempt().getTerm(),
        resolution.getAttempt().getSequenceNumber(),
        resolution.getLogIndex(),
        resolution.getCommitTimestamp(),
        resolution.getIsFinal());
  }

  private void writeCommit(Format1.Finish finish) {
    entry.writeCommit(
        finish.getId().getHigh(),
        finish.getId().getLow(),
        finish.getFinalRecord().getFingerprint(),
        finish.getFinalRecord().getCommitTimestamp(),
        convertParticipants(finish.getParticipants()),
        convertEffects(finish.getEffects()));
  }

  private static ParticipantList convertParticipants(Format1.Participants stored) {
    var participants =
        new ParticipantList()
            .reset(stored.getAttempt().getTerm(), stored.getAttempt().getSequenceNumber());
    for (int index = 0; index < stored.getShardsCount(); index++) {
      participants.addParticipant(stored.getShards(index), stored.getLogIndexes(index));
    }
    return participants;
  }

  private EffectList convertEffects(Format1.Effects stored) {
    stored.getMutationsList().forEach(this::writeMutation);
    for (Key key : stored.getCheckedKeysList()) {
      effects.writeKey(EffectType.CHECK, EncodedKey.encodeKey(key));
    }
    for (Key range : stored.getCheckedRangesList()) {
      effects.writeKey(EffectType.CHECK_RANGE, EncodedKey.encodeKey(range));
    }
    return effects.takeEffects();
  }

  private void writeMutation(Mutation mutation) {
    var key = EncodedKey.encodeKey(mutation.getKey());
    if (mutation.getKind() == RecordKind.ABSENT || mutation.getClears()) {
      effects.writeKey(EffectType.TOMBSTONE, key);
    }
    if (mutation.getKind() == RecordKind.VALUE) {
      effects.writeValue(
          key,
          mutation.getPreviousKind(),
          mutation.getPreviousVersion(),
          ValueSlice.copyOf(mutation.getValue()));
    } else if (mutation.getKind() == RecordKind.COUNTER) {
      effects.writeDelta(key, mutation.getDelta());
    }
    for (Append append : mutation.getAppendsList()) {
      effects.writeLogEntry(key, append.getStepIndex(), ValueSlice.copyOf(append.getValue()));
    }
  }
}
