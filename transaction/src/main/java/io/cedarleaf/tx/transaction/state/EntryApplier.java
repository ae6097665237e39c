package io.cedarleaf.tx.transaction.state;

import static com.google.common.base.Verify.verify;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.sbe.CommandHeaderDecoder;
import io.cedarleaf.tx.transaction.sbe.CommandType;
import io.cedarleaf.tx.transaction.sbe.CommitCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.FoldCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ProtobufCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.WatermarkCommandDecoder;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads the commands that an {@link EntryWriter} wrote, in place, and applies them to any shard of
 * one loop.
 */
public final class EntryApplier {
  private final UnsafeBuffer buffer = BufferViews.createView();
  private final CommandHeaderDecoder header = new CommandHeaderDecoder();
  private final ValidateCommandDecoder validation = new ValidateCommandDecoder();
  private final ResolveCommandDecoder resolution = new ResolveCommandDecoder();
  private final CommitCommandDecoder commit = new CommitCommandDecoder();
  private final WatermarkCommandDecoder watermark = new WatermarkCommandDecoder();
  private final FoldCommandDecoder fold = new FoldCommandDecoder();
  private final ProtobufCommandDecoder protobuf = new ProtobufCommandDecoder();
  private final ParticipantList participants = new ParticipantList();
  private final EffectList effects = new EffectList();
  private final EncodedKey key = new EncodedKey();

  /** The end of the command that was applied last. */
  private int nextOffset;

  /** See {@link ShardState#applyEntry}. */
  void applyEntry(
      ShardState state,
      long index,
      DirectBuffer source,
      int offset,
      int length,
      long logPosition,
      Supplier<Proposer> proposers) {
    buffer.wrap(source, offset, length);
    int formatVersion = buffer.getByte(0);
    verify(
        formatVersion >= EntryWriter.MIN_FORMAT_VERSION
            && formatVersion <= EntryWriter.FORMAT_VERSION,
        "the entry at index=%s has the unknown formatVersion=%s",
        index,
        formatVersion);
    for (nextOffset = 1; nextOffset < length; ) {
      CommandType type =
          header.wrap(buffer, nextOffset, CommandHeaderDecoder.BLOCK_LENGTH, 0).commandType();
      int messageOffset = header.limit();
      long messagePosition = EffectList.advancePosition(logPosition, messageOffset);
      if (applyCommand(state, index, type, messageOffset, messagePosition)) {
        proposers.get().onApplied(index);
      } else {
        proposers.get().onExpired();
      }
    }
    // mutation memory-applier-view: delete statement
    BufferViews.clearView(buffer);
  }

  /** Returns false if the command has an expired ID. logPosition is that of offset. */
  private boolean applyCommand(
      ShardState state, long index, CommandType type, int offset, long logPosition) {
    switch (type) {
      case VALIDATE -> {
        validation.wrap(buffer, offset, ValidateCommandDecoder.BLOCK_LENGTH, 0);
        state.maintenance.markWritten();
        state.validatedIntents.addIntent(index, validation, logPosition);
        nextOffset = validation.limit();
      }
      case RESOLVE -> {
        nextOffset = resolution.wrap(buffer, offset, ResolveCommandDecoder.BLOCK_LENGTH, 0).limit();
        state.applyResolution(resolution);
      }
      case COMMIT -> {
        return applyCommit(state, offset, logPosition);
      }
      case WATERMARK -> {
        nextOffset =
            watermark.wrap(buffer, offset, WatermarkCommandDecoder.BLOCK_LENGTH, 0).limit();
        state.unresolvedCommits.applyWatermark(watermark.shard(), watermark.logIndex());
      }
      case FOLD -> {
        int keyLength = fold.wrap(buffer, offset, FoldCommandDecoder.BLOCK_LENGTH, 0).skipKey();
        nextOffset = fold.limit();
        key.wrap(buffer, nextOffset - keyLength, keyLength);
        state.store.foldCounter(key, fold.timestamp(), fold.total());
      }
      case PROTOBUF -> {
        protobuf.wrap(buffer, offset, ProtobufCommandDecoder.BLOCK_LENGTH, 0);
        int length = protobuf.skipCommand();
        nextOffset = protobuf.limit();
        return state.applyCommand(parseCommand(nextOffset - length, length));
      }
      case NULL_VAL -> throw new VerifyException("a command at index=" + index + " has no type");
    }
    return true;
  }

  /** The state copies what it keeps of a staging command. It may keep parts of the rare others. */
  private Command parseCommand(int offset, int length) {
    Command command = ProtoBuffers.parseInPlace(Command.parser(), buffer, offset, length);
    return command.hasStage() || command.hasOpen()
        ? command
        : ProtoBuffers.parseMessage(Command.parser(), buffer, offset, length);
  }

  private boolean applyCommit(ShardState state, int offset, long logPosition) {
    commit.wrap(buffer, offset, CommitCommandDecoder.BLOCK_LENGTH, 0);
    participants.reset(commit.attemptTerm(), commit.attemptSequence());
    for (CommitCommandDecoder.ParticipantsDecoder participant : commit.participants()) {
      participants.addParticipant(participant.shard(), participant.logIndex());
    }
    int effectsLength = commit.skipEffects();
    nextOffset = commit.limit();
    if (!state.applyCommit(commit, participants)) {
      return false;
    }
    int effectsOffset = nextOffset - effectsLength;
    long effectsPosition = EffectList.advancePosition(logPosition, effectsOffset - offset);
    state.commitApplier.applyHomeEffects(
        effects.wrap(buffer, effectsOffset, effectsLength), commit, effectsPosition);
    return true;
  }
}
