package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.storage.ValueSearch;
import io.cedarleaf.tx.storage.ValueSearch.Write;
import io.cedarleaf.tx.storage.ValueSlice;
import io.cedarleaf.tx.transaction.sbe.EffectRecordDecoder;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * A reusable cursor over what a transaction does on one shard: rows that lack only their timestamp,
 * and checked keys and ranges.
 */
public final class EffectList {
  private final EffectRecordDecoder decoder = new EffectRecordDecoder();
  private final EncodedKey key = new EncodedKey();
  private final ValueSlice value = new ValueSlice();
  private int startOffset;
  private int nextOffset;
  private int endOffset;
  private int valueLength;

  /** Positions this cursor before the first effect. */
  EffectList wrap(DirectBuffer buffer, int offset, int length) {
    decoder.wrap(buffer, offset, EffectRecordDecoder.BLOCK_LENGTH, 0);
    startOffset = offset;
    nextOffset = offset;
    endOffset = offset + length;
    return this;
  }

  DirectBuffer getBuffer() {
    return decoder.buffer();
  }

  /** Returns the offset of the whole list. */
  int getOffset() {
    return startOffset;
  }

  /** Returns the length of the whole list. */
  public int getLength() {
    return endOffset - startOffset;
  }

  /** Moves to the next effect. Returns false if there is none. */
  public boolean next() {
    if (nextOffset >= endOffset) {
      return false;
    }
    decoder.wrap(getBuffer(), nextOffset, EffectRecordDecoder.BLOCK_LENGTH, 0);
    int keyLength = decoder.skipKey();
    key.wrap(getBuffer(), decoder.limit() - keyLength, keyLength);
    valueLength = decoder.skipValue();
    nextOffset = decoder.limit();
    return true;
  }

  public EffectType getType() {
    return decoder.effectType();
  }

  /** The result is valid until this cursor moves. */
  public EncodedKey getKey() {
    return key;
  }

  /** Returns the amount of a DELTA, and otherwise 0. */
  public long getDelta() {
    return getType() == EffectType.DELTA ? decoder.operand() : 0;
  }

  /** schema.xml defines the operand of each type. */
  long getOperand() {
    return decoder.operand();
  }

  /** Returns the kind of the record that a VALUE replaces. */
  RecordKind getPreviousKind() {
    return RecordKind.forNumber(decoder.previousKind());
  }

  /** Returns copies of the remaining values and log entries that search may be missing. */
  List<Write> copyMissingWrites(ValueSearch search) {
    var writes = new ArrayList<Write>();
    while (next()) {
      boolean isEntry = getType() == EffectType.LOG_ENTRY;
      ValueSlice slice = wrapValue(ValueSlice.NO_LOG_POSITION);
      if ((isEntry || getType() == EffectType.VALUE) && search.mayBeMissing(key, slice)) {
        int stepIndex = isEntry ? (int) decoder.operand() : Write.NO_STEP_INDEX;
        writes.add(new Write(key.copy(), stepIndex, slice.toByteString()));
      }
    }
    return writes;
  }

  /** logPosition is that of the list's first byte, or 0. */
  ValueSlice wrapValue(long logPosition) {
    int offset = nextOffset - valueLength;
    value.wrap(
        getBuffer(), offset, valueLength, advancePosition(logPosition, offset - startOffset));
    return value;
  }

  /** Returns the log position that is byteCount after logPosition, or 0 if that is unknown. */
  static long advancePosition(long logPosition, int byteCount) {
    return logPosition == 0 ? 0 : logPosition + byteCount;
  }
}
