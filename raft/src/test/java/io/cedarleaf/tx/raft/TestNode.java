package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.sbe.BodyType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Drives one replica as an event loop would. Its disk completes I/O only when told to. */
final class TestNode implements RaftEffects {
  private record Confirmation(long term, long round, long newestLeaderTerm) {}

  private static final long START_EPOCH_SECONDS = 1_800_000_000;

  final int id;
  FakeDisk disk;

  /** Null while the node is stopped. */
  RaftReplica replica;

  boolean diskStalled;

  /** The snapshot that is being installed, or null. */
  FakeDisk.Checkpoint pendingSnapshot;

  long stateHash;

  /** The result of the last {@link #startRecovery}, or null until it has one. */
  GroupRecovery recoveryResult;

  /** Whether the running process coordinates the last {@link #startRecovery}. */
  boolean coordinatesRecovery;

  /** Reported at each start, like the position in the cluster map. */
  LogPosition committedPosition = LogPosition.getDefaultInstance();

  private final TestCluster cluster;
  private final SafetyChecker checker;
  private final List<DirectBuffer> sentBuffers = new ArrayList<>();
  private final ArrayDeque<LogWrite> pendingWrites = new ArrayDeque<>();
  private final ArrayDeque<EntryFetch> pendingFetches = new ArrayDeque<>();
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();

  TestNode(int id, TestCluster cluster, Membership initialMembership) {
    this.id = id;
    this.cluster = cluster;
    checker = cluster.checker;
    disk = new FakeDisk(initialMembership);
  }

  boolean isRunning() {
    return replica != null;
  }

  boolean isLeader() {
    return isRunning() && replica.isLeader();
  }

  /** Returns the nonce that this node's newest membership names for voterId. */
  long getNamedNonce(int voterId) {
    return Memberships.getNonce(replica.getMembership(), voterId);
  }

  void damageStore() {
    disk.markedDamaged = true;
    disk.eraseStore();
    runTurn(raft -> raft.reportStoreDamaged("a checksum differs"));
  }

  /** Unlike {@link #damageStore}, keeps the rows, so that an accepted loss repairs the replica. */
  void damageValue() {
    disk.markedDamaged = true;
    disk.hasOnlyDamagedValues = true;
    runTurn(raft -> raft.reportStoreDamaged("a value's checksum differs"));
  }

  /** Handles request as a node does. One tick counts as one second of the wall clock. */
  void startRecovery(RecoveryRequest request) {
    checker.recordRequest(request);
    if (request.getAcceptDataLoss()
        && !request.getDryRun()
        && !request.getLostNodeIdsList().contains(id)
        && disk.markedDamaged
        && disk.hasOnlyDamagedValues
        && replica.getLeaderId() == Memberships.NO_NODE) {
      disk.markedDamaged = false;
      restartWith(disk);
    }
    recoveryResult = null;
    coordinatesRecovery = isRunning();
    runTurn(
        raft ->
            raft.startRecovery(
                request,
                START_EPOCH_SECONDS + cluster.tickNumber,
                result -> {
                  recoveryResult = result;
                  coordinatesRecovery = false;
                }));
  }

  void trustDisk() {
    startRecovery(RecoveryRequest.getDefaultInstance());
  }

  /** Runs the cluster until request has a result. */
  GroupRecovery runRecovery(RecoveryRequest request) {
    startRecovery(request);
    while (coordinatesRecovery) {
      cluster.runTicks(1);
    }
    return recoveryResult;
  }

  void start() {
    replica =
        new RaftReplica(
            0,
            id,
            cluster.options,
            cluster.random.split(),
            disk.getStoredState(),
            cluster.entryPool);
    stateHash = disk.checkpoint.stateHash();
    cluster.nodesByNonce.put(replica.getNonce(), this);
    if (disk.markedDamaged) {
      replica.reportStoreDamaged("the disk is marked");
    }
    if (disk.markedLost) {
      replica.reportLostData();
    }
    if (disk.markedUnverified) {
      replica.reportUnverifiedDisk();
    }
    if (disk.markedRelocated) {
      replica.reportRelocatedDisk();
    }
    replica.reportCommittedEntry(committedPosition.getIndex(), committedPosition.getTerm());
    finishTurn();
  }

  /** Crashes the node, which loses all pending writes. */
  void stop() {
    replica = null;
    coordinatesRecovery = false;
    pendingSnapshot = null;
    pendingWrites.clear();
    pendingFetches.clear();
    confirmations.clear();
  }

  /** Crashes the node, which keeps a random prefix of the pending writes. */
  void stopDuringWrite() {
    while (!pendingWrites.isEmpty() && cluster.random.nextBoolean()) {
      disk.storeWrite(pendingWrites.removeFirst(), Integer.MAX_VALUE);
    }
    if (!pendingWrites.isEmpty()) {
      disk.storeWrite(pendingWrites.getFirst(), cluster.random.nextInt(4));
    }
    stop();
  }

  void restartWith(FakeDisk newDisk) {
    stop();
    disk = newDisk;
    start();
  }

  /** Runs action as one loop turn, unless the node is stopped. */
  void runTurn(Consumer<RaftReplica> action) {
    if (isRunning()) {
      action.accept(replica);
      finishTurn();
    }
  }

  /** Proposes a unique value and returns its index. */
  long propose() {
    long index = replica.propose(cluster.createValue());
    finishTurn();
    return index;
  }

  /** Moves nodeId a step along the cycle of non-member, learner and voter. */
  void proposeNextRole(Integer nodeId) {
    List<Integer> voterIds = new ArrayList<>(replica.getMembership().getVoterIdsList());
    List<Integer> learnerIds = new ArrayList<>(replica.getMembership().getLearnerIdsList());
    List<Integer> demotedIds = new ArrayList<>(replica.getMembership().getDemotedIdsList());
    if (learnerIds.remove(/* element */ nodeId)) {
      voterIds.add(nodeId);
    } else if (!voterIds.remove(/* element */ nodeId) && !demotedIds.remove(/* element */ nodeId)) {
      learnerIds.add(nodeId);
    }
    var membership =
        Membership.newBuilder()
            .addAllVoterIds(voterIds)
            .addAllLearnerIds(learnerIds)
            .addAllDemotedIds(demotedIds);
    runTurn(
        raft -> {
          if (voterIds.size() >= Math.min(2, raft.getMembership().getVoterIdsCount())
              && raft.proposeMembership(membership.build())) {
            checker.countEvent("membership change");
          }
        });
  }

  long requestConfirmation() {
    long round = replica.requestConfirmation();
    confirmations.add(
        new Confirmation(replica.getTerm(), round, checker.getNewestLeaderTerm(replica)));
    finishTurn();
    return round;
  }

  /** Completes the oldest write, and returns whether there was one. */
  boolean completeWrite() {
    LogWrite write = pendingWrites.poll();
    if (write != null) {
      disk.storeWrite(write, Integer.MAX_VALUE);
      runTurn(raft -> raft.reportDurable(write.id()));
    }
    return write != null;
  }

  /** Completes the oldest fetch, and returns whether there was one. */
  boolean completeFetch() {
    EntryFetch fetch = pendingFetches.poll();
    if (fetch != null) {
      checker.countEvent("fetch");
      runTurn(raft -> raft.reportFetched(fetch, disk.readEntries(fetch)));
    }
    return fetch != null;
  }

  /** Writes a checkpoint, then deletes all but retainedCount of the entries that it covers. */
  void writeCheckpoint(int retainedCount) {
    if (!isRunning() || replica.getStoreState().needsSnapshot() || replica.getAppliedIndex() == 0) {
      return;
    }
    disk.checkpoint = new FakeDisk.Checkpoint(replica.getAppliedMetadata(), stateHash);
    long index = replica.getAppliedIndex() - retainedCount;
    if (index > 0 && pendingWrites.isEmpty()) {
      runTurn(raft -> raft.compactLog(index));
      disk.compactThrough(index);
    }
  }

  void offerSnapshot(int sourceId, long term, FakeDisk.Checkpoint snapshot) {
    if (isRunning() && replica.beginSnapshotInstall(sourceId, term, snapshot.metadata())) {
      pendingSnapshot = snapshot;
      disk.eraseStore();
    }
    runTurn(raft -> {});
  }

  void finishInstall() {
    disk.checkpoint = pendingSnapshot;
    disk.markedDamaged = false;
    stateHash = pendingSnapshot.stateHash();
    pendingSnapshot = null;
    checker.countEvent("snapshot installed");
    runTurn(RaftReplica::finishSnapshotInstall);
  }

  void abortInstall() {
    pendingSnapshot = null;
    checker.countEvent("snapshot aborted");
    runTurn(RaftReplica::abortSnapshotInstall);
  }

  @Override
  public void sendMessage(RaftMessage message) {
    sentBuffers.add(message.getBuffer());
  }

  @Override
  public MutableDirectBuffer reserveMessage(int targetId, BodyType bodyType, int length) {
    var buffer = new UnsafeBuffer(new byte[length]);
    sentBuffers.add(buffer);
    return buffer;
  }

  @Override
  public void writeLog(LogWrite write) {
    List<Entry> entries = write.entries().stream().map(LogEntry::toProto).toList();
    entries.forEach(entry -> checker.checkLogMatching(entry, replica));
    pendingWrites.add(
        new LogWrite(
            write.id(),
            write.hardState(),
            write.reset(),
            entries.stream().map(LogEntry::fromProto).toList()));
  }

  @Override
  public void fetchEntries(EntryFetch fetch) {
    pendingFetches.add(fetch);
  }

  @Override
  public void sendSnapshot(int targetId, long term) {
    cluster.snapshotOffers.add(
        new TestCluster.SnapshotOffer(this, replica, targetId, term, disk.checkpoint));
  }

  @Override
  public String toString() {
    if (!isRunning()) {
      return "\nid=%d stopped".formatted(id);
    }
    Membership membership = replica.getMembership();
    return ("\nid=%d nonce=%.4s term=%d leaderId=%d recovering=%b lost=%b last=%d@%d commit=%d applied=%d"
            + " voters=%s requiresAll=%b demoted=%s learners=%s")
        .formatted(
            id,
            Long.toHexString(replica.getNonce()),
            replica.getTerm(),
            replica.getLeaderId(),
            replica.isRecovering(),
            replica.isLost(),
            replica.getLastIndex(),
            replica.getTermAt(replica.getLastIndex()),
            replica.getCommitIndex(),
            replica.getAppliedIndex(),
            membership.getVoterIdsList().stream()
                .map(
                    voterId ->
                        "%d:%.4s".formatted(voterId, Long.toHexString(getNamedNonce(voterId))))
                .toList(),
            membership.getRequiresAllVoters(),
            membership.getDemotedIdsList(),
            membership.getLearnerIdsList());
  }

  private void finishTurn() {
    checker.checkReplica(replica);
    for (LogEntry entry = replica.pollCommittedEntry();
        entry != null;
        entry = replica.pollCommittedEntry()) {
      stateHash = 31 * stateHash + 7 * entry.getTerm() + entry.toProto().getData().hashCode();
      checker.checkAppliedState(replica, stateHash);
    }
    confirmations.removeIf(pending -> !replica.isLeader() || pending.term() != replica.getTerm());
    while (!confirmations.isEmpty()
        && confirmations.getFirst().round() <= replica.getConfirmedRound()) {
      checker.checkConfirmation(replica.getTerm(), confirmations.removeFirst().newestLeaderTerm());
    }
    replica.flush(this);
    sentBuffers.forEach(buffer -> cluster.sentMessages.add(new RaftMessage().wrapBuffer(buffer)));
    sentBuffers.clear();
    disk.markedLost = replica.isLost();
    disk.markedUnverified &= replica.isRecovering();
    disk.markedRelocated &= replica.isRecovering();
  }
}
