package io.cedarleaf.tx.raft;

/** One start of a replica. */
record ReplicaProcess(long nonce, Trust trust) {
  /** What an operator has declared about a process that is not admitted, weakest first. */
  enum Trust {
    NONE,
    /** Its disk is current. It counts wherever that cannot lose a commit. */
    CURRENT_DISK,
    /** It counts even if commits are lost. */
    DATA_LOSS_ACCEPTED
  }

  /** A process that counts for no slot. */
  static final ReplicaProcess UNKNOWN = new ReplicaProcess(Memberships.VACANT, Trust.NONE);

  static ReplicaProcess getSender(RaftMessage message) {
    return new ReplicaProcess(message.getNonce(), message.getTrust());
  }

  boolean isTrusted() {
    return trust != Trust.NONE;
  }
}
