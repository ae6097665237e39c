package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import io.cedarleaf.tx.transaction.runtime.SlowCommitLog;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The thread, clock and network of one event loop, which a simulation replaces. */
public interface LoopEnvironment {
  long getNowNanos();

  long getEpochMicros();

  RandomGenerator getRandom();

  default Release getRelease() {
    return Release.CURRENT;
  }

  /** Reports, for monitoring only, that a commit has spent durationNanos in stage. */
  default void recordStage(CommitStage stage, long durationNanos) {}

  default SlowCommitLog getSlowCommitLog() {
    return SlowCommitLog.NONE;
  }

  /** Returns the fraction of one core that this loop's thread used since the last call. */
  double pollCpuUtilization();

  /** Returns the fraction of the time for which the node's cores were recently not idle. */
  default double getCoreUtilization() {
    return 0;
  }

  /** Returns the fraction of the node's recently requested CPU time that a hypervisor withheld. */
  default double getStealShare() {
    return 0;
  }

  /** Returns whether over 1% of the recent packets to nodeId are known to have been lost. */
  default boolean pollPacketLoss(int nodeId) {
    return false;
  }

  /** Runs task after the tasks and network input that are ready now. At most one is pending. */
  void scheduleTurnEnd(Runnable task);

  /** Publishes this loop's requestCount, and returns the sum of the last counts of all loops. */
  int sumRequestCounts(int requestCount);

  /** Like {@link #sumRequestCounts}, for the size of the stores. The default suits one loop. */
  default long sumStoredBytes(long storedBytes) {
    return storedBytes;
  }

  /** Runs task on this loop after the tasks that are ready now. Thread-safe. */
  void execute(Runnable task);

  /** Runs a blocking storage task on a cached thread pool. Thread-safe. */
  void executeInBackground(Runnable task);

  /** Like executeInBackground, for the store's writes and the reads that commits wait for. */
  default void executeOnStoreThread(Runnable task) {
    executeInBackground(task);
  }

  /** Like executeInBackground, for the log's writes and syncs. task must not throw. */
  default void executeOnLogThread(Runnable task) {
    executeInBackground(task);
  }

  /** Like execute, for the task that acknowledges a durable frame. May block the log's thread. */
  default void executeAfterLogWrite(Runnable task) {
    execute(task);
  }

  /**
   * Writes to this loop's disk and syncs it, without blocking and without changing stored data.
   * Runs callback on this loop when the sync has succeeded or could not be started. A failed sync
   * halts the node.
   */
  default void probeDisk(Runnable callback) {
    callback.run();
  }

  /**
   * Starts to record, outside the data directory, that the lost replica of group votes or answers a
   * leader. Runs callback on this loop after that, or after a timeout. Returns false, and never
   * runs callback, if the node keeps no such record.
   */
  default boolean tryRecordParticipation(int group, Runnable callback) {
    return false;
  }

  /** Runs task on this loop after delayNanos. */
  void schedule(long delayNanos, Runnable task);

  /** See {@link StorageEnvironment#poisonsMemory}. */
  default boolean poisonsMemory() {
    return false;
  }

  /** See {@link StorageEnvironment#getMemoryBudget}. */
  default NodeMemoryBudget getMemoryBudget() {
    return NodeMemoryBudget.UNLIMITED;
  }

  /** Returns the same for all loops of the node. Not called before they all exist. */
  NodeResources getNodeResources();

  /** Returns the pool of frames. sendToNode and sendToLoop take ownership of theirs. */
  ByteBufAllocator getFrameAllocator();

  /**
   * Sends frame to any one loop of another node, which passes on what its sibling loops own. Never
   * blocks: drops the frame if the connection is down or its bounded queue is full.
   */
  void sendToNode(int nodeId, ByteBuf frame);

  /** Delivers frame to a loop of this node, in a later task. */
  void sendToLoop(int loopIndex, ByteBuf frame);

  /**
   * Makes map the node's stored map without blocking, and once it is durable passes it to {@code
   * NodeLoop.updateMap} of every loop. Not called again before this loop has received it.
   */
  void storeMap(ClusterMap map);

  /**
   * Returns a map version that no earlier process of this node has exceeded: 0 if there was none,
   * and otherwise Long.MAX_VALUE until a loop has called {@link #lowerStartMapVersion}.
   */
  long getStartMapVersion();

  /** Lowers the result of {@link #getStartMapVersion} on all loops to at most version. */
  void lowerStartMapVersion(long version);

  /** Lists the node's files outside all loops that this loop's scrubber verifies. */
  default void listFileChecks(Consumer<List<FileCheck>> callback) {
    callback.accept(List.of());
  }

  /**
   * Stops the node with a nonzero exit code, as after a failed fsync. The loop runs no more tasks.
   * Thread-safe.
   */
  void reportFatalError(String message, Throwable cause);
}
