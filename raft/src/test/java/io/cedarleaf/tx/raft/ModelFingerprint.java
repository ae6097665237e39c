package io.cedarleaf.tx.raft;

import com.google.common.collect.Collections2;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Describes a world without its node IDs, nonces, terms and indexes, so that the number of states
 * is finite. It keeps the order of the logs and generations, and which running process each slot
 * names.
 */
final class ModelFingerprint {
  private final ModelWorld world;
  private final List<TestNode> nodes;
  private final TreeSet<LogPosition> positions = new TreeSet<>(RaftLog::comparePositions);
  private final TreeSet<Long> generations = new TreeSet<>();

  private ModelFingerprint(ModelWorld world) {
    this.world = world;
    nodes = world.cluster.nodes;
    nodes.forEach(node -> positions.add(node.disk.getLastPosition()));
    nodes.forEach(node -> generations.add(Generations.getGeneration(node.disk.getTerm())));
    if (world.diskCopy != null) {
      positions.add(world.diskCopy.getLastPosition());
    }
  }

  static String describeWorld(ModelWorld world, int nodeCount) {
    var fingerprint = new ModelFingerprint(world);
    return Collections2.permutations(IntStream.range(0, nodeCount).boxed().toList()).stream()
        .map(fingerprint::describeInOrder)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private String describeInOrder(List<Integer> nodeIds) {
    var text = new StringBuilder().append(world.hasOpenTrust).append(world.needsCurrentLog);
    boolean firstSide = world.cluster.partitionedNodes.contains(nodes.get(nodeIds.getFirst()));
    for (int nodeId : nodeIds) {
      text.append("\n").append(world.wipedIds.contains(nodeId)).append(world.outdatedId == nodeId);
      text.append(world.uninformedIds.contains(nodeId));
      for (TestNode node : world.cluster.findNodes(nodeId)) {
        text.append(world.cluster.partitionedNodes.contains(node) == firstSide);
        if (node.isRunning()) {
          text.append(node.replica.getVoterState().getClass().getSimpleName())
              .append(node.isLeader());
        }
        appendDisk(text, node.disk, nodeIds);
      }
      if (world.diskCopyId == nodeId) {
        appendDisk(text.append("copy"), world.diskCopy, nodeIds);
      }
    }
    return text.toString();
  }

  private void appendDisk(StringBuilder text, FakeDisk disk, List<Integer> nodeIds) {
    Membership membership = disk.getMembership();
    boolean isSuspended = Generations.isEarlier(disk.getLastPosition().getTerm(), disk.getTerm());
    long recoveryTerm = disk.getStoredState().hardState().getRecoveryTerm();
    text.append(positions.headSet(disk.getLastPosition()).size())
        .append(disk.getLastIndex() >= world.cluster.checker.getCommitIndex())
        .append(disk.markedLost)
        .append(disk.markedUnverified)
        .append(disk.markedRelocated)
        .append(disk.markedDamaged)
        .append(disk.getStoredState().baseIndex() > 0)
        .append(generations.headSet(Generations.getGeneration(disk.getTerm())).size())
        .append(isSuspended)
        .append(
            Generations.getLossOrdinal(disk.getLastPosition().getTerm())
                < Generations.getLossOrdinal(disk.getTerm()))
        .append(isSuspended && Generations.isSame(recoveryTerm, disk.getTerm()))
        .append(membership.getRequiresAllVoters());
    nodeIds.forEach(nodeId -> text.append(describeRole(membership, nodeId)));
  }

  /** A digit is the index of the named process among those of nodeId. */
  private char describeRole(Membership membership, int nodeId) {
    if (!membership.getVoterIdsList().contains(nodeId)) {
      if (membership.getDemotedIdsList().contains(nodeId)) {
        return 'd';
      }
      return membership.getLearnerIdsList().contains(nodeId) ? 'l' : '-';
    }
    long nonce = Memberships.getNonce(membership, nodeId);
    List<TestNode> processes = world.cluster.findNodes(nodeId);
    for (int i = 0; i < processes.size(); i++) {
      if (processes.get(i).isRunning() && processes.get(i).replica.getNonce() == nonce) {
        return (char) ('0' + i);
      }
    }
    return nonce == Memberships.VACANT ? 'v' : 'x';
  }
}
