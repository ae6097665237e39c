package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.wire.SnapshotGuard;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the version of an absent key to the cluster that returned it. Adds the cluster ID to each
 * such version in a read's result, and verifies and removes it in each condition, since nodes
 * neither send nor accept that field. See journal/unambiguous-requests.md.
 */
final class VersionScope {
  private final Supplier<@Nullable String> clusterIdSupplier;
  private final Function<Request, CompletableFuture<Response>> executor;

  /** clusterIdSupplier returns null until the first node has answered executor. */
  VersionScope(
      Supplier<@Nullable String> clusterIdSupplier,
      Function<Request, CompletableFuture<Response>> executor) {
    this.clusterIdSupplier = clusterIdSupplier;
    this.executor = executor;
  }

  CompletableFuture<Response> executeRequest(Request request) {
    if (request.hasRead()) {
      return executor.apply(request).thenApply(this::addClusterIds);
    }
    if (!hasClusterId(request)) {
      return executor.apply(request);
    }
    String clusterId = clusterIdSupplier.get();
    if (clusterId != null) {
      return executeVerified(request, clusterId);
    }
    return executor
        .apply(request.toBuilder().setGetClusterMap(ClusterMapRequest.getDefaultInstance()).build())
        .thenCompose(
            response ->
                response.hasClusterMap()
                    ? executeVerified(request, response.getClusterMap().getClusterId())
                    : CompletableFuture.completedFuture(response));
  }

  /** Returns record with the client's cluster ID in its version, if that holds a snapshot. */
  KeyRecord addClusterId(KeyRecord record) {
    String clusterId = clusterIdSupplier.get();
    return clusterId != null && record.getVersion().hasAbsentSince()
        ? record.toBuilder()
            .setVersion(Versions.addClusterId(record.getVersion(), clusterId))
            .build()
        : record;
  }

  /** Returns step as a node receives and stores it. */
  static Step removeClusterId(Step step) {
    return hasClusterId(step)
        ? step.toBuilder()
            .setExpectedVersion(Versions.removeClusterId(step.getExpectedVersion()))
            .build()
        : step;
  }

  private Response addClusterIds(Response response) {
    List<KeyRecord> records = response.getReadResult().getRecordsList();
    Response.Builder result = null;
    for (int index = 0; index < records.size(); index++) {
      if (records.get(index).getVersion().hasAbsentSince()) {
        result = result == null ? response.toBuilder() : result;
        result.getReadResultBuilder().setRecords(index, addClusterId(records.get(index)));
      }
    }
    return result == null ? response : result.build();
  }

  private CompletableFuture<Response> executeVerified(Request request, String clusterId) {
    var guard = new SnapshotGuard(() -> clusterId, /* requestNamesCluster= */ true, "clusterId");
    Request.Builder plainRequest = request.toBuilder();
    if (request.hasCommit()) {
      List<Step> steps = request.getCommit().getStepsList();
      for (int index = 0; index < steps.size(); index++) {
        plainRequest.getCommitBuilder().setSteps(index, recordStep(guard, steps.get(index), index));
      }
    } else {
      StageRequest stage = request.getStage();
      long stepIndex = Integer.toUnsignedLong(stage.getStepIndex());
      StageRequest.Builder plainStage = plainRequest.getStageBuilder();
      plainStage.setStep(recordStep(guard, stage.getStep(), stepIndex)).clearFollowingSteps();
      for (Step step : stage.getFollowingStepsList()) {
        plainStage.addFollowingSteps(recordStep(guard, step, ++stepIndex));
      }
    }
    // mutation client-foreign-version: replace statement with `return
    // executor.apply(plainRequest.build());`
    return guard.executeRequest(plainRequest.build(), executor);
  }

  /** Passes the cluster ID of step to guard, and returns step without it. */
  private static Step recordStep(SnapshotGuard guard, Step step, long stepIndex) {
    guard.recordVersion(
        () -> "steps[" + stepIndex + "].expected_version", step.getExpectedVersion());
    return removeClusterId(step);
  }

  private static boolean hasClusterId(Request request) {
    return hasClusterId(request.getCommit().getStepsList())
        || hasClusterId(request.getStage().getStep())
        || hasClusterId(request.getStage().getFollowingStepsList());
  }

  private static boolean hasClusterId(List<Step> steps) {
    // An iterator would be an allocation for each save.
    for (int index = 0; index < steps.size(); index++) {
      if (hasClusterId(steps.get(index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasClusterId(Step step) {
    return !step.getExpectedVersion().getClusterId().isEmpty();
  }
}
