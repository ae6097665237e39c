package io.cedarleaf.tx.transaction.rpc;

import io.cedarleaf.tx.api.wire.CommitView;
import io.cedarleaf.tx.api.wire.IdView;
import io.cedarleaf.tx.api.wire.StepView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.transaction.runtime.StepWriter;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A valid commit request, with its keys encoded.
 *
 * @param priority the age of the first try if the client reruns the transaction, or else 0
 * @param steps a step list that fills the array, which must not change
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record EncodedCommit(long idHigh, long idLow, long priority, byte[] steps) {
  public static EncodedCommit encode(CommitView commit) {
    ViewList<StepView> steps = commit.getSteps();
    int length = 0;
    for (int index = 0; index < steps.size(); index++) {
      length += StepWriter.computeLength(steps.get(index));
    }
    var output = new UnsafeBuffer(new byte[length]);
    var writer = new StepWriter();
    int offset = 0;
    for (int index = 0; index < steps.size(); index++) {
      offset = writer.writeStep(steps.get(index), index, output, offset);
    }
    IdView id = commit.getId();
    return new EncodedCommit(id.getHigh(), id.getLow(), commit.getPriority(), output.byteArray());
  }
}
