package io.cedarleaf.tx.transaction.rpc;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.transaction.runtime.StepWriter;
import io.cedarleaf.tx.transaction.sbe.StepRecordEncoder;
import org.agrona.ExpandableArrayBuffer;

/**
 * A valid commit request, with its keys encoded.
 *
 * @param priority the age of the first try if the client reruns the transaction, or else 0
 * @param steps a step list that fills the array, which must not change
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record EncodedCommit(long idHigh, long idLow, long priority, byte[] steps) {
  public static EncodedCommit encode(CommitRequest request) {
    int length = 0;
    for (Step step : request.getStepsList()) {
      length +=
          StepRecordEncoder.BLOCK_LENGTH
              + StepRecordEncoder.keyHeaderLength()
              + StepRecordEncoder.valueHeaderLength()
              + EncodedKey.OVERHEAD_BYTES
              + Steps.getSizeBytes(step)
              + step.getDigest().size();
    }
    var steps = new ExpandableArrayBuffer(length);
    var writer = new StepWriter();
    int offset = 0;
    for (int index = 0; index < request.getStepsCount(); index++) {
      offset = writer.writeStep(request.getSteps(index), index, steps, offset);
    }
    verify(offset == length, "the steps have length=%s; expected %s", offset, length);
    TransactionId id = request.getId();
    return new EncodedCommit(id.getHigh(), id.getLow(), request.getPriority(), steps.byteArray());
  }
}
