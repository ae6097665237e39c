package io.cedarleaf.tx.raft;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One replica of one Raft group. The package documentation states the required call order. */
public final class RaftReplica {
  public static final int NO_NODE = -1;

  /** Starts recovering. The first voter of the membership is the preferred leader. */
  public RaftReplica(
      int group, int nodeId, RaftOptions options, RandomGenerator random, StoredState stored) {}

  /** Advances time by one tick. All groups of a loop get the same, consecutive tick numbers. */
  public void tick(long tickNumber) {
    throw new UnsupportedOperationException();
  }

  public void receive(RaftMessage message) {
    throw new UnsupportedOperationException();
  }

  /** Emits the pending effects. Call it at the end of each turn that called any mutator. */
  public void flush(RaftEffects effects) {
    throw new UnsupportedOperationException();
  }

  /** Reports that the write with writeId and all earlier writes are durable. */
  public void reportDurable(long writeId) {
    throw new UnsupportedOperationException();
  }

  /** Completes fetch. entries is empty if the log no longer holds the first index. */
  public void reportFetched(EntryFetch fetch, List<Entry> entries) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the next committed entry, which the caller must apply at once, or null. Entries without
   * data (a leader's empty entries, and membership changes) only advance the applied index. An
   * entry may be returned before it is durable on this replica. Do not poll while restoring.
   */
  public @Nullable Entry pollCommittedEntry() {
    throw new UnsupportedOperationException();
  }

  /** Returns the position of the last polled entry, to be stored with a checkpoint. */
  public SnapshotMetadata getAppliedMetadata() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether this replica leads, with no transfer in progress and no backpressure. */
  public boolean canPropose() {
    throw new UnsupportedOperationException();
  }

  /** Appends data and returns its index. Requires {@link #canPropose}. */
  public long propose(ByteString data) {
    throw new UnsupportedOperationException();
  }

  /**
   * Proposes a membership that adds or removes at most one voter. Returns false if that is not
   * possible now: another change is uncommitted, or a new voter is not yet a caught-up learner.
   */
  public boolean proposeMembership(Membership membership) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the round that will confirm this leader in an exchange that begins after this call. It
   * is confirmed once {@link #getConfirmedRound} reaches it in the same term. Requires isLeader.
   */
  public long requestConfirmation() {
    throw new UnsupportedOperationException();
  }

  /** Returns the highest confirmed round of the current leadership, or 0 if not leading. */
  public long getConfirmedRound() {
    throw new UnsupportedOperationException();
  }

  /**
   * Starts a transfer, which blocks proposals for at most an election timeout. Returns false unless
   * this replica leads and targetId is a recovered, responsive voter that is nearly caught up.
   */
  public boolean transferLeadership(int targetId) {
    throw new UnsupportedOperationException();
  }

  /** Declares this replica's disk current, which ends its recovering state. */
  public void trustDisk() {
    throw new UnsupportedOperationException();
  }

  /** Forgets the entries up to index, which a durable checkpoint must cover. */
  public void compactLog(long index) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the highest index that no responsive follower still needs. Compacting above it is safe,
   * but costs a snapshot.
   */
  public long getReplicatedIndex() {
    throw new UnsupportedOperationException();
  }

  /** Returns the term at index, which is between the base index and the last index. */
  public long getTermAt(long index) {
    throw new UnsupportedOperationException();
  }

  /** Reports the end of {@link RaftEffects#sendSnapshot} with the same targetId and term. */
  public void reportSnapshotSent(int targetId, long term, boolean installed) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns whether to install the snapshot that sourceId offers as leader of term. If so, the
   * caller may erase the store, and must later call {@link #finishSnapshotInstall} or {@link
   * #abortSnapshotInstall}. Until then no entry is appended or applied.
   */
  public boolean beginSnapshotInstall(int sourceId, long term, SnapshotMetadata metadata) {
    throw new UnsupportedOperationException();
  }

  /** Reports that the store durably holds the accepted snapshot as its checkpoint. */
  public void finishSnapshotInstall() {
    throw new UnsupportedOperationException();
  }

  /** Reports a failed install. The store counts as erased, so another snapshot is requested. */
  public void abortSnapshotInstall() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether this replica leads. It may not yet have applied an entry of its term. */
  public boolean isLeader() {
    throw new UnsupportedOperationException();
  }

  /** Unless recovering, this is at least every term that this node acknowledged in any start. */
  public long getTerm() {
    throw new UnsupportedOperationException();
  }

  /** Returns the leader's node ID, or {@link #NO_NODE}. */
  public int getLeaderId() {
    throw new UnsupportedOperationException();
  }

  public boolean isRecovering() {
    throw new UnsupportedOperationException();
  }

  /** Returns the voters whose answer this recovering replica still waits for. */
  public List<Integer> getAwaitedVoterIds() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether this leader heard from a majority within the last election timeout. */
  public boolean hasRecentMajorityContact() {
    throw new UnsupportedOperationException();
  }

  /** Returns the newest membership in the log, which is in effect even if uncommitted. */
  public Membership getMembership() {
    throw new UnsupportedOperationException();
  }

  public long getLastIndex() {
    throw new UnsupportedOperationException();
  }

  public long getCommitIndex() {
    throw new UnsupportedOperationException();
  }

  public long getAppliedIndex() {
    throw new UnsupportedOperationException();
  }
}
