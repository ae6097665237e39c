package io.cedarleaf.tx.api.wire;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;

import com.google.common.base.Strings;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.Version;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that the snapshots in the conditions of one request come from the cluster that executes
 * it. The timestamp alone does not show that. See journal/unambiguous-requests.md.
 */
public final class SnapshotGuard {
  private final Supplier<String> clusterIdSupplier;
  private final boolean requestNamesCluster;
  private final String clusterIdParameter;
  private @Nullable InvalidRequestException snapshotError;

  /**
   * Creates the guard of one request.
   *
   * @param clusterIdSupplier returns the ID of the executing cluster
   * @param requestNamesCluster whether the request has clusterIdParameter, which then covers each
   *     snapshot that names no cluster itself
   */
  public SnapshotGuard(
      Supplier<String> clusterIdSupplier, boolean requestNamesCluster, String clusterIdParameter) {
    this.clusterIdSupplier = clusterIdSupplier;
    this.requestNamesCluster = requestNamesCluster;
    this.clusterIdParameter = clusterIdParameter;
  }

  /** Records the snapshot of version, if it has one. Returns version without its cluster ID. */
  public Version recordVersion(Supplier<String> fieldName, Version version) {
    if (version.hasAbsentSince()) {
      recordSnapshot(fieldName, Strings.emptyToNull(version.getClusterId()));
    }
    return Versions.removeClusterId(version);
  }

  /** sourceClusterId is the cluster that the snapshot itself names, if any. */
  public void recordSnapshot(Supplier<String> fieldName, @Nullable String sourceClusterId) {
    if (hasUnverifiedSnapshot()) {
      return;
    }
    if (sourceClusterId == null && !requestNamesCluster) {
      snapshotError = createInvalid(describeMissingClusterId(fieldName.get(), clusterIdParameter));
    } else if (sourceClusterId != null && !sourceClusterId.equals(clusterIdSupplier.get())) {
      snapshotError =
          new InvalidRequestException(
              RefusalCode.SNAPSHOT_EXPIRED,
              "%s was read in cluster %.64s, but this is cluster %s; read the key again here, or correct the endpoint"
                  .formatted(fieldName.get(), sourceClusterId, clusterIdSupplier.get()));
    }
  }

  public static String describeMissingClusterId(String fieldName, String clusterIdParameter) {
    return "%s has a snapshot without a cluster ID; pass %s with the ID of the cluster that returned the snapshot"
        .formatted(fieldName, clusterIdParameter);
  }

  public boolean hasUnverifiedSnapshot() {
    return snapshotError != null;
  }

  /**
   * Passes request to executor, unless it has an unverified snapshot and could still take effect. A
   * commit that is resent after an upgrade or a restore must get its stored outcome: a refusal
   * would invite a second commit under a new ID.
   */
  public CompletableFuture<Response> executeRequest(
      Request request, Function<Request, CompletableFuture<Response>> executor) {
    // mutation request-json-snapshot: replace condition with `snapshotError == null ||
    // request.hasCommit()`
    if (snapshotError == null) {
      return executor.apply(request);
    }
    CompletableFuture<Response> refusal = createRefusal(snapshotError);
    try {
      RequestValidator.validateRequest(request);
    } catch (InvalidRequestException exception) {
      return createRefusal(exception);
    }
    TransactionId id =
        request.hasCommit() ? request.getCommit().getId() : request.getStage().getId();
    return executor
        .apply(request.toBuilder().setInspect(InspectRequest.newBuilder().setId(id)).build())
        .thenCompose(
            inspection ->
                switch (inspection.getOutcome().getStatus()) {
                  case COMMITTED, ABORTED -> executor.apply(request);
                  case OPEN, NOT_FOUND -> refusal;
                  case UNKNOWN, UNRECOGNIZED -> CompletableFuture.completedFuture(inspection);
                });
  }

  private static CompletableFuture<Response> createRefusal(InvalidRequestException error) {
    return CompletableFuture.completedFuture(
        Response.newBuilder().setRefusal(error.toRefusal()).build());
  }
}
