package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.raft.proto.DataLoss;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a state machine knows of its Raft replica. */
public interface ReplicatedLog {
  /** Even a starved node frees the space of released history in this time. */
  int AMPLE_DISK_SECONDS = 60;

  long getTerm();

  /** Returns the leader's node ID, or -1 if it is unknown. */
  int getLeaderId();

  /** Returns the nonce that identifies this process. */
  long getNonce();

  /** Returns the nonces of the processes that the newest membership names as voters. */
  List<Long> getVoterNonces();

  /** Returns how many of those processes are a quorum. */
  int getQuorumSize();

  /** Returns the number of former voters that the newest membership has demoted. */
  int getDemotedCount();

  /** Returns whether this leader heard from a majority within the last election timeout. */
  boolean hasRecentMajorityContact();

  /** Returns, for traces, the replica whose write has completed the latest majority, or -1. */
  default int getLastAwaitedId() {
    return -1;
  }

  /** Returns the group's last recovery that may have lost commits, or the default instance. */
  DataLoss getLastLoss();

  /** Writes the state rows as of the applied index. Not while an entry is being applied. */
  void writeCheckpoint();

  /** Returns whether this leader has compared the voters since its shard's split began. */
  default boolean isComparedForSplit() {
    return true;
  }

  /** Returns whether a key of this replica has a lost value, which a peer may still have. */
  default boolean hasLostValues() {
    return false;
  }

  /** Returns whether a value that is lost here, also an overwritten one, may still return. */
  default boolean isSalvaging() {
    return false;
  }

  /**
   * Returns the cluster version of the entry that is being applied, or was applied last. It alone
   * selects the formats of entries, results and rows. It is constant while the state machine leads.
   */
  int getGroupVersion();

  /** Returns null unless the disk of a voter is nearly full. */
  default @Nullable DiskShortage getDiskShortage() {
    return null;
  }

  /**
   * Returns the least time until the disk of a voter refuses new data, if it keeps its write rate
   * and frees nothing. The result is at most AMPLE_DISK_SECONDS.
   */
  default int getRemainingDiskSeconds() {
    return AMPLE_DISK_SECONDS;
  }

  /** Returns how many of its disk's reserves this node has written in the last period, up to 1. */
  default double sumWrittenReserves(Duration period) {
    return 0;
  }

  /**
   * Runs callback, in a later task, once a majority has acknowledged this leader in a message
   * exchange that began after this call. Drops callback if leadership ends first.
   */
  void confirmLeadership(Runnable callback);

  /**
   * Asks for a call of {@link GroupStateMachine#takeProposal} at the end of this loop turn, or as
   * soon as a leadership transfer or backpressure allows it.
   */
  void requestProposal();
}
