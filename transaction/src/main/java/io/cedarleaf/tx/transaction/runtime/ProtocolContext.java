package io.cedarleaf.tx.transaction.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Map;

/** What all protocol objects of one event loop share. */
public @SuppressWarnings("EnumOrdinal") // eventCounts is never stored or sent.
final class ProtocolContext {
  private static final int NODES_PER_INTERVAL_FACTOR = 100;
  private static final int MAX_INTERVAL_FACTOR = 10;
  private static final int MAX_HOME_TRACES_PER_SECOND = 20;

  public final Environment environment;

  public final TransactionOptions options;
  public final CongestionDetector congestion;
  public final ResultPacer resultPacer;
  public final BulkWorkQueue bulkWork;
  public final LoopMemory memory;

  /** For the traces that this loop's leaders send without being asked. */
  public final TraceQuota homeTraceQuota = new TraceQuota(this, MAX_HOME_TRACES_PER_SECOND);

  public final StepDigester digester = new StepDigester();
  public final DataLossReports dataLossReports = new DataLossReports();
  public final LossFence lossFence;

  /** May be stale, which delays calls but never changes a result. */
  public ClusterMap map;

  /** That of map, with the later splits that this loop has learned of. */
  public ShardMap shardMap;

  /** The shards whose leaders have work for the end of the turn. */
  public final BitSet unfinishedShards = new BitSet();

  private final long[] eventCounts = new long[Event.values().length];
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private boolean runningDeferredTasks;
  private long nextCallId;
  private long copyCount;

  public ProtocolContext(Environment environment, ClusterMap map, TransactionOptions options) {
    this.environment = environment;
    this.map = map;
    this.shardMap = ShardMap.of(map);
    this.options = options;

    this.congestion = new CongestionDetector(environment.getNowNanos());
    this.lossFence = new LossFence(environment);
    this.memory = new LoopMemory(environment);
    this.resultPacer = new ResultPacer(environment);
    this.bulkWork = new BulkWorkQueue(environment.getNowNanos());
    // A reply to a call of an earlier start must not match a call of this one.
    this.nextCallId = environment.getIncarnation();
  }

  public long getNowNanos() {
    return environment.getNowNanos();
  }

  public String describeDataLoss() {
    return dataLossReports.describeGroups(getNowNanos()) + lossFence.describeConflict();
  }

  /** Returns whether a message or a timestamp with lossVersion may take effect on this loop. */
  public boolean acceptsLossVersion(long lossVersion) {
    return lossVersion == map.getLossVersion() && !lossFence.isActive(lossVersion);
  }

  /** Returns the time that is timeoutMillis from now. */
  public long getDeadlineNanos(long timeoutMillis) {
    return getNowNanos() + MILLISECONDS.toNanos(timeoutMillis);
  }

  /**
   * Returns the factor for the interval of a message that all nodes may send to one node. Without
   * it, a slow node of a large cluster would get more probes and resends than it can answer.
   */
  public int getIntervalFactor() {
    return Math.clamp(map.getNodesCount() / NODES_PER_INTERVAL_FACTOR, 1, MAX_INTERVAL_FACTOR);
  }

  public boolean hasPassed(long deadlineNanos) {
    return getNowNanos() - deadlineNanos >= 0;
  }

  /** Returns the time until deadlineNanos, at least 1 because a timeout of 0 means the default. */
  public int getRemainingMillis(long deadlineNanos) {
    return (int) Math.max(1, NANOSECONDS.toMillis(deadlineNanos - getNowNanos()));
  }

  public int getShard(String partition) {
    return shardMap.getShard(partition);
  }

  /** Returns the shard that has made an attempt. Only it can settle that, even after a split. */
  public int getCoordinatorShard(long idHigh, long idLow, long attemptSequence) {
    // mutation split-intent-coordinator: replace statement with `return
    // shardMap.getHomeShard(idHigh, idLow);`
    return shardMap.getShardOfSlot(
        Sharding.getSlot(idHigh, idLow), Attempts.getSplitCount(attemptSequence));
  }

  public int getHomeShard(TransactionId id) {
    return shardMap.getHomeShard(id);
  }

  /** Returns the term below which a leader of group may have commits that a recovery discarded. */
  public long getLossTerm(int group) {
    return Sharding.getLossTerm(map, group);
  }

  /** Returns a number above those of the earlier copies that splits have begun on this loop. */
  public long allocateCopyNumber() {
    return ++copyCount;
  }

  public long allocateCallId() {
    return nextCallId++;
  }

  /** Runs task after the current event is handled, so that it never sees a half-made change. */
  public void deferTask(Runnable task) {
    deferredTasks.add(task);
  }

  public boolean hasDeferredTasks() {
    return !deferredTasks.isEmpty();
  }

  /** Must end the handling of every event. */
  public void runDeferredTasks() {
    if (runningDeferredTasks) {
      return;
    }
    runningDeferredTasks = true;
    for (Runnable task = deferredTasks.poll(); task != null; task = deferredTasks.poll()) {
      task.run();
    }
    runningDeferredTasks = false;
  }

  public void countEvent(Event event) {
    eventCounts[event.ordinal()]++;
  }

  public void addEventCounts(Map<String, Long> counts) {
    for (Event event : Event.values()) {
      counts.merge(event.getMetricName(), eventCounts[event.ordinal()], Long::sum);
    }
  }
}
