package io.cedarleaf.tx.transaction.state;

import static com.google.common.base.Verify.verify;
import static io.cedarleaf.tx.transaction.state.CommandField.EFFECTS_LENGTH;
import static io.cedarleaf.tx.transaction.state.CommandField.ID_HIGH;
import static io.cedarleaf.tx.transaction.state.CommandField.LOG_INDEX;
import static io.cedarleaf.tx.transaction.state.CommandField.PARTICIPANT_COUNT;
import static io.cedarleaf.tx.transaction.state.CommandField.RANDOM;
import static io.cedarleaf.tx.transaction.state.CommandField.SEQUENCE;
import static io.cedarleaf.tx.transaction.state.CommandField.SHARD;
import static io.cedarleaf.tx.transaction.state.CommandField.TERM;
import static io.cedarleaf.tx.transaction.state.CommandField.TIMESTAMP;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.common.base.VerifyException;
import com.google.protobuf.CodedInputStream;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.transaction.sbe.CommandHeaderDecoder;
import io.cedarleaf.tx.transaction.sbe.CommandType;
import io.cedarleaf.tx.transaction.sbe.CommitCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.FoldCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.GroupSizeEncodingDecoder;
import io.cedarleaf.tx.transaction.sbe.ProtobufCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.WatermarkCommandDecoder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable cursor over the commands that an {@link EntryWriter} wrote. Only the members for the
 * current command's type are valid, and only until the cursor moves.
 */
final class CommandReader {
  private static final CommandField[] VALIDATION_FIELDS = {
    ID_HIGH, RANDOM, TERM, SEQUENCE, TIMESTAMP, TIMESTAMP
  };
  private static final CommandField[] RESOLUTION_FIELDS = {
    ID_HIGH, RANDOM, TERM, SEQUENCE, LOG_INDEX, TIMESTAMP
  };
  private static final CommandField[] COMMIT_FIELDS = {
    ID_HIGH, RANDOM, RANDOM, TIMESTAMP, TERM, SEQUENCE
  };

  private static final int MAX_BLOCK_BYTES =
      ValidateCommandDecoder.BLOCK_LENGTH + ValidateCommandDecoder.effectsHeaderLength();

  final UnsafeBuffer entry = BufferViews.createView();

  /** The fixed fields of a validation, a resolution or a commit, in the layout of its message. */
  private final UnsafeBuffer block = new UnsafeBuffer(new byte[MAX_BLOCK_BYTES]);

  /** Has the length of its effects, but not their bytes. */
  final ValidateCommandDecoder validation =
      new ValidateCommandDecoder().wrap(block, 0, ValidateCommandDecoder.BLOCK_LENGTH, 0);

  final ResolveCommandDecoder resolution =
      new ResolveCommandDecoder().wrap(block, 0, ResolveCommandDecoder.BLOCK_LENGTH, 0);

  /** Has neither participants nor effects. */
  final CommitCommandDecoder commit =
      new CommitCommandDecoder().wrap(block, 0, CommitCommandDecoder.BLOCK_LENGTH, 0);

  final WatermarkCommandDecoder watermark = new WatermarkCommandDecoder();
  final FoldCommandDecoder fold = new FoldCommandDecoder();
  final ParticipantList participants = new ParticipantList();

  /** Of a validation or a commit. */
  final EffectList effects = new EffectList();

  private final CommandHeaderDecoder header = new CommandHeaderDecoder();
  private final ProtobufCommandDecoder protobuf = new ProtobufCommandDecoder();
  private final long[] previousValues = new long[CommandField.COUNT];
  private boolean hasVarints;
  private int nextOffset;
  private int dataLength;

  /** Positions this cursor before the first command. */
  CommandReader wrap(DirectBuffer source, int offset, int length) {
    entry.wrap(source, offset, length);
    int formatVersion = entry.getByte(0);
    verify(
        formatVersion >= EntryWriter.MIN_FORMAT_VERSION
            && formatVersion <= EntryWriter.FORMAT_VERSION,
        "an entry has the unknown formatVersion=%s",
        formatVersion);
    hasVarints = formatVersion > EntryWriter.MIN_FORMAT_VERSION;
    Arrays.fill(previousValues, 0);
    nextOffset = 1;
    return this;
  }

  boolean hasCommand() {
    return nextOffset < entry.capacity();
  }

  /** Moves to the next command, and returns its type. */
  CommandType readCommand() {
    CommandType type =
        header.wrap(entry, nextOffset, CommandHeaderDecoder.BLOCK_LENGTH, 0).commandType();
    nextOffset = header.limit();
    switch (type) {
      case VALIDATE -> {
        readBlock(VALIDATION_FIELDS);
        block.putInt(ValidateCommandDecoder.BLOCK_LENGTH, readEffects(), LITTLE_ENDIAN);
      }
      case RESOLVE -> {
        readBlock(RESOLUTION_FIELDS);
        block.putByte(ResolveCommandDecoder.flagsEncodingOffset(), entry.getByte(nextOffset++));
      }
      case COMMIT -> {
        readBlock(COMMIT_FIELDS);
        readParticipants();
        readEffects();
      }
      case WATERMARK ->
          nextOffset =
              watermark.wrap(entry, nextOffset, WatermarkCommandDecoder.BLOCK_LENGTH, 0).limit();
      case FOLD -> {
        dataLength = fold.wrap(entry, nextOffset, FoldCommandDecoder.BLOCK_LENGTH, 0).skipKey();
        nextOffset = fold.limit();
      }
      case PROTOBUF -> {
        protobuf.wrap(entry, nextOffset, ProtobufCommandDecoder.BLOCK_LENGTH, 0);
        dataLength = protobuf.skipCommand();
        nextOffset = protobuf.limit();
      }
      case NULL_VAL ->
          throw new VerifyException("the command at offset=" + header.offset() + " has no type");
    }
    return type;
  }

  /** Returns the offset in entry of a fold's key, or of a protocol buffer command. */
  int getDataOffset() {
    return nextOffset - dataLength;
  }

  int getDataLength() {
    return dataLength;
  }

  private void readBlock(CommandField[] fields) {
    for (int index = 0; index < fields.length; index++) {
      block.putLong(index * Long.BYTES, readField(fields[index]), LITTLE_ENDIAN);
    }
  }

  private void readParticipants() {
    participants.reset(commit.attemptTerm(), commit.attemptSequence());
    nextOffset += hasVarints ? 0 : GroupSizeEncodingDecoder.numInGroupEncodingOffset();
    for (long count = readField(PARTICIPANT_COUNT); count > 0; count--) {
      long logIndex = readField(LOG_INDEX);
      participants.addParticipant((int) readField(SHARD), logIndex);
    }
  }

  /** Returns their length. */
  private int readEffects() {
    int length = (int) readField(EFFECTS_LENGTH);
    effects.wrap(entry, nextOffset, length);
    nextOffset += length;
    return length;
  }

  private long readField(CommandField field) {
    if (field == RANDOM || !hasVarints) {
      return readFixedField(field.fixedBytes);
    }
    long zigzagValue = 0;
    byte part;
    int shift = 0;
    do {
      part = entry.getByte(nextOffset++);
      zigzagValue |= (part & 0x7FL) << shift;
      shift += 7;
    } while (part < 0);
    previousValues[field.index] += CodedInputStream.decodeZigZag64(zigzagValue);
    return previousValues[field.index];
  }

  private long readFixedField(int sizeBytes) {
    int offset = nextOffset;
    nextOffset += sizeBytes;
    return switch (sizeBytes) {
      case Long.BYTES -> entry.getLong(offset, LITTLE_ENDIAN);
      case Integer.BYTES -> entry.getInt(offset, LITTLE_ENDIAN);
      default -> Short.toUnsignedInt(entry.getShort(offset, LITTLE_ENDIAN));
    };
  }
}
