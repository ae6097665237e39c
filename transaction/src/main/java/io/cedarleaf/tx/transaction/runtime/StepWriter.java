package io.cedarleaf.tx.transaction.runtime;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.transaction.sbe.StepRecordEncoder;
import org.agrona.ExpandableArrayBuffer;

/** Encodes steps for a {@link StepReader}. */
public final class StepWriter {
  private final StepRecordEncoder encoder = new StepRecordEncoder();

  /** Writes step, which must be valid, to output at offset, and returns the offset of its end. */
  public int writeStep(Step step, int stepIndex, ExpandableArrayBuffer output, int offset) {
    encoder
        .wrap(output, offset)
        .conditionTimestamp(Steps.getConditionTimestamp(step))
        .delta(step.getDelta())
        .stepIndex(stepIndex)
        .operation((byte) step.getOperationValue())
        .conditionKind((byte) step.getExpectedVersion().getKindCase().getNumber());
    // The generated methods for variable-length data would need a copy of the key and the value.
    int keyOffset = encoder.limit() + StepRecordEncoder.keyHeaderLength();
    int keyLength = EncodedKey.encodeKey(step.getKey(), output, keyOffset);
    output.putShort(encoder.limit(), (short) keyLength, LITTLE_ENDIAN);
    ByteString value = step.getOperation() == Operation.STAGED ? step.getDigest() : step.getValue();
    output.putInt(keyOffset + keyLength, value.size(), LITTLE_ENDIAN);
    int valueOffset = keyOffset + keyLength + StepRecordEncoder.valueHeaderLength();
    output.checkLimit(valueOffset + value.size());
    value.copyTo(output.byteArray(), valueOffset);
    return valueOffset + value.size();
  }
}
