package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.VersionRange;
import io.cedarleaf.tx.api.proto.VersionStatus;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The network, disk and randomness of one event loop. */
public interface MembershipEnvironment {
  int getNodeId();

  RandomGenerator getRandom();

  default VersionRange getSupportedVersions() {
    return Upgrades.SUPPORTED_VERSIONS;
  }

  /** Returns what heartbeats report, or nothing until all loops of the node have started. */
  default Optional<VersionStatus> findVersionStatus() {
    return Optional.empty();
  }

  /** Sends message to the MapAgent of nodeId, which may be this node. It may be lost. */
  void sendMessage(int nodeId, MembershipMessage message);

  /** Stores map durably, and then calls {@link MapAgent#reportMapStored}. */
  void storeMap(ClusterMap map);
}
