package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.api.proto.TraceStage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the stages of one commit. */
public final class TraceBuilder {
  /** For a node or a shard that is unknown, or that a stage does not have. */
  public static final int NONE = -1;

  private static final int MAX_STAGE_COUNT = 16;

  private final List<TraceStage> stages = new ArrayList<>();

  public TraceBuilder addStage(TraceStage.Type type, int nodeId, int shard, long durationMicros) {
    return addReplicatedStage(type, nodeId, shard, NONE, durationMicros);
  }

  /** replicaId is the node whose write has completed the majority. */
  public TraceBuilder addReplicatedStage(
      TraceStage.Type type, int nodeId, int shard, int replicaId, long durationMicros) {
    var stage = TraceStage.newBuilder().setType(type).setMicros(Math.max(0, durationMicros));
    if (nodeId != NONE) {
      stage.setNodeId(nodeId);
    }
    if (shard != NONE) {
      stage.setShard(shard);
    }
    if (replicaId != NONE) {
      stage.setReplicaId(replicaId);
    }
    stages.add(stage.build());
    // A commit can have thousands of participants.
    if (stages.size() > MAX_STAGE_COUNT) {
      stages.stream()
          .filter(other -> other.getType() == TraceStage.Type.VALIDATION)
          .min(Comparator.comparingLong(TraceStage::getMicros))
          .ifPresent(stages::remove);
    }
    return this;
  }

  public List<TraceStage> getStages() {
    return stages;
  }
}
