package io.cedarleaf.tx.server.request;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.MessageValues;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.wire.ByteRange;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.api.wire.StepView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.transaction.runtime.StepDigester;

/**
 * Reads the values of a request on the thread that has received it, so that an event loop gets only
 * well-formed {@link ValueEnvelope}s and hashes no commit. The request need not be valid, and each
 * method can throw {@link InvalidRequestException}.
 */
public final class RequestValues {
  private static final ThreadLocal<StepDigester> DIGESTER =
      ThreadLocal.withInitial(StepDigester::new);

  private RequestValues() {}

  /** Returns whether request has a plain value that would be mistaken for an envelope. */
  public static boolean needsEscaping(RequestView request) {
    return !request.hasEnvelopes() && sumPlainSizes(request) > 0;
  }

  public static RequestView escapeValues(RequestView request) {
    return new RequestView()
        .wrap(MessageValues.encodeRequest(request.decodeRequest(), ValueEnvelope::escapeValue));
  }

  /** Verifies each envelope, and returns the fingerprint of a commit, or else 0. */
  public static long verifyAndDigest(RequestView request) {
    if (request.hasEnvelopes()) {
      // Precedes the decompression, whose time it bounds.
      Limits.checkLimit(
          "size of the decompressed values in bytes",
          sumPlainSizes(request),
          Limits.MAX_MESSAGE_BYTES);
    }
    if (request.getBodyCase() == Request.BodyCase.COMMIT) {
      return DIGESTER.get().computeFingerprint(request.getCommit());
    }
    // mutation envelope-verification: replace condition with `false`
    if (request.hasEnvelopes()) {
      verifyEnvelopes(request);
    }
    return 0;
  }

  private static void verifyEnvelopes(RequestView request) {
    if (request.getBodyCase() != Request.BodyCase.STAGE) {
      var _ =
          MessageValues.sumEnvelopes(
              request.decodeRequest(), value -> ValueEnvelope.decodeValue(value).size());
      return;
    }
    // Unlike decodeValue, the digester allocates nothing.
    StepDigester digester = DIGESTER.get();
    digester.hashStep(request.getStage().getStep());
    ViewList<StepView> steps = request.getStage().getFollowingSteps();
    for (int index = 0; index < steps.getDecodedCount(); index++) {
      digester.hashStep(steps.get(index));
    }
  }

  private static long sumPlainSizes(RequestView request) {
    return switch (request.getBodyCase()) {
      case COMMIT -> sumPlainSizes(request.getCommit().getSteps());
      case STAGE ->
          measureStep(request.getStage().getStep())
              + sumPlainSizes(request.getStage().getFollowingSteps());
      case READ -> 0;
      default ->
          MessageValues.sumEnvelopes(request.decodeRequest(), ValueEnvelope::measureEnvelope);
    };
  }

  private static long sumPlainSizes(ViewList<StepView> steps) {
    long sum = 0;
    for (int index = 0; index < steps.getDecodedCount(); index++) {
      sum += measureStep(steps.get(index));
    }
    return sum;
  }

  private static long measureStep(StepView step) {
    ByteRange value = step.getValue();
    return step.getOperation() == Operation.PUT
            && ValueEnvelope.isEnvelope(value.getArray(), value.getOffset(), value.getLength())
        ? ValueEnvelope.measurePlainSize(
            ValueEnvelope.getPlainSize(value.getArray(), value.getOffset(), value.getLength()))
        : 0;
  }
}
