package io.cedarleaf.tx.raft;

import java.util.stream.Stream;

/**
 * What is known of whether a replica's disk holds every entry that its node has acknowledged.
 * All-voter elections, recoveries and trusts all decide by {@link #permits}. "Replica states" in
 * docs/replication.md has the table.
 */
enum DiskEvidence {
  /** It is empty, has discarded entries or votes, or is a recognized old copy. */
  LOST,
  /** It has left its outside counter or its machine, as a restored copy or a moved disk has. */
  RELOCATED,
  /** It is new, or has never had an outside counter. */
  UNVERIFIED,
  /** Only a rollback of its whole machine can have made it an old copy. */
  VERIFIED,
  /** It is trusted, or its process is still admitted. */
  CURRENT;

  /** A decision that relies on a replica to hold every commit that its node has acknowledged. */
  enum Decision {
    /** An operator trusts its disk. */
    OPERATOR_TRUST,
    /** An ALL_MEMBER_QUORUM in which every member is relocated or lost. */
    RELOCATED_QUORUM,
    /** An election or a recovery that includes every member, none of the non-voters lost. */
    ALL_MEMBER_QUORUM,
    /** An election or a recovery that includes every voter. */
    ALL_VOTER_QUORUM,
    /** Its own node trusts its disk after a timeout. */
    AUTOMATIC_TRUST,
    /** A recovery that need not include every voter. */
    PARTIAL_QUORUM
  }

  static DiskEvidence derive(
      boolean isLost, boolean isRelocated, boolean isUnverified, boolean isTrustedOrAdmitted) {
    // mutation raft-lost-trust: replace condition with `isLost && !isTrustedOrAdmitted`
    if (isLost) {
      return LOST;
    }
    if (isTrustedOrAdmitted) {
      return CURRENT;
    }
    // mutation raft-relocated-copy: replace condition with `false`
    if (isRelocated) {
      return RELOCATED;
    }
    return isUnverified ? UNVERIFIED : VERIFIED;
  }

  /**
   * Classifies a quorum that includes every member, none of the non-voters lost. A cluster that has
   * moved whole must start, and so must containers that lose their outside counters together.
   */
  static Decision classifyAllMemberQuorum(Stream<DiskEvidence> memberEvidence) {
    // mutation raft-relocated-cluster: replace `<= 0` with `< 0`
    return memberEvidence.allMatch(evidence -> evidence.compareTo(RELOCATED) <= 0)
        ? Decision.RELOCATED_QUORUM
        : Decision.ALL_MEMBER_QUORUM;
  }

  /** Returns the value of the field unverified in a message. */
  boolean isUnverified() {
    return this == RELOCATED || this == UNVERIFIED;
  }

  /**
   * An unverified disk may predate a recovery that only it and a non-voter took part in. If every
   * member takes part, it is the one old copy that a group tolerates.
   */
  boolean permits(Decision decision) {
    DiskEvidence minEvidence =
        switch (decision) {
          case OPERATOR_TRUST, RELOCATED_QUORUM -> RELOCATED;
          case ALL_MEMBER_QUORUM -> UNVERIFIED;
          case ALL_VOTER_QUORUM, AUTOMATIC_TRUST -> VERIFIED;
          case PARTIAL_QUORUM -> CURRENT;
        };
    return compareTo(minEvidence) >= 0;
  }
}
