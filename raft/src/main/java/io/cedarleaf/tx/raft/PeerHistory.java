package io.cedarleaf.tx.raft;

import java.util.HashSet;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/** What the messages of each other node have told about its last two processes. */
final class PeerHistory {
  private static final class Peer {
    long nonce;
    long previousNonce;
    long announcedNonce;
    boolean lost;
  }

  private final Int2ObjectHashMap<Peer> peersById = new Int2ObjectHashMap<>();

  /** Returns whether message is the first start notice of its process. */
  boolean recordMessage(RaftMessage message) {
    Peer peer = peersById.computeIfAbsent(message.getSourceId(), (int _) -> new Peer());
    peer.lost = message.isLost();
    if (message.getNonce() != peer.nonce) {
      peer.previousNonce = peer.nonce;
      peer.nonce = message.getNonce();
    }
    if (!message.getControl().hasStartNotice() || peer.announcedNonce == peer.nonce) {
      return false;
    }
    peer.announcedNonce = peer.nonce;
    return true;
  }

  boolean isLost(int nodeId) {
    Peer peer = peersById.get(nodeId);
    return peer != null && peer.lost;
  }

  /** Returns nonces of processes that have started before this call. */
  Set<Long> copyNonces() {
    Set<Long> nonces = new HashSet<>();
    for (Peer peer : peersById.values()) {
      nonces.add(peer.nonce);
      nonces.add(peer.previousNonce);
    }
    return nonces;
  }
}
