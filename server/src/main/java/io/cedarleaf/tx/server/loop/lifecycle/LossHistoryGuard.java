package io.cedarleaf.tx.server.loop.lifecycle;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.raft.Generations;
import io.cedarleaf.tx.raft.Memberships;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.membership.LossHistories;
import io.cedarleaf.tx.server.proto.LossHistoryMessage;
import io.cedarleaf.tx.transaction.TransactionService;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Separates nodes that have each accepted a data loss without knowing of the other's. Only wall
 * clocks order such losses, so neither side may replace the other's data. While they reach each
 * other, both also refuse service, until an operator stops one side. See
 * journal/bugs/L856-conflicting-accepted-losses.md.
 */
public final class LossHistoryGuard implements LoopComponent {
  private static final Logger logger = LoggerFactory.getLogger(LossHistoryGuard.class);
  private static final int QUERY_INTERVAL_TICKS = 10;
  private static final int NOTICE_INTERVAL_TICKS = 50;

  /** The refusal of service ends this long after the last message of the other side. */
  private static final int CONFLICT_TIMEOUT_TICKS = 1_000;

  private record PeerLoss(int nodeId, long lossOrdinal) {}

  private final LoopContext context;
  private final FrameBatcher frameBatcher;
  private final TransactionService transactions;

  /** The losses whose nodes have shown a history that fits the map with checkedLossVersion. */
  private final Set<PeerLoss> checkedLosses = new HashSet<>();

  private final Set<PeerLoss> queriedLosses = new HashSet<>();
  private long checkedLossVersion;
  private int conflictingNodeId = Memberships.NO_NODE;

  /** For how long this loop still tells other nodes of a conflict that it has found itself. */
  private int remainingNoticeTicks;

  private int remainingRefusalTicks;

  public LossHistoryGuard(
      LoopContext context, FrameBatcher frameBatcher, TransactionService transactions) {
    this.context = context;
    this.frameBatcher = frameBatcher;
    this.transactions = transactions;
  }

  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addListener(RecordKind.LOSS_HISTORY, LossHistoryMessage.parser(), this::receive);
  }

  /** Returns whether the message of nodeId that has history must be dropped. */
  public boolean detectConflict(int nodeId, List<Long> history) {
    // mutation loss-conflicting-history: replace condition with `true`
    if (!LossHistories.areConflicting(context.getMap().getLossHistoryList(), history)) {
      return false;
    }
    conflictingNodeId = nodeId;
    remainingNoticeTicks = CONFLICT_TIMEOUT_TICKS;
    refuseService(nodeId);
    return true;
  }

  /**
   * Returns whether a Raft message of nodeId with term must be dropped. A loss that the map lacks
   * may begin a later recovery, or be that of the other side, so this asks for the node's history.
   */
  public boolean blocksTerm(int nodeId, int group, long term) {
    if (context.getMap().getLossHistoryCount() == 0) {
      return false;
    }
    long ordinal = Generations.getLossOrdinal(term);
    // mutation loss-conflicting-term: replace condition with `ordinal >= 0`
    if (ordinal <= Generations.getLossOrdinal(Sharding.getLossTerm(context.getMap(), group))) {
      return false;
    }
    var loss = new PeerLoss(nodeId, ordinal);
    if (getCheckedLosses().contains(loss)) {
      return false;
    }
    if (queriedLosses.add(loss)) {
      sendMessage(nodeId, group, LossHistoryMessage.newBuilder().setQueriedOrdinal(ordinal));
    }
    return true;
  }

  @Override
  public void tick(long tickNumber) {
    if (tickNumber % QUERY_INTERVAL_TICKS == 0) {
      queriedLosses.clear();
    }
    if (remainingNoticeTicks > 0) {
      remainingNoticeTicks--;
      if (tickNumber % NOTICE_INTERVAL_TICKS == 0) {
        sendNotices();
      }
    }
    if (remainingRefusalTicks > 0 && --remainingRefusalTicks == 0) {
      logger.info("The nodes with a conflicting data loss have stopped, so service resumes");
      transactions.setConflictingNodeId(Memberships.NO_NODE);
    }
  }

  private void receive(int originId, int group, LossHistoryMessage message) {
    if (message.hasQueriedOrdinal()) {
      sendMessage(
          originId,
          group,
          LossHistoryMessage.newBuilder().setAnsweredOrdinal(message.getQueriedOrdinal()));
    }
    if (detectConflict(originId, message.getLossHistoryList())) {
      return;
    }
    if (message.hasAnsweredOrdinal()) {
      getCheckedLosses().add(new PeerLoss(originId, message.getAnsweredOrdinal()));
    } else if (message.hasConflictingNodeId()) {
      refuseService(message.getConflictingNodeId());
    }
  }

  private Set<PeerLoss> getCheckedLosses() {
    if (checkedLossVersion != context.getMap().getLossVersion()) {
      checkedLossVersion = context.getMap().getLossVersion();
      checkedLosses.clear();
    }
    return checkedLosses;
  }

  /** Without the replicas of the oracle, no node of this side gets a timestamp. */
  private void sendNotices() {
    int group = context.getShardMap().getMetadataGroup();
    Set<Integer> nodeIds = new TreeSet<>(Sharding.getReplicaNodes(context.getMap(), group));
    nodeIds.add(conflictingNodeId);
    nodeIds.remove(context.getNodeId());
    var notice = LossHistoryMessage.newBuilder().setConflictingNodeId(conflictingNodeId);
    nodeIds.forEach(nodeId -> sendMessage(nodeId, group, notice.clone()));
  }

  private void refuseService(int nodeId) {
    if (remainingRefusalTicks == 0) {
      context.countEvent(LoopEvent.LOSS_CONFLICT_FOUND);
      logger.error(
          "Refusing service: node {} and this node have each accepted a data loss without the other,"
              + " and both may have later commits. Stop and wipe the nodes of the recovery that you"
              + " give up",
          nodeId);
    }
    remainingRefusalTicks = CONFLICT_TIMEOUT_TICKS;
    transactions.setConflictingNodeId(nodeId);
  }

  private void sendMessage(int nodeId, int group, LossHistoryMessage.Builder message) {
    message.addAllLossHistory(context.getMap().getLossHistoryList());
    frameBatcher.sendMessage(nodeId, RecordKind.LOSS_HISTORY, group, message.build());
  }
}
