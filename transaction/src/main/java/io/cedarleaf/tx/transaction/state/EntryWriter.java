package io.cedarleaf.tx.transaction.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.sbe.CommandHeaderEncoder;
import io.cedarleaf.tx.transaction.sbe.CommandType;
import io.cedarleaf.tx.transaction.sbe.CommitCommandEncoder;
import io.cedarleaf.tx.transaction.sbe.FoldCommandEncoder;
import io.cedarleaf.tx.transaction.sbe.ProtobufCommandEncoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandEncoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandEncoder;
import io.cedarleaf.tx.transaction.sbe.WatermarkCommandEncoder;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the commands of one log entry. schema.xml describes them. */
public final class EntryWriter extends AppendBuffer {
  /** The first byte of an entry. */
  static final byte FORMAT_VERSION = 3;

  /** Later versions only add to this one, so its entries need no conversion. */
  static final byte MIN_FORMAT_VERSION = 2;

  private static final int MAX_RETAINED_BYTES = 64 << 10;

  private final CommandHeaderEncoder header = new CommandHeaderEncoder();
  private final ValidateCommandEncoder validation = new ValidateCommandEncoder();
  private final ResolveCommandEncoder resolution = new ResolveCommandEncoder();
  private final CommitCommandEncoder commit = new CommitCommandEncoder();
  private final WatermarkCommandEncoder watermark = new WatermarkCommandEncoder();
  private final FoldCommandEncoder fold = new FoldCommandEncoder();
  private final ProtobufCommandEncoder protobuf = new ProtobufCommandEncoder();
  private final UnsafeBuffer entry = BufferViews.createView();

  /** Of the first checksummedLength bytes, as each command wrote them. */
  private final CRC32C checksum = new CRC32C();

  private int checksummedLength;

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
    finishCommand(
        validation
            .wrap(buffer, beginCommand(CommandType.VALIDATE))
            .idHigh(idHigh)
            .idLow(idLow)
            .attemptTerm(attemptTerm)
            .attemptSequence(attemptSequence)
            .priority(priority)
            .minCommitTimestamp(minCommitTimestamp)
            .putEffects(effects.getBuffer(), effects.getOffset(), effects.getLength())
            .limit());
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
    resolution
        .wrap(buffer, beginCommand(CommandType.RESOLVE))
        .idHigh(idHigh)
        .idLow(idLow)
        .attemptTerm(attemptTerm)
        .attemptSequence(attemptSequence)
        .logIndex(logIndex)
        .commitTimestamp(commitTimestamp);
    resolution.flags().clear().isFinal(isFinal);
    finishCommand(resolution.limit());
  }

  /** effects are those on the home shard. */
  public void writeCommit(
      long idHigh,
      long idLow,
      long fingerprint,
      long commitTimestamp,
      ParticipantList participants,
      EffectList effects) {
    CommitCommandEncoder.ParticipantsEncoder group =
        commit
            .wrap(buffer, beginCommand(CommandType.COMMIT))
            .idHigh(idHigh)
            .idLow(idLow)
            .fingerprint(fingerprint)
            .commitTimestamp(commitTimestamp)
            .attemptTerm(participants.attemptTerm)
            .attemptSequence(participants.attemptSequence)
            .participantsCount(participants.getCount());
    for (int index = 0; index < participants.getCount(); index++) {
      group.next().logIndex(participants.getLogIndex(index)).shard(participants.getShard(index));
    }
    finishCommand(
        commit.putEffects(effects.getBuffer(), effects.getOffset(), effects.getLength()).limit());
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

  private void finishCommand(int endOffset) {
    checksum.update(buffer.byteArray(), checksummedLength, endOffset - checksummedLength);
    checksummedLength = endOffset;
    length = endOffset;
  }

  @Override
  public void clear() {
    super.clear();
    checksum.reset();
    checksummedLength = 0;
  }

  @Override
  public void trimCapacity() {
    BufferViews.clearView(entry);
    super.trimCapacity();
  }

  /**
   * Returns the commands written since the last call. They are valid until the next write or trim.
   */
  DirectBuffer takeEntry() {
    entry.wrap(buffer, 0, length);
    clear();
    return entry;
  }

  /** Returns the CRC-32C of the commands since takeEntry, as they were written. */
  int getChecksum() {
    return (int) checksum.getValue();
  }
}
