package io.cedarleaf.tx.transaction.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable view of a validated intent as a checkpoint stores it: its log index and its command.
 *
 * <p>A shortened row has the command's header, which still states the length of all effects, but
 * fewer bytes of effects. It exists only in memory.
 */
final class IntentRow {
  static final int COMMAND_OFFSET = Long.BYTES;
  static final int EFFECTS_OFFSET =
      COMMAND_OFFSET
          + ValidateCommandDecoder.BLOCK_LENGTH
          + ValidateCommandDecoder.effectsHeaderLength();

  /** Of the effects of a stub. Such a row is shorter than any large one. */
  private static final int MAX_STUB_BYTES = IntentTable.MAX_SMALL_BYTES / 4;

  private final UnsafeBuffer row = BufferViews.createView();
  private final ValidateCommandDecoder command = new ValidateCommandDecoder();
  private final EffectList effects = new EffectList();

  IntentRow wrap(DirectBuffer buffer, int offset, int length) {
    row.wrap(buffer, offset, length);
    command.wrap(row, COMMAND_OFFSET, ValidateCommandDecoder.BLOCK_LENGTH, 0);
    return this;
  }

  IntentRow wrapStored(ByteString stored) {
    return wrap(new UnsafeBuffer(stored.toByteArray()), 0, stored.size());
  }

  /** Lets the collector free the memory of the last row. */
  void clear() {
    BufferViews.clearView(row);
  }

  long getLogIndex() {
    return row.getLong(0, LITTLE_ENDIAN);
  }

  ValidateCommandDecoder getCommand() {
    return command;
  }

  /** Returns a cursor before the first effect that this row has. */
  EffectList getEffects() {
    return effects.wrap(row, EFFECTS_OFFSET, row.capacity() - EFFECTS_OFFSET);
  }

  boolean isShortened() {
    return row.capacity() - EFFECTS_OFFSET < command.effectsLength();
  }

  /** Returns a shortened row whose effects only name the first keys, for an operator's report. */
  ByteString encodeStub() {
    var writer = new EffectWriter();
    int fittingBytes = 0;
    for (EffectList source = getEffects(); source.next(); fittingBytes = writer.length) {
      writer.writeKey(EffectType.CHECK, source.getKey());
      if (writer.length > MAX_STUB_BYTES) {
        break;
      }
    }
    return encodeRow(writer.buffer, fittingBytes);
  }

  /** Returns a row with all that a leader needs for its claims, which is no value or log entry. */
  ByteString encodeWithoutValues() {
    var writer = new EffectWriter();
    for (EffectList source = getEffects(); source.next(); ) {
      writer.writeWithoutValue(source);
    }
    return encodeRow(writer.buffer, writer.length);
  }

  private ByteString encodeRow(DirectBuffer newEffects, int effectsLength) {
    byte[] bytes = new byte[EFFECTS_OFFSET + effectsLength];
    row.getBytes(0, bytes, 0, EFFECTS_OFFSET);
    newEffects.getBytes(0, bytes, EFFECTS_OFFSET, effectsLength);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
