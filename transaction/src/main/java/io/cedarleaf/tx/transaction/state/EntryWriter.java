package io.cedarleaf.tx.transaction.state;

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

import com.google.protobuf.CodedOutputStream;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.raft.memory.Varints;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.sbe.CommandHeaderEncoder;
import io.cedarleaf.tx.transaction.sbe.CommandType;
import io.cedarleaf.tx.transaction.sbe.FoldCommandEncoder;
import io.cedarleaf.tx.transaction.sbe.ProtobufCommandEncoder;
import io.cedarleaf.tx.transaction.sbe.ResolveFlagsEncoder;
import io.cedarleaf.tx.transaction.sbe.WatermarkCommandEncoder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the commands of one log entry. schema.xml describes them. */
public final class EntryWriter extends AppendBuffer {
  /** The first byte of an entry. */
  static final byte FORMAT_VERSION = 3;

  /** It has no varints, and is read without a conversion. */
  static final byte MIN_FORMAT_VERSION = 2;

  private static final int MAX_RETAINED_BYTES = 64 << 10;

  /** A capacity of up to this is kept for a few trims after each large entry. */
  private static final int MAX_BUSY_RETAINED_BYTES = 512 << 10;

  private final CommandHeaderEncoder header = new CommandHeaderEncoder();
  private final ResolveFlagsEncoder resolveFlags = new ResolveFlagsEncoder();
  private final WatermarkCommandEncoder watermark = new WatermarkCommandEncoder();
  private final FoldCommandEncoder fold = new FoldCommandEncoder();
  private final ProtobufCommandEncoder protobuf = new ProtobufCommandEncoder();
  private final UnsafeBuffer entry = BufferViews.createView();

  /** Of the first checksummedLength bytes, as each command wrote them. */
  private final CRC32C checksum = new CRC32C();

  private final long[] previousValues = new long[CommandField.COUNT];
  private int checksummedLength;

  /** The length of the largest recent entry. Each trimCapacity halves it. */
  private int recentEntryBytes;

  EntryWriter() {
    super(MAX_RETAINED_BYTES);
  }

  public void writeValidation(
      long idHigh,
      long idLow,
      long attemptTerm,
      long attemptSequence,
      long priority,
      long minCommitTimestamp,
      EffectList effects) {
    beginTransactionCommand(CommandType.VALIDATE, idHigh, idLow);
    writeField(TERM, attemptTerm);
    writeField(SEQUENCE, attemptSequence);
    writeField(TIMESTAMP, priority);
    writeField(TIMESTAMP, minCommitTimestamp);
    finishEffects(effects);
  }

  /** A commitTimestamp of 0 drops the intent. isFinal drops the staged intents too. */
  public void writeResolution(
      long idHigh,
      long idLow,
      long attemptTerm,
      long attemptSequence,
      long logIndex,
      long commitTimestamp,
      boolean isFinal) {
    beginTransactionCommand(CommandType.RESOLVE, idHigh, idLow);
    writeField(TERM, attemptTerm);
    writeField(SEQUENCE, attemptSequence);
    writeField(LOG_INDEX, logIndex);
    writeField(TIMESTAMP, commitTimestamp);
    resolveFlags.wrap(buffer, length).clear().isFinal(isFinal);
    finishCommand(length + ResolveFlagsEncoder.ENCODED_LENGTH);
  }

  /** effects are those on the home shard. */
  public void writeCommit(
      long idHigh,
      long idLow,
      long fingerprint,
      long commitTimestamp,
      ParticipantList participants,
      EffectList effects) {
    beginTransactionCommand(CommandType.COMMIT, idHigh, idLow);
    writeField(RANDOM, fingerprint);
    writeField(TIMESTAMP, commitTimestamp);
    writeField(TERM, participants.attemptTerm);
    writeField(SEQUENCE, participants.attemptSequence);
    writeField(PARTICIPANT_COUNT, participants.getCount());
    for (int index = 0; index < participants.getCount(); index++) {
      writeField(LOG_INDEX, participants.getLogIndex(index));
      writeField(SHARD, participants.getShard(index));
    }
    finishEffects(effects);
  }

  /** shard has resolved every intent of this home whose log index is at most logIndex. */
  public void writeWatermark(int shard, long logIndex) {
    watermark.wrap(buffer, beginCommand(CommandType.WATERMARK)).logIndex(logIndex).shard(shard);
    finishCommand(watermark.limit());
  }

  public void writeFold(EncodedKey key, long timestamp, long total) {
    fold.wrap(buffer, beginCommand(CommandType.FOLD)).timestamp(timestamp).total(total);
    finishCommand(fold.putKey(key.getBuffer(), key.getOffset(), key.getLength()).limit());
  }

  void writeCommand(Command command) {
    // The generated putCommand would need a copy of the message.
    int headerOffset = protobuf.wrap(buffer, beginCommand(CommandType.PROTOBUF)).limit();
    int messageOffset = headerOffset + ProtobufCommandEncoder.commandHeaderLength();
    buffer.putInt(headerOffset, command.getSerializedSize(), LITTLE_ENDIAN);
    ProtoBuffers.writeMessage(command, buffer, messageOffset);
    finishCommand(messageOffset + command.getSerializedSize());
  }

  /** Returns the offset of the command's message. */
  private int beginCommand(CommandType type) {
    if (length == 0) {
      buffer.putByte(length++, FORMAT_VERSION);
    }
    return header.wrap(buffer, length).commandType(type).limit();
  }

  private void beginTransactionCommand(CommandType type, long idHigh, long idLow) {
    length = beginCommand(type);
    writeField(ID_HIGH, idHigh);
    writeField(RANDOM, idLow);
  }

  private void writeField(CommandField field, long value) {
    if (field == RANDOM) {
      buffer.putLong(length, value, LITTLE_ENDIAN);
      length += Long.BYTES;
    } else {
      long difference = value - previousValues[field.index];
      previousValues[field.index] = value;
      length = Varints.writeVarint(buffer, length, CodedOutputStream.encodeZigZag64(difference));
    }
  }

  private void finishEffects(EffectList effects) {
    writeField(EFFECTS_LENGTH, effects.getLength());
    buffer.putBytes(length, effects.getBuffer(), effects.getOffset(), effects.getLength());
    finishCommand(length + effects.getLength());
  }

  private void finishCommand(int endOffset) {
    checksum.update(buffer.byteArray(), checksummedLength, endOffset - checksummedLength);
    checksummedLength = endOffset;
    length = endOffset;
  }

  @Override
  public void clear() {
    super.clear();
    Arrays.fill(previousValues, 0);
    checksum.reset();
    checksummedLength = 0;
  }

  @Override
  public void trimCapacity() {
    BufferViews.clearView(entry);
    // A saturated loop takes a large entry in each turn, and would grow the buffer again for each.
    if (recentEntryBytes < MAX_RETAINED_BYTES / 8 || buffer.capacity() > MAX_BUSY_RETAINED_BYTES) {
      super.trimCapacity();
    }
    recentEntryBytes /= 2;
  }

  /**
   * Returns the commands written since the last call. They are valid until the next write or trim.
   */
  DirectBuffer takeEntry() {
    entry.wrap(buffer, 0, length);
    recentEntryBytes = Math.max(recentEntryBytes, length);
    clear();
    return entry;
  }

  /** Returns the CRC-32C of the commands since takeEntry, as they were written. */
  int getChecksum() {
    return (int) checksum.getValue();
  }
}
