package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.raft.proto.PresenceProbe;
import org.jspecify.annotations.Nullable;

/**
 * Prevents the demotion of a voter that only the leader cannot reach. The group needs that voter if
 * the leader fails.
 */
final class PresenceProbes {
  private PresenceProbes() {}

  /** Asks every responsive voter to reach each named voter that has missed two heartbeats. */
  static void sendProbes(ReplicaState state, ReplicatorSet peers) {
    for (Replicator peer : peers.getReplicators()) {
      long nonce = Memberships.getNonce(state.log.getMembership(), peer.getTargetId());
      if (nonce == Memberships.VACANT
          || peer.getAbsentTicks() <= 2L * state.options.heartbeatTicks()) {
        continue;
      }
      PresenceProbe probe =
          PresenceProbe.newBuilder()
              .setLeaderId(state.nodeId)
              .setLeaderNonce(state.nonce)
              .setSendTick(state.nowTick)
              .setVoterId(peer.getTargetId())
              .setVoterNonce(nonce)
              .build();
      for (Replicator relay : peers.getReplicators()) {
        int relayId = relay.getTargetId();
        if (relayId != peer.getTargetId()
            && relay.isResponsive()
            && state.getVoterIds().contains(relayId)) {
          queueProbe(state, relayId, probe);
        }
      }
    }
  }

  /**
   * Forwards, answers or records the probe in message. leader is null unless this replica leads.
   */
  static void handleProbe(ReplicaState state, @Nullable Leader leader, RaftMessage message) {
    PresenceProbe probe = message.getControl().getPresenceProbe();
    int destinationId = probe.getAnswered() ? probe.getLeaderId() : probe.getVoterId();
    if (destinationId != state.nodeId) {
      queueProbe(state, destinationId, probe);
    } else if (!probe.getAnswered()) {
      // mutation raft-demotion-probe-process: replace condition with `true`
      if (probe.getVoterNonce() == state.nonce) {
        queueProbe(state, message.getSourceId(), probe.toBuilder().setAnswered(true).build());
      }
    } else if (leader != null && probe.getLeaderNonce() == state.nonce) {
      Replicator voter = leader.getReplicator(probe.getVoterId());
      if (voter != null) {
        voter.recordProbeAnswer(probe.getSendTick());
      }
    }
  }

  private static void queueProbe(ReplicaState state, int targetId, PresenceProbe probe) {
    state.queueMessage(targetId, ControlMessage.newBuilder().setPresenceProbe(probe));
  }
}
