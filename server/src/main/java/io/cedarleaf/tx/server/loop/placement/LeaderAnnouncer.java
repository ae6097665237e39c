package io.cedarleaf.tx.server.loop.placement;

import io.cedarleaf.tx.api.NodeGrid;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.messaging.LocalFrames;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.proto.LeaderNotice;
import io.cedarleaf.tx.server.proto.LeaderNotice.Direction;
import io.cedarleaf.tx.server.proto.LinkMessage;
import io.cedarleaf.tx.server.proto.ShardLeadership;
import io.cedarleaf.tx.transaction.runtime.Urgency;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells every loop of the cluster about a new leader, so that none has to find it by a timeout. The
 * leader tells its neighbours in the {@link NodeGrid}, and each of them tells its other dimension.
 * A node thus hears of it on two paths. One that does not still gets redirects.
 */
public final class LeaderAnnouncer implements LoopComponent {
  private final LoopContext context;
  private final FrameBatcher frameBatcher;
  private final LocalFrames localFrames;
  private final Collection<ReplicaDriver> replicas;
  private final Consumer<ShardLeadership> listener;

  /** The newest announcement of each shard. Without one, all presume the preferred leader. */
  private final Map<Integer, ShardLeadership> leadersByShard = new HashMap<>();

  public LeaderAnnouncer(
      LoopContext context,
      FrameBatcher frameBatcher,
      LocalFrames localFrames,
      Collection<ReplicaDriver> replicas,
      Consumer<ShardLeadership> listener) {
    this.context = context;
    this.frameBatcher = frameBatcher;
    this.localFrames = localFrames;
    this.replicas = replicas;
    this.listener = listener;
  }

  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addListener(
        RecordKind.LINK,
        LinkMessage.parser(),
        (originId, _, message) -> {
          if (message.hasLeaderNotice()) {
            receiveNotice(originId, message.getLeaderNotice());
          }
        });
  }

  @Override
  public void tick(long tickNumber) {
    for (ReplicaDriver replica : replicas) {
      int shard = replica.getGroup();
      if (replica.getRaft().isLeader()
          && shard != context.getShardMap().getMetadataGroup()
          && needsAnnouncement(shard, replica.getTerm())) {
        ShardLeadership leader =
            ShardLeadership.newBuilder()
                .setShard(shard)
                .setNodeId(context.getNodeId())
                .setTerm(replica.getTerm())
                .build();
        leadersByShard.put(shard, leader);
        sendToNeighbors(leader, Direction.ROW, Direction.COLUMN);
        sendToNeighbors(leader, Direction.COLUMN, Direction.ROW);
        localFrames.sendToEachLoop(createMessage(leader, Direction.NONE));
      }
    }
  }

  private void receiveNotice(int originId, LeaderNotice notice) {
    ShardLeadership leader = notice.getLeader();
    if (originId == context.getNodeId()) {
      leadersByShard.merge(
          leader.getShard(), leader, (old, next) -> next.getTerm() > old.getTerm() ? next : old);
      listener.accept(leader);
      return;
    }
    localFrames.sendToEachLoop(createMessage(leader, Direction.NONE));
    // mutation relay-leader-notice: replace condition with `false`
    if (notice.getNextDirection() != Direction.NONE) {
      sendToNeighbors(leader, notice.getNextDirection(), Direction.NONE);
    }
  }

  private boolean needsAnnouncement(int shard, long term) {
    ShardLeadership last = leadersByShard.get(shard);
    return last == null
        ? Sharding.getPlacement(context.getMap(), shard).getNodeIds(0) != context.getNodeId()
        : last.getTerm() < term && last.getNodeId() != context.getNodeId();
  }

  private void sendToNeighbors(
      ShardLeadership leader, Direction direction, Direction nextDirection) {
    NodeGrid grid = context.getGrid();
    int ownId = context.getNodeId();
    if (!grid.containsNode(ownId)) {
      return;
    }
    LinkMessage message = createMessage(leader, nextDirection);
    boolean isRow = direction == Direction.ROW;
    for (int index = 0; index < (isRow ? grid.getColumnCount() : grid.getRowCount()); index++) {
      int nodeId =
          isRow
              ? grid.getNodeId(grid.getRow(ownId), index)
              : grid.getNodeId(index, grid.getColumn(ownId));
      if (nodeId != NodeGrid.NO_NODE && nodeId != ownId) {
        // Leaders change in bursts, whose notices then share frames.
        frameBatcher.sendLinkMessage(nodeId, nodeId, /* loopIndex= */ 0, message, Urgency.LAZY);
      }
    }
  }

  private static LinkMessage createMessage(ShardLeadership leader, Direction nextDirection) {
    return LinkMessage.newBuilder()
        .setLeaderNotice(
            LeaderNotice.newBuilder().setLeader(leader).setNextDirection(nextDirection))
        .build();
  }
}
