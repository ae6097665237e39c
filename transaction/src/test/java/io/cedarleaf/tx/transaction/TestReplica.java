package io.cedarleaf.tx.transaction;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.mvcc.LoopStore;
import io.cedarleaf.tx.storage.mvcc.ReplicaStore;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.cedarleaf.tx.transaction.runtime.WriteHistory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** A state machine over the real store, with the view of the log that its group gives it. */
final class TestReplica implements ReplicatedLog {
  final TestNode node;
  GroupStateMachine stateMachine;
  private final int group;
  final List<ByteString> uncommittedEntries = new ArrayList<>();
  final List<Runnable> confirmations = new ArrayList<>();

  long term;
  int leaderId = -1;
  int appliedIndex;
  int maxLoadedIntentCount;
  boolean recovering;
  int demotedCount;
  boolean majorityContact = true;
  boolean hasLostValues;
  int groupVersion = ClusterVersionNumbers.VERSION_2;

  DataLoss lastLoss = DataLoss.getDefaultInstance();
  DiskShortage diskShortage;
  int remainingDiskSeconds = AMPLE_DISK_SECONDS;
  double writtenReservesPerSecond;
  boolean isCollectionPaused;
  List<Integer> voterIds;
  final MemoryStore rows = new MemoryStore();
  final ReplicaStore store;
  private final List<Runnable> heldLoads = new ArrayList<>();
  private String heldLoadMethod = "";
  private String delayedLoadMethod = "";
  private long loadDelayMillis;
  private boolean proposalRequested;
  private final WriteHistory writeHistory = new WriteHistory();
  private long lastWriteNanos;

  TestReplica(TestNode node, int group, List<Integer> voterIds) {
    this.node = node;
    this.group = group;
    this.voterIds = voterIds;
    this.store = new LoopStore(rows, node).openReplica(group);
    this.stateMachine = node.service.addReplica(group, this, interceptLoads());
    restoreCheckpoint();
  }

  /**
   * Loads of this ShardStore method still read at once, but report only at releaseLoads. loadHead
   * starts only then, since its result includes every write before its callback.
   */
  void holdLoads(String methodName) {
    heldLoadMethod = methodName;
  }

  /** Loads of this ShardStore method read at once, and report delayMillis later. */
  void delayLoads(String methodName, long delayMillis) {
    delayedLoadMethod = methodName;
    loadDelayMillis = delayMillis;
  }

  @Override
  public int getGroupVersion() {
    return groupVersion;
  }

  private void runAt(long dueNanos, Runnable task) {
    if (node.getNowNanos() >= dueNanos) {
      task.run();
    } else {
      node.schedule(0, () -> runAt(dueNanos, task));
    }
  }

  void releaseLoads() {
    heldLoadMethod = "";
    heldLoads.forEach(node::execute);
    heldLoads.clear();
  }

  @Override
  public void writeCheckpoint() {
    stateMachine.writeCheckpoint();
    store.writeCheckpoint(SnapshotMetadata.newBuilder().setIndex(appliedIndex).build());
  }

  /** Replaces the state machine by one that starts from a checkpoint, and does not lead. */
  void restartStateMachine() {
    writeCheckpoint();
    stateMachine = node.service.addReplica(group, this, interceptLoads());
    restoreCheckpoint();
  }

  void restoreCheckpoint() {
    stateMachine.restore(() -> {});
    node.runTasks();
  }

  void loadEvictedIntents(DirectBuffer entry) {
    List<ByteString> keys = stateMachine.findEvictedIntents(entry);
    if (!keys.isEmpty()) {
      maxLoadedIntentCount = Math.max(maxLoadedIntentCount, keys.size());
      stateMachine.loadIntents(keys, () -> {});
      node.runTasks();
    }
  }

  ReplicaStatus getStatus() {
    var status = ReplicaStatus.newBuilder();
    stateMachine.fillStatus(status);
    return status.build();
  }

  void takeProposals() {
    while (proposalRequested) {
      DirectBuffer entry = stateMachine.takeProposal();
      proposalRequested = entry != null;
      if (entry != null) {
        uncommittedEntries.add(Protos.copyBytes(entry));
      }
    }
  }

  @SuppressWarnings("unchecked") // The last parameter of every load is a Consumer of its result.
  private ShardStore interceptLoads() {
    return (ShardStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ShardStore.class},
            (_, method, arguments) -> {
              if (isCollectionPaused && method.getName().equals("collectGarbage")) {
                return null;
              }
              if (method.getName().equals(heldLoadMethod)) {
                if (heldLoadMethod.equals("loadHead")) {
                  heldLoads.add(
                      () ->
                          store.loadHead(
                              (EncodedKey) arguments[0], (Consumer<ShardStore.Head>) arguments[1]));
                  return null;
                }
                var callback = (Consumer<Object>) arguments[arguments.length - 1];
                Consumer<Object> holder = result -> heldLoads.add(() -> callback.accept(result));
                arguments[arguments.length - 1] = holder;
              }
              if (method.getName().equals(delayedLoadMethod)) {
                var callback = (Consumer<Object>) arguments[arguments.length - 1];
                long dueNanos = node.getNowNanos() + loadDelayMillis * 1_000_000;
                Consumer<Object> delayer = result -> runAt(dueNanos, () -> callback.accept(result));
                arguments[arguments.length - 1] = delayer;
              }
              return method.invoke(store, arguments);
            });
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public int getLeaderId() {
    return leaderId;
  }

  @Override
  public long getNonce() {
    return recovering ? -1 - node.getNodeId() : 1 + node.getNodeId();
  }

  @Override
  public List<Long> getVoterNonces() {
    return voterIds.stream().map(voterId -> 1L + voterId).toList();
  }

  @Override
  public DataLoss getLastLoss() {
    return lastLoss;
  }

  @Override
  public boolean hasLostValues() {
    return hasLostValues;
  }

  @Override
  public int getQuorumSize() {
    return voterIds.size() / 2 + 1;
  }

  @Override
  public int getDemotedCount() {
    return demotedCount;
  }

  @Override
  public boolean hasRecentMajorityContact() {
    return majorityContact;
  }

  @Override
  public int getRemainingDiskSeconds() {
    return diskShortage != null ? 0 : remainingDiskSeconds;
  }

  @Override
  public double sumWrittenReserves(Duration period) {
    long nowNanos = node.getNowNanos();
    writeHistory.addWrites(writtenReservesPerSecond * (nowNanos - lastWriteNanos) / 1e9, nowNanos);
    lastWriteNanos = nowNanos;
    return writeHistory.sumReservesSince(nowNanos - period.toNanos());
  }

  @Override
  public DiskShortage getDiskShortage() {
    return diskShortage;
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    confirmations.add(callback);
  }

  @Override
  public void requestProposal() {
    proposalRequested = true;
  }
}
