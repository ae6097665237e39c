package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.transaction.proto.IndexedStep;
import io.cedarleaf.tx.transaction.proto.Validate;
import io.cedarleaf.tx.transaction.runtime.StepWriter;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One attempt's steps on one shard. The caller may reuse it, and its steps, after each call. */
public final class ValidationRequest {
  private static final DirectBuffer NO_STEPS = new UnsafeBuffer(new byte[0]);

  public long idHigh;
  public long idLow;
  public long attemptTerm;
  public long attemptSequence;
  public long priority;

  /** The client reruns the transaction after a conflict. */
  public boolean isRerun;

  public int timeoutMillis;

  /** Holds the step list. */
  public DirectBuffer steps = NO_STEPS;

  public int stepsOffset;
  public int stepsLength;

  public static ValidationRequest convert(Validate message) {
    var request = new ValidationRequest();
    request.idHigh = message.getId().getHigh();
    request.idLow = message.getId().getLow();
    request.attemptTerm = message.getAttempt().getTerm();
    request.attemptSequence = message.getAttempt().getSequenceNumber();
    request.priority = message.getPriority();
    request.isRerun = message.getIsRerun();
    request.timeoutMillis = message.getTimeoutMillis();
    var steps = new ExpandableArrayBuffer();
    int length = 0;
    for (IndexedStep step : message.getStepsList()) {
      length = new StepWriter().writeStep(step.getStep(), step.getStepIndex(), steps, length);
    }
    return request.setSteps(steps, 0, length);
  }

  /** Makes this request equal to source, whose step list it then shares. */
  ValidationRequest assign(ValidationRequest source) {
    idHigh = source.idHigh;
    idLow = source.idLow;
    attemptTerm = source.attemptTerm;
    attemptSequence = source.attemptSequence;
    priority = source.priority;
    isRerun = source.isRerun;
    timeoutMillis = source.timeoutMillis;
    return setSteps(source.steps, source.stepsOffset, source.stepsLength);
  }

  public ValidationRequest setSteps(DirectBuffer buffer, int offset, int length) {
    steps = buffer;
    stepsOffset = offset;
    stepsLength = length;
    return this;
  }

  /** Replaces the step list with a copy, which outlives the call that brought it. */
  ValidationRequest copySteps() {
    byte[] copy = new byte[stepsLength];
    steps.getBytes(stepsOffset, copy);
    return setSteps(new UnsafeBuffer(copy), 0, copy.length);
  }

  /** Returns a positive number if this request's attempt is later, and 0 if it is the same. */
  int compareAttempt(long term, long sequence) {
    return attemptTerm != term
        ? Long.compare(attemptTerm, term)
        : Long.compare(attemptSequence, sequence);
  }
}
