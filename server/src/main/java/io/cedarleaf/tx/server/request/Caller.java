package io.cedarleaf.tx.server.request;

import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.api.wire.SnapshotGuard;
import io.cedarleaf.tx.api.wire.StageView;
import io.cedarleaf.tx.api.wire.StepView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.server.security.Grant;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows about the sender of a call, and which of its requests are therefore ambiguous.
 * Thread-safe. See journal/unambiguous-requests.md.
 */
public final class Caller {
  /** Null if the node does not authenticate its clients. */
  public final @Nullable Grant grant;

  /** False if this may be a Java client before 0.3.0, which sends a request for each step. */
  private final boolean stagesAtomically;

  /** See {@link Headers#ENVELOPES}. */
  public final boolean readsEnvelopes;

  private volatile boolean knowsCluster;

  private Caller(
      @Nullable Grant grant,
      boolean knowsCluster,
      boolean stagesAtomically,
      boolean readsEnvelopes) {
    this.readsEnvelopes = readsEnvelopes;
    this.grant = grant;
    this.knowsCluster = knowsCluster;
    this.stagesAtomically = stagesAtomically;
  }

  /** Returns a caller inside the node, which has already refused ambiguous requests. */
  public static Caller createInternal(@Nullable Grant grant) {
    return new Caller(
        grant, /* knowsCluster= */ true, /* stagesAtomically= */ true, /* readsEnvelopes= */ false);
  }

  public static Caller createForGrpcCall(ServiceRequestContext context, boolean unary) {
    RequestHeaders headers = context.request().headers();
    // mutation request-grpc-snapshot: replace `headers.contains(Headers.CLUSTER_ID)` with `true`
    boolean knowsCluster = headers.contains(Headers.CLUSTER_ID);
    // The Java clients before 0.3.0 use only streams, with neither header.
    boolean stagesAtomically = unary || knowsCluster || headers.contains(Headers.UPLOAD_PROGRESS);
    return new Caller(
        Grant.findGrant(context),
        knowsCluster,
        stagesAtomically,
        headers.contains(Headers.ENVELOPES));
  }

  /** Returns whether the call has named its cluster, or has been told the node's. */
  public boolean knowsCluster() {
    return knowsCluster;
  }

  /** Must precede the response, after which the caller may send snapshots. */
  public void recordMapRequest() {
    knowsCluster = true;
  }

  /**
   * Returns why request must be refused, or null. knewCluster is the result of {@link
   * #knowsCluster} when request arrived.
   */
  public @Nullable String findAmbiguity(RequestView request, boolean knewCluster) {
    return switch (request.getBodyCase()) {
      case COMMIT -> knewCluster ? null : findSnapshotError(request.getCommit().getSteps(), 0);
      case STAGE -> findStagingAmbiguity(request.getStage(), knewCluster);
      default -> null;
    };
  }

  private @Nullable String findStagingAmbiguity(StageView stage, boolean knewCluster) {
    long firstIndex = Integer.toUnsignedLong(stage.getStepIndex());
    // mutation request-single-step-stream: replace condition with `false`
    if (!stagesAtomically
        && firstIndex > 0
        && stage.getFollowingSteps().size() == 0
        && stage.getBoundaryIndexes().getSizeBytes() == 0) {
      return ("steps[%d] is staged alone, as by a client before 0.3.0, whose retry can apply a step twice;"
              + " upgrade the client, or send the header %s and stage steps that belong together in one request")
          .formatted(firstIndex, Headers.CLUSTER_ID);
    }
    if (knewCluster) {
      return null;
    }
    return hasSnapshot(stage.getStep())
        ? describeSnapshotError(firstIndex)
        : findSnapshotError(stage.getFollowingSteps(), firstIndex + 1);
  }

  private static @Nullable String findSnapshotError(ViewList<StepView> steps, long firstIndex) {
    // Further steps are not decoded, and the validator refuses their request.
    for (int offset = 0; offset < Math.min(steps.size(), Limits.MAX_STEP_COUNT); offset++) {
      if (hasSnapshot(steps.get(offset))) {
        return describeSnapshotError(firstIndex + offset);
      }
    }
    return null;
  }

  private static boolean hasSnapshot(StepView step) {
    return step.getSnapshot() != 0
        || step.getExpectedVersion().getKindCase() == Version.KindCase.ABSENT_SINCE;
  }

  private static String describeSnapshotError(long stepIndex) {
    return SnapshotGuard.describeMissingClusterId(
        "steps[" + stepIndex + "]", "the header " + Headers.CLUSTER_ID);
  }
}
