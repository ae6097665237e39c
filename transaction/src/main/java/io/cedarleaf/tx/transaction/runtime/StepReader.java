package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.transaction.sbe.StepRecordDecoder;
import org.agrona.DirectBuffer;

/** A reusable cursor over a step list, which is a concatenation of encoded steps. */
public final class StepReader {
  private final StepRecordDecoder decoder = new StepRecordDecoder();
  private final EncodedKey key = new EncodedKey();
  private final ValueSlice value = new ValueSlice();
  private int nextOffset;
  private int endOffset;
  private int parametersLength;
  private int valueLength;

  /** Positions this cursor before the first step. */
  public StepReader wrap(DirectBuffer buffer, int offset, int length) {
    decoder.wrap(buffer, offset, StepRecordDecoder.BLOCK_LENGTH, 0);
    nextOffset = offset;
    endOffset = offset + length;
    return this;
  }

  /** Drops the references to the last buffer. */
  public void clear() {
    wrap(BufferViews.EMPTY, 0, 0);
    key.wrap(BufferViews.EMPTY, 0, 0);
    value.wrap(BufferViews.EMPTY, 0, 0, ValueSlice.NO_LOG_POSITION);
  }

  /** Moves to the next step. Returns false if there is none. */
  public boolean next() {
    if (nextOffset >= endOffset) {
      return false;
    }
    decoder.wrap(getBuffer(), nextOffset, StepRecordDecoder.BLOCK_LENGTH, 0);
    int keyLength = decoder.skipKey();
    key.wrap(getBuffer(), decoder.limit() - keyLength, keyLength);
    parametersLength = decoder.skipParameters();
    valueLength = decoder.skipValue();
    nextOffset = decoder.limit();
    return true;
  }

  /** Moves past the remaining steps, and returns whether each matches its checksum. */
  public boolean verifyChecksums() {
    try {
      while (next()) {
        if (decoder.checksum()
            != StepWriter.computeChecksum(getBuffer(), getOffset(), nextOffset)) {
          return false;
        }
      }
      return true;
    } catch (IndexOutOfBoundsException alteredLength) {
      return false;
    }
  }

  public DirectBuffer getBuffer() {
    return decoder.buffer();
  }

  /** Returns the offset of the encoded step in the buffer. */
  public int getOffset() {
    return decoder.offset();
  }

  /** Returns the length of the encoded step. */
  public int getLength() {
    return nextOffset - decoder.offset();
  }

  public int getStepIndex() {
    return decoder.stepIndex();
  }

  /** Returns whether the commit has boundary_indexes that lack this step's index. */
  public boolean followsNoBoundary() {
    return decoder.followsNoBoundary() != 0;
  }

  public Operation getOperation() {
    return Operation.forNumber(decoder.operation());
  }

  public StepType getType() {
    return StepType.of(getOperation());
  }

  /** The result is valid until this cursor moves. For check_range, its item is the prefix. */
  public EncodedKey getKey() {
    return key;
  }

  /** Returns the offset in the buffer of the value, or of the digest of a STAGED step. */
  public int getValueOffset() {
    return nextOffset - valueLength;
  }

  public int getValueLength() {
    return valueLength;
  }

  /** The step must be in a byte array. */
  public int getPlainValueLength() {
    return getOperation() == Operation.PUT
        ? ValueEnvelope.getPlainSize(
            getBuffer().byteArray(), getBuffer().wrapAdjustment() + getValueOffset(), valueLength)
        : valueLength;
  }

  /** The result is valid until this cursor moves. */
  public ValueSlice getValue() {
    return value.wrap(getBuffer(), getValueOffset(), valueLength, ValueSlice.NO_LOG_POSITION);
  }

  private int getParametersOffset() {
    return getValueOffset() - StepRecordDecoder.valueHeaderLength() - parametersLength;
  }

  /** Returns a step with only the fields after digest. Allocates nothing if it has none. */
  public Step decodeParameters() {
    return parametersLength == 0
        ? Step.getDefaultInstance()
        : ProtoBuffers.parseMessage(
            Step.parser(), getBuffer(), getParametersOffset(), parametersLength);
  }

  public long getDelta() {
    return decoder.delta();
  }

  public Version.KindCase getConditionKind() {
    return Version.KindCase.forNumber(decoder.conditionKind());
  }

  /** Returns the snapshot or version that the step's condition names, or 0. */
  public long getConditionTimestamp() {
    return decoder.conditionTimestamp();
  }

  /** Returns the snapshot of the "no write since" condition, or {@link Steps#NO_SNAPSHOT}. */
  public long getConditionSnapshot() {
    return decoder.operation() == Operation.CHECK_RANGE_VALUE
            || decoder.conditionKind() == Version.ABSENT_SINCE_FIELD_NUMBER
        ? getConditionTimestamp()
        : Steps.NO_SNAPSHOT;
  }

  /** The step must name a range. */
  public KeyRange decodeRange() {
    return parametersLength == 0 ? KeyRange.ofPrefix(key) : KeyRange.of(ItemRange.of(decodeStep()));
  }

  public Version decodeExpectedVersion() {
    return switch (getConditionKind()) {
      case TIMESTAMP -> Versions.ofTimestamp(getConditionTimestamp());
      case ABSENT_SINCE -> Versions.ofAbsentSince(getConditionTimestamp());
      case ABSENT -> Versions.ABSENT;
      case ANY -> Versions.ANY;
      case KIND_NOT_SET -> Version.getDefaultInstance();
    };
  }

  public Step decodeStep() {
    Step.Builder step = decodeParameters().toBuilder().setOperation(getOperation());
    if (getOperation() == Operation.STAGED) {
      return step.setDigest(getValue().toByteString()).build();
    }
    if (getOperation() == Operation.CHECK_RANGE) {
      step.setSnapshot(getConditionTimestamp());
    } else if (getConditionKind() != Version.KindCase.KIND_NOT_SET) {
      step.setExpectedVersion(decodeExpectedVersion());
    }
    return step.setKey(key.decodeKey())
        .setValue(getValue().toByteString())
        .setDelta(getDelta())
        .build();
  }
}
