package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.membership.MembershipEnvironment;
import io.cedarleaf.tx.server.proto.Frame;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import java.util.random.RandomGenerator;

/** Gives the membership classes the network and disk of one loop. */
record LoopMembershipEnvironment(LoopContext context, LoopEnvironment environment, Outbox outbox)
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
  public void sendMessage(int nodeId, MembershipMessage message) {
    if (nodeId != getNodeId()) {
      outbox.send(nodeId, message);
      return;
    }
    environment.sendToLoop(
        context.getIdentity().getLoopIndexOf(Sharding.getMetadataGroup(context.getMap())),
        Frame.newBuilder().setSourceNodeId(nodeId).addMembershipMessages(message).build());
  }

  @Override
  public void storeMap(ClusterMap map) {
    environment.storeMap(map);
  }
}
