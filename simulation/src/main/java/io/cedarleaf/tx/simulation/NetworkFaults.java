package io.cedarleaf.tx.simulation;

import static io.cedarleaf.tx.simulation.RandomValues.chooseValue;

import com.google.common.collect.ImmutableList;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.server.proto.LinkMessage;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Injects faults of links, packets and messages. */
final class NetworkFaults {
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final RepairSchedule repairs;

  NetworkFaults(SimulatedCluster cluster, RandomGenerator random, RepairSchedule repairs) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.random = random;
    this.repairs = repairs;
  }

  /** Returns a random subset of the host IDs. */
  IntPredicate drawSide() {
    int hostMask = random.nextInt();
    return hostId -> (hostMask >> hostId & 1) == 1;
  }

  /** Cuts the hosts on side off from the others. */
  void partitionHosts(IntPredicate side, boolean bothDirections) {
    repairs.repairLater(
        blockLinks(
            (sourceId, targetId) ->
                side.test(sourceId) != side.test(targetId)
                    && (bothDirections || side.test(sourceId))));
  }

  /** Returns what unblocks the links in filter. Half the time, clients still reach every node. */
  Runnable blockLinks(BiPredicate<Integer, Integer> filter) {
    int hostCount = random.nextBoolean() ? cluster.getHostCount() : cluster.getNodes().size();
    return maybeDisableRelays(network, random, network.blockLinks(hostCount, filter));
  }

  /**
   * Half the time, loses all probes of links, so that the protocols see a partial partition without
   * relays. Returns what ends that and runs unblock.
   */
  static Runnable maybeDisableRelays(
      SimulatedNetwork network, RandomGenerator random, Runnable unblock) {
    if (random.nextBoolean()) {
      return unblock;
    }
    MessageRule rule = network.dropMessages(Envelope.matching(LinkMessage.class, _ -> true));
    return () -> {
      rule.stop();
      unblock.run();
    };
  }

  void blockRandomLink(int sourceId) {
    repairs.repairLater(
        network.blockLinkTemporarily(sourceId, random.nextInt(cluster.getHostCount())));
  }

  void delayMessages() {
    releaseLater(network.holdMessages(drawMessageFilter()));
  }

  void replayMessages() {
    releaseLater(network.copyMessages(drawMessageFilter()));
  }

  void dropMessages() {
    repairs.repairLater(network.dropMessages(drawMessageFilter())::stop);
  }

  void degradeNetwork() {
    List<Double> probabilities = List.of(0.0, 0.01, 0.05, 0.3);
    network.setConditions(
        new SimulatedNetwork.Conditions(
            chooseValue(random, probabilities),
            chooseValue(random, probabilities),
            chooseValue(random, probabilities),
            chooseValue(random, probabilities) / 3));
    repairs.repairLater(() -> network.setConditions(SimulatedNetwork.Conditions.RELIABLE));
  }

  /** Selects one kind of message, so that it is disturbed while everything else makes progress. */
  private Predicate<Envelope> drawMessageFilter() {
    Enum<?> messageType =
        chooseValue(
            random,
            ImmutableList.<Enum<?>>builder()
                .add(MessageType.values())
                .add(Call.BodyCase.values())
                .build());
    Predicate<RaftMessage> raftKind = drawRaftKind();
    Predicate<Envelope> kind =
        switch (random.nextInt(11)) {
          case 0 -> Envelope.matching(Request.class, _ -> true);
          case 1 -> Envelope.matching(Response.class, _ -> true);
          case 2 -> Envelope.matching(SnapshotMessage.class, _ -> true);
          case 3 -> Envelope.matching(RaftMessage.class, raftKind);
          case 10 -> Envelope.matching(MembershipMessage.class, _ -> true);
          case 4, 5 -> Envelope.matching(TransactionMessage.class, _ -> true);
          case 6 ->
              Envelope.matching(
                  TransactionMessage.class, each -> each.hasType(MessageType.VALIDATE));
          case 7 ->
              Envelope.matching(
                  TransactionMessage.class, each -> each.hasType(MessageType.RESOLVE));
          default -> Envelope.matching(TransactionMessage.class, each -> each.hasType(messageType));
        };
    double probability = chooseValue(random, List.of(0.1, 0.5, 1.0));
    return kind.and(_ -> random.nextDouble() < probability);
  }

  private Predicate<RaftMessage> drawRaftKind() {
    List<Predicate<RaftMessage>> kinds = new ArrayList<>();
    kinds.add(RaftMessage::hasAppendRequest);
    kinds.add(RaftMessage::hasAppendResponse);
    for (ControlMessage.BodyCase kind : ControlMessage.BodyCase.values()) {
      kinds.add(raft -> raft.hasControl() && raft.getControl().getBodyCase() == kind);
    }
    return chooseValue(random, kinds);
  }

  /** Delivers each captured message at its own time, some of them after the end of all faults. */
  private void releaseLater(MessageRule rule) {
    repairs.repairLater(
        () -> {
          rule.stop();
          long spreadNanos = repairs.drawDurationNanos();
          for (Envelope envelope : rule.getHeldMessages()) {
            cluster
                .getEvents()
                .schedule(random.nextLong(spreadNanos), () -> network.deliverSoon(envelope));
          }
        });
  }
}
