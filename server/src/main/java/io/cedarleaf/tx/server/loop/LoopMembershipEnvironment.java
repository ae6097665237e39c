package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.VersionRange;
import io.cedarleaf.tx.api.proto.VersionStatus;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.messaging.LocalFrames;
import io.cedarleaf.tx.server.membership.MembershipEnvironment;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Gives the membership classes the network and disk of one loop. */
record LoopMembershipEnvironment(
    LoopContext context,
    LoopEnvironment environment,
    FrameBatcher frameBatcher,
    LocalFrames localFrames,
    ReplicaMarks marks)
    implements MembershipEnvironment {
  @Override
  public int getNodeId() {
    return context.getNodeId();
  }

  @Override
  public RandomGenerator getRandom() {
    return context.getRandom();
  }

  @Override
  public VersionRange getSupportedVersions() {
    return context.getRelease().getSupportedVersions();
  }

  @Override
  public Optional<VersionStatus> findVersionStatus() {
    return context.findVersionStatus();
  }

  @Override
  public void sendMessage(int nodeId, MembershipMessage message) {
    int group = context.getShardMap().getMetadataGroup();
    if (nodeId == getNodeId()) {
      ProtoBuffers.writeMessage(
          message,
          localFrames.reserveRecord(RecordKind.MEMBERSHIP, group, message.getSerializedSize()),
          0);
    } else {
      frameBatcher.sendMessage(
          nodeId,
          RecordKind.MEMBERSHIP,
          group,
          message.toBuilder().addAllLossHistory(context.getMap().getLossHistoryList()).build());
    }
  }

  @Override
  public void storeMap(ClusterMap map) {
    // mutation membership-added-mark: replace statement with `environment.storeMap(map);`
    marks.markAddedReplicas(map, () -> environment.storeMap(map));
  }
}
