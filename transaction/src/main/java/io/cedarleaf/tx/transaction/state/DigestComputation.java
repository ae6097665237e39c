package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.transaction.runtime.StepDigester;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Computes the digests of staged steps, in the background if they are large. Where SHA-256 is slow,
 * a loop that did so would miss its heartbeats, and so would each successor.
 */
public final class DigestComputation {
  /** The loop digests less than this itself. A background task ends once it has this much. */
  public static final int MAX_TASK_BYTES = 2 << 20;

  private final Leadership leadership;
  private final List<Step> steps;
  private final Consumer<List<ByteString>> callback;
  private final List<ByteString> digests = new ArrayList<>();

  private DigestComputation(
      Leadership leadership, List<Step> steps, Consumer<List<ByteString>> callback) {
    this.leadership = leadership;
    this.steps = steps;
    this.callback = callback;
  }

  /** Passes the digest of each of steps to callback, unless leadership ends first. */
  public static void computeDigests(
      Leadership leadership, List<Step> steps, Consumer<List<ByteString>> callback) {
    // mutation size-background-digests: replace condition with `true`
    if (!needsBackground(steps)) {
      callback.accept(digestSteps(leadership.context.digester, steps));
    } else {
      new DigestComputation(leadership, steps, callback).startTask();
    }
  }

  /** Returns whether computeDigests would call back in a later task. */
  public static boolean needsBackground(List<Step> steps) {
    long sizeBytes = 0;
    for (Step step : steps) {
      sizeBytes += measureStep(step);
    }
    return sizeBytes >= MAX_TASK_BYTES;
  }

  /** One task for all steps could count as a stalled disk. */
  private void startTask() {
    int endIndex = digests.size();
    for (long sizeBytes = 0; sizeBytes < MAX_TASK_BYTES && endIndex < steps.size(); endIndex++) {
      sizeBytes += measureStep(steps.get(endIndex));
    }
    List<Step> taskSteps = steps.subList(digests.size(), endIndex);
    leadership.store.computeInBackground(
        () -> digestSteps(new StepDigester(), taskSteps),
        leadership.guardCallback(this::finishTask));
  }

  private void finishTask(List<ByteString> taskDigests) {
    digests.addAll(taskDigests);
    if (digests.size() < steps.size()) {
      startTask();
    } else {
      callback.accept(digests);
    }
  }

  /** A digest covers the plain value. An envelope need not be valid. */
  private static long measureStep(Step step) {
    return Math.max(Steps.getSizeBytes(step), ValueEnvelope.getPlainSize(step.getValue()));
  }

  private static List<ByteString> digestSteps(StepDigester digester, List<Step> steps) {
    return steps.stream().map(digester::computeDigest).toList();
  }
}
