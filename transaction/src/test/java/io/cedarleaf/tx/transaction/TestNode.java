package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.transaction.runtime.Environment;
import io.cedarleaf.tx.transaction.runtime.SlowCommitLog;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import io.cedarleaf.tx.transaction.runtime.Urgency;
import java.util.ArrayDeque;
import org.agrona.MutableDirectBuffer;

/** One event loop. Storage timers fire at the next tick, and background tasks run on the loop. */
final class TestNode implements Environment, StorageEnvironment {
  private final NodeMemoryBudget budget;
  private final BufferPool bufferPool = new BufferPool(/* poisonsMemory= */ true);
  final TransactionService service;
  long clockOffsetMicros;
  int batchDelayMicros;

  private final TestCluster cluster;
  private final int nodeId;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> timers = new ArrayDeque<>();

  TestNode(TestCluster cluster, int nodeId, ClusterMap map, TransactionOptions options) {
    this.cluster = cluster;
    this.budget = new NodeMemoryBudget(cluster.budgetBytes);
    this.nodeId = nodeId;
    this.service = new TransactionService(this, map, options);
  }

  /** Returns whether any task ran. */
  boolean runTasks() {
    boolean hasTasks = !tasks.isEmpty();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    return hasTasks;
  }

  void tick() {
    tasks.addAll(timers);
    timers.clear();
    service.tick();
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public SlowCommitLog getSlowCommitLog() {
    return cluster.slowCommitLog;
  }

  @Override
  public int getLoopIndex() {
    return 0;
  }

  @Override
  public boolean ownsGroup(int group) {
    return true;
  }

  @Override
  public void requestTurn(long delayNanos) {
    // TestCluster runs a turn of every node after a task, and whenever time passes.
    if (delayNanos == 0) {
      tasks.add(() -> {});
    }
  }

  @Override
  public int getBatchDelayMicros() {
    return batchDelayMicros;
  }

  @Override
  public BufferPool getBufferPool() {
    return bufferPool;
  }

  @Override
  public NodeMemoryBudget getMemoryBudget() {
    return budget;
  }

  @Override
  public boolean poisonsMemory() {
    return true;
  }

  @Override
  public long getIncarnation() {
    return 1;
  }

  @Override
  public long getNowNanos() {
    return cluster.getNowNanos();
  }

  @Override
  public long getEpochMicros() {
    return cluster.getEpochMicros() + clockOffsetMicros;
  }

  @Override
  public MutableDirectBuffer reserveMessage(
      int targetId, int loopSelector, int length, Urgency urgency) {
    return cluster.network.reserveMessage(nodeId, targetId, length);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void reportFatalError(Throwable error) {
    throw new IllegalStateException("storage failed on node " + nodeId, error);
  }
}
