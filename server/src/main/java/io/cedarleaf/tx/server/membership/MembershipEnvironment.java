package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import java.util.random.RandomGenerator;

/** The network, disk and randomness of one event loop. */
public interface MembershipEnvironment {
  int getNodeId();

  RandomGenerator getRandom();

  /** Sends message to the MapAgent of nodeId, which may be this node. It may be lost. */
  void sendMessage(int nodeId, MembershipMessage message);

  /** Stores map durably, and then calls {@link MapAgent#reportMapStored}. */
  void storeMap(ClusterMap map);
}
