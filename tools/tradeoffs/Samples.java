package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.*;
import io.cedarleaf.tx.client.RequestInterceptor;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Records every commit and read of a run, and prints statistics for its time windows. */
final class Samples implements RequestInterceptor {
  static final int CLUSTER_SIZE = 5;
  static final int SHARD_COUNT = 60;
  static final Key HOT_KEY = DataSet.getCounterKey("tradeoffs", Profile.HOT_COUNTER_INDEX);
  static final int HOT_SHARD = getShard(HOT_KEY);

  /** Two nodes, and the shards that have no majority without them. */
  record FaultPlan(int firstNodeId, int secondNodeId, Set<Integer> lostShards) {}

  private enum Kind {
    COMMIT,
    READ,
    STALE_READ
  }

  /** lagNanos is how far a read's snapshot is behind the commits acknowledged before it. */
  private record Sample(
      Kind kind,
      List<Key> keys,
      long startNanos,
      long endNanos,
      boolean failed,
      String result,
      long lagNanos) {
    long getLatencyNanos() {
      return failed ? Long.MAX_VALUE : endNanos - startNanos;
    }
  }

  private final LongSupplier clock;
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final Map<TransactionId, Key> stagedKeys = new ConcurrentHashMap<>();
  private final AtomicLong newestCommitTimestamp = new AtomicLong();

  Samples(LongSupplier clock) {
    this.clock = clock;
  }

  /** Chooses the worst pair that spares the leaders and majorities of the oracle and hot shard. */
  static FaultPlan planFaults(ClusterMap map) {
    List<FaultPlan> plans = new ArrayList<>();
    for (int first = 0; first < CLUSTER_SIZE; first++) {
      for (int second = 0; second < first; second++) {
        List<Integer> pair = List.of(first, second);
        if (IntStream.of(HOT_SHARD, SHARD_COUNT)
            .mapToObj(group -> Sharding.getReplicaNodes(map, group))
            .noneMatch(nodes -> nodes.containsAll(pair) || pair.contains(nodes.getFirst()))) {
          Set<Integer> lostShards = new TreeSet<>();
          IntStream.range(0, SHARD_COUNT)
              .filter(shard -> Sharding.getReplicaNodes(map, shard).containsAll(pair))
              .forEach(lostShards::add);
          plans.add(new FaultPlan(first, second, lostShards));
        }
      }
    }
    return Collections.max(plans, Comparator.comparingInt(plan -> plan.lostShards().size()));
  }

  /** Returns the sum of the last log indexes of all shards. */
  static long countEntries(List<ReplicaStatus> statuses) {
    return statuses.stream()
        .filter(status -> status.getServing() && status.getGroup() < SHARD_COUNT)
        .mapToLong(ReplicaStatus::getLastIndex)
        .sum();
  }

  static Request createStaleRead() {
    return Request.newBuilder()
        .setRead(ReadRequest.newBuilder().addKeys(HOT_KEY).setAllowStale(true))
        .build();
  }

  @Override
  public CompletableFuture<Response> intercept(
      Request request, Function<Request, CompletableFuture<Response>> next) {
    long startNanos = clock.getAsLong();
    long priorTimestamp = newestCommitTimestamp.get();
    return next.apply(request)
        .whenComplete((response, _) -> addSample(request, response, startNanos, priorTimestamp));
  }

  private void addSample(Request request, Response response, long startNanos, long priorTimestamp) {
    long endNanos = clock.getAsLong();
    Outcome outcome = response.getOutcome();
    String result =
        response.hasRefusal() ? response.getRefusal().getCode().name() : outcome.getStatus().name();
    if (request.hasStage()) {
      stagedKeys.put(request.getStage().getId(), request.getStage().getStep().getKey());
    } else if (request.hasCommit() && outcome.getConflictsCount() == 0) {
      newestCommitTimestamp.accumulateAndGet(outcome.getCommitTimestamp(), Math::max);
      List<Key> keys =
          request.getCommit().getStepsList().stream()
              .map(s -> s.hasKey() ? s.getKey() : stagedKeys.get(request.getCommit().getId()))
              .toList();
      boolean failed = outcome.getStatus() != TransactionStatus.COMMITTED;
      samples.add(new Sample(Kind.COMMIT, keys, startNanos, endNanos, failed, result, 0));
    } else if (request.hasRead()) {
      boolean failed = !response.hasReadResult();
      long lag = failed ? 0 : Math.max(0, priorTimestamp - response.getReadResult().getSnapshot());
      Kind kind = request.getRead().getAllowStale() ? Kind.STALE_READ : Kind.READ;
      List<Key> keys = request.getRead().getKeysList();
      samples.add(
          new Sample(kind, keys, startNanos, endNanos, failed, result, lag / 4_096 * 1_000));
    }
  }

  long countCommits(long startNanos, long endNanos) {
    return selectSamples(startNanos, endNanos, s -> s.kind == Kind.COMMIT && !s.failed).size();
  }

  /** Latencies cover the requests sent in the window that need none of lostShards. */
  void printWindow(String name, long startNanos, long endNanos, Set<Integer> lostShards) {
    Predicate<Sample> isHealthy =
        sample -> sample.keys.stream().noneMatch(key -> lostShards.contains(getShard(key)));
    List<Sample> window = selectSamples(startNanos, endNanos, isHealthy);
    printLatencies(name + " commit", window, s -> s.kind == Kind.COMMIT);
    printLatencies(name + " read", window, s -> s.kind == Kind.READ);
    printLatencies(
        name + " hot_read", window, s -> s.kind == Kind.READ && s.keys.equals(List.of(HOT_KEY)));
    printLatencies(name + " stale_read", window, s -> s.kind == Kind.STALE_READ);
    List<Sample> commits =
        samples.stream().filter(s -> s.kind == Kind.COMMIT && !s.failed).toList();
    long shardGapNanos =
        IntStream.range(0, SHARD_COUNT)
            .filter(shard -> !lostShards.contains(shard))
            .mapToLong(
                shard -> findGap(commits, key -> getShard(key) == shard, startNanos, endNanos))
            .max()
            .orElseThrow();
    System.out.printf(
        "%s gaps hot_counter_ms=%.0f shard_ms=%.0f stale_lag_ms=%.0f%n",
        name,
        findGap(commits, HOT_KEY::equals, startNanos, endNanos) / 1e6,
        shardGapNanos / 1e6,
        window.stream().mapToLong(Sample::lagNanos).max().orElse(0) / 1e6);
  }

  private List<Sample> selectSamples(long startNanos, long endNanos, Predicate<Sample> filter) {
    return samples.stream()
        .filter(sample -> sample.startNanos >= startNanos && sample.startNanos < endNanos)
        .filter(filter)
        .toList();
  }

  /** Returns the longest time in the window without a commit on a key that matches filter. */
  private static long findGap(
      List<Sample> commits, Predicate<Key> filter, long startNanos, long endNanos) {
    LongStream commitTimes =
        commits.stream()
            .filter(sample -> sample.endNanos > startNanos && sample.endNanos < endNanos)
            .filter(sample -> sample.keys.stream().anyMatch(filter))
            .mapToLong(Sample::endNanos);
    long[] times =
        LongStream.concat(LongStream.of(startNanos, endNanos), commitTimes).sorted().toArray();
    return IntStream.range(1, times.length).mapToLong(i -> times[i] - times[i - 1]).max().orElse(0);
  }

  private static void printLatencies(String name, List<Sample> window, Predicate<Sample> filter) {
    long[] nanos =
        window.stream().filter(filter).mapToLong(Sample::getLatencyNanos).sorted().toArray();
    System.out.printf(
        "%s count=%d p50_ms=%s p99_ms=%s max_ms=%s failed=%s%n",
        name,
        nanos.length,
        formatPercentile(nanos, 0.5),
        formatPercentile(nanos, 0.99),
        formatPercentile(nanos, 1),
        window.stream()
            .filter(filter.and(Sample::failed))
            .collect(Collectors.groupingBy(Sample::result, Collectors.counting())));
  }

  static String formatPercentile(long[] sortedNanos, double fraction) {
    long nanos = sortedNanos[(int) Math.ceil(fraction * sortedNanos.length) - 1];
    return nanos == Long.MAX_VALUE ? "inf" : "%.2f".formatted(nanos / 1e6);
  }

  private static int getShard(Key key) {
    return ShardMap.createInitial(SHARD_COUNT).getShard(key.getPartition());
  }
}
