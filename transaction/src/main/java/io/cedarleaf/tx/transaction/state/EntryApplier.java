package io.cedarleaf.tx.transaction.state;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.sbe.CommandType;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Reads the commands that an {@link EntryWriter} wrote, in place, and applies them to any shard of
 * one loop.
 */
public final class EntryApplier {
  private final CommandReader reader = new CommandReader();
  private final EncodedKey key = new EncodedKey();

  /** See {@link ShardState#applyEntry}. */
  void applyEntry(
      ShardState state,
      long index,
      DirectBuffer source,
      int offset,
      int length,
      long logPosition,
      Supplier<Proposer> proposers) {
    for (reader.wrap(source, offset, length); reader.hasCommand(); ) {
      if (applyCommand(state, index, reader.readCommand(), logPosition)) {
        proposers.get().onApplied(index);
      } else {
        proposers.get().onExpired();
      }
    }
    // mutation memory-applier-view: delete statement
    BufferViews.clearView(reader.entry);
  }

  /** Returns false if the command has an expired ID. logPosition is that of the entry. */
  private boolean applyCommand(ShardState state, long index, CommandType type, long logPosition) {
    switch (type) {
      case VALIDATE -> {
        state.maintenance.markWritten();
        state.validatedIntents.addIntent(
            index, reader.validation, reader.effects, getEffectsPosition(logPosition));
      }
      case RESOLVE -> state.applyResolution(reader.resolution);
      case COMMIT -> {
        if (!state.applyCommit(reader.commit, reader.participants)) {
          return false;
        }
        state.commitApplier.applyHomeEffects(
            reader.effects, reader.commit, getEffectsPosition(logPosition));
      }
      case WATERMARK ->
          state.unresolvedCommits.applyWatermark(
              reader.watermark.shard(), reader.watermark.logIndex());
      case FOLD -> {
        key.wrap(reader.entry, reader.getDataOffset(), reader.getDataLength());
        state.store.foldCounter(key, reader.fold.timestamp(), reader.fold.total());
      }
      case PROTOBUF -> {
        return state.applyCommand(parseCommand(reader.getDataOffset(), reader.getDataLength()));
      }
      case NULL_VAL -> throw new VerifyException("a command at index=" + index + " has no type");
    }
    return true;
  }

  private long getEffectsPosition(long entryPosition) {
    return EffectList.advancePosition(entryPosition, reader.effects.getOffset());
  }

  /** The state copies what it keeps of a staging command. It may keep parts of the rare others. */
  private Command parseCommand(int offset, int length) {
    Command command = ProtoBuffers.parseInPlace(Command.parser(), reader.entry, offset, length);
    return command.hasStage() || command.hasOpen()
        ? command
        : ProtoBuffers.parseMessage(Command.parser(), reader.entry, offset, length);
  }
}
