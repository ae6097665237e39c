package io.cedarleaf.tx.raft;

/** One start of a replica. trusted means that an operator has declared its disk current. */
record ReplicaProcess(long nonce, boolean trusted) {
  /** A process that counts for no slot. */
  static final ReplicaProcess UNKNOWN = new ReplicaProcess(Memberships.VACANT, false);

  static ReplicaProcess getSender(RaftMessage message) {
    return new ReplicaProcess(message.getNonce(), message.isTrusted());
  }
}
