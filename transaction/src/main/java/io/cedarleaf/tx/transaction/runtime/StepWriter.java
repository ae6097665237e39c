package io.cedarleaf.tx.transaction.runtime;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.wire.ByteRange;
import io.cedarleaf.tx.api.wire.StepView;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.transaction.sbe.StepRecordEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Encodes steps for a {@link StepReader}, into buffers that have a byte array. */
public final class StepWriter {
  private static final byte[] NO_PARAMETERS = {};

  private final StepRecordEncoder encoder = new StepRecordEncoder();

  public static int computeLength(StepView step) {
    return StepRecordEncoder.BLOCK_LENGTH
        + StepRecordEncoder.keyHeaderLength()
        + EncodedKey.computeLength(step.getKey())
        + StepRecordEncoder.parametersHeaderLength()
        + step.decodeParameters().getSerializedSize()
        + StepRecordEncoder.valueHeaderLength()
        + getValue(step).getLength();
  }

  /** Writes step, which must be valid, to output at offset, and returns the offset of its end. */
  public int writeStep(Step step, int stepIndex, MutableDirectBuffer output, int offset) {
    // A view needs a serialized copy, so the value, which comes last, bypasses it.
    int valueOffset =
        writeFields(
            StepView.copyOf(step.toBuilder().clearValue().build()), stepIndex, output, offset);
    ByteString value = step.getValue();
    if (!value.isEmpty()) {
      output.checkLimit(valueOffset + value.size());
      output.putInt(
          valueOffset - StepRecordEncoder.valueHeaderLength(), value.size(), LITTLE_ENDIAN);
      value.copyTo(output.byteArray(), output.wrapAdjustment() + valueOffset);
    }
    return writeChecksum(valueOffset + value.size());
  }

  /** See {@link StepReader#followsNoBoundary}. */
  public int writeStep(
      StepView step,
      int stepIndex,
      boolean followsNoBoundary,
      MutableDirectBuffer output,
      int offset) {
    int endOffset = writeFields(step, stepIndex, output, offset);
    encoder.followsNoBoundary(followsNoBoundary ? 1 : 0);
    return writeChecksum(endOffset);
  }

  /** Completes the step that ends at endOffset, and returns endOffset. */
  private int writeChecksum(int endOffset) {
    encoder.checksum(computeChecksum(encoder.buffer(), encoder.offset(), endOffset));
    return endOffset;
  }

  /** Returns the expected checksum field of the step from offset up to endOffset. */
  static int computeChecksum(DirectBuffer buffer, int offset, int endOffset) {
    int start = offset + StepRecordEncoder.checksumEncodingLength();
    return Checksums.computeChecksum(buffer, start, endOffset - start);
  }

  private int writeFields(StepView step, int stepIndex, MutableDirectBuffer output, int offset) {
    encoder
        .wrap(output, offset)
        .conditionTimestamp(step.getConditionTimestamp())
        .delta(step.getDelta())
        .stepIndex(stepIndex)
        .followsNoBoundary(0)
        .operation((byte) step.getOperationValue())
        .conditionKind((byte) step.getExpectedVersion().getKindCase().getNumber());
    // The generated putKey would need a copy of the key.
    int keyOffset = encoder.limit() + StepRecordEncoder.keyHeaderLength();
    int keyLength = EncodedKey.computeLength(step.getKey());
    output.checkLimit(keyOffset + keyLength); // Grows an expandable buffer.
    EncodedKey.encodeKey(step.getKey(), output.byteArray(), output.wrapAdjustment() + keyOffset);
    output.putShort(encoder.limit(), (short) keyLength, LITTLE_ENDIAN);
    encoder.limit(keyOffset + keyLength);
    Step parameters = step.decodeParameters();
    byte[] parameterBytes =
        parameters.getSerializedSize() == 0 ? NO_PARAMETERS : parameters.toByteArray();
    encoder.putParameters(parameterBytes, 0, parameterBytes.length);
    ByteRange value = getValue(step);
    return encoder.putValue(value.getArray(), value.getOffset(), value.getLength()).limit();
  }

  private static ByteRange getValue(StepView step) {
    return step.getOperation() == Operation.STAGED ? step.getDigest() : step.getValue();
  }
}
