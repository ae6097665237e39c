package io.cedarleaf.tx.server.loop.messaging;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.frame.FrameCopy;
import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.FrameRecord;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.NodeResources;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Records the frames and timers of a loop, and runs no task. */
final class FakeEnvironment implements LoopEnvironment {
  final List<FrameCopy> frames = new ArrayList<>();
  final List<FrameRecord> recordsToEachProcess = new ArrayList<>();
  final TreeSet<Long> timerNanos = new TreeSet<>();
  final NodeMemoryBudget budget = NodeMemoryBudget.createForProcess(384 << 20, 384 << 20);
  final NodeResources nodeResources = new NodeResources();
  long nowNanos;
  RandomGenerator random = new SplittableRandom(1);

  static ClusterMap createMap(int nodeCount) {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      map.addNodesBuilder().setNodeId(nodeId);
    }
    return map.build();
  }

  @Override
  public long getNowNanos() {
    return nowNanos;
  }

  @Override
  public NodeMemoryBudget getMemoryBudget() {
    return budget;
  }

  @Override
  public long getEpochMicros() {
    return 0;
  }

  @Override
  public double pollCpuUtilization() {
    return 0;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void scheduleTurnEnd(Runnable task) {}

  @Override
  public int sumRequestCounts(int requestCount) {
    return requestCount;
  }

  @Override
  public void execute(Runnable task) {}

  @Override
  public void executeInBackground(Runnable task) {}

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timerNanos.add(nowNanos + delayNanos);
  }

  @Override
  public NodeResources getNodeResources() {
    return nodeResources;
  }

  @Override
  public ByteBufAllocator getFrameAllocator() {
    return ByteBufAllocator.DEFAULT;
  }

  @Override
  public void sendToNode(int nodeId, ByteBuf frame) {
    var reader = new FrameReader();
    reader.wrapFrame(frame);
    frames.add(FrameCopy.decodeFrame(frame));
    if (reader.isToEachProcess()) {
      recordsToEachProcess.addAll(frames.getLast().records());
    }
    frame.release();
  }

  @Override
  public void sendToLoop(int loopIndex, ByteBuf frame) {}

  @Override
  public long getStartMapVersion() {
    return 0;
  }

  @Override
  public void lowerStartMapVersion(long version) {}

  @Override
  public void storeMap(ClusterMap map) {}

  @Override
  public void reportFatalError(String message, Throwable cause) {
    throw new AssertionError(message, cause);
  }
}
