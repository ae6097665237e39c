package io.cedarleaf.tx.server.monitoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ticker;
import com.google.common.math.IntMath;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.wire.MessageView;
import io.cedarleaf.tx.api.wire.RequestValidator;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.api.wire.StepView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.server.proto.HotKey;
import io.cedarleaf.tx.server.proto.HotKey.Access;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the most frequent keys of the last 10 to 20 s in a sample of the requests. Each window is a
 * Misra-Gries summary, which undercounts a key by at most 1/CAPACITY of all samples. Thread-safe.
 */
public final class HotKeySampler {
  /** Few requests are all sampled. Otherwise, chance would decide the order of the keys. */
  private static final int MAX_SAMPLES_PER_SECOND = 400;

  private static final int MAX_SAMPLE_PERIOD = 1 << 16;

  static final int CAPACITY = 1_024;
  private static final int MAX_KEYS_PER_REQUEST = 8;
  private static final int MAX_REPORTED_COUNT = 20;

  /** Fewer samples than this are chance. */
  private static final int MIN_SAMPLE_COUNT = 3;

  private static final long WINDOW_NANOS = SECONDS.toNanos(10);

  private static final class Counts {
    final Map<Access, Long> byAccess = new EnumMap<>(Access.class);

    /** Decreases whenever the summary is full. */
    int sampleCount;

    void addAll(Counts other) {
      sampleCount += other.sampleCount;
      other.byAccess.forEach((access, count) -> byAccess.merge(access, count, Long::sum));
    }

    long sumRequests() {
      return byAccess.getOrDefault(Access.READ, 0L)
          + byAccess.getOrDefault(Access.WRITE_ATTEMPT, 0L);
    }
  }

  private final Ticker ticker;
  private Map<Key, Counts> currentCounts = new HashMap<>();
  private Map<Key, Counts> previousCounts = Map.of();
  private long currentStartNanos;
  private long previousStartNanos;
  private long intervalStartNanos;
  private int intervalSampleCount;

  /** One request in this many is sampled, and counts this many times. */
  private volatile int samplePeriod = 1;

  HotKeySampler(Ticker ticker) {
    this.ticker = ticker;
    currentStartNanos = ticker.read();
    previousStartNanos = currentStartNanos;
    intervalStartNanos = currentStartNanos;
  }

  boolean shouldSample() {
    return (ThreadLocalRandom.current().nextInt() & (samplePeriod - 1)) == 0;
  }

  /** The keys that a sampled commit writes, and the number of commits that it stands for. */
  public record SampledCommit(List<Key> keys, int weight) {}

  /** Ignores an invalid request, whose keys may have any size. Returns null unless for a commit. */
  synchronized @Nullable SampledCommit addRequest(RequestView request) {
    try {
      RequestValidator.validateRequest(request);
    } catch (InvalidRequestException exception) {
      return null;
    }
    rotateWindows();
    int weight = samplePeriod;
    adjustPeriod();
    List<Key> writtenKeys = new ArrayList<>();
    switch (request.getBodyCase()) {
      case COMMIT ->
          visitFirstElements(
              request.getCommit().getSteps(), step -> addWrittenKey(step, writtenKeys));
      case STAGE -> addWrittenKey(request.getStage().getStep(), writtenKeys);
      case READ ->
          visitFirstElements(
              request.getRead().getKeys(), key -> addKey(key.decodeKey(), Access.READ, weight));
      case SCAN -> {
        ScanRequest scan = request.decodeRequest().getScan();
        addKey(Steps.key(scan.getPartition(), scan.getPrefix()), Access.READ, weight);
      }
      default -> {}
    }
    writtenKeys.forEach(key -> addKey(key, Access.WRITE_ATTEMPT, weight));
    return request.getBodyCase() == Request.BodyCase.COMMIT
        ? new SampledCommit(writtenKeys, weight)
        : null;
  }

  synchronized void addOutcome(SampledCommit commit, Outcome outcome) {
    rotateWindows();
    if (outcome.getStatus() == TransactionStatus.COMMITTED) {
      commit.keys().forEach(key -> addKey(key, Access.WRITE, commit.weight()));
    }
    outcome.getConflictsList().stream()
        .limit(MAX_KEYS_PER_REQUEST)
        .forEach(conflict -> addKey(conflict.getKey(), Access.CONFLICT, commit.weight()));
  }

  /** Returns each kind of access to the most frequent keys, hottest key first. */
  synchronized List<HotKey> getHotKeys() {
    rotateWindows();
    double seconds = Math.max(1, (ticker.read() - previousStartNanos) / 1e9);
    Map<Key, Counts> totals = new HashMap<>();
    for (Map<Key, Counts> window : List.of(previousCounts, currentCounts)) {
      window.forEach(
          (key, counts) -> totals.computeIfAbsent(key, _ -> new Counts()).addAll(counts));
    }
    List<HotKey> hotKeys = new ArrayList<>();
    totals.entrySet().stream()
        .filter(entry -> entry.getValue().sampleCount >= MIN_SAMPLE_COUNT)
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().sumRequests()))
        .limit(MAX_REPORTED_COUNT)
        .forEach(
            entry ->
                entry
                    .getValue()
                    .byAccess
                    .forEach(
                        (access, count) ->
                            hotKeys.add(
                                HotKey.newBuilder()
                                    .setKey(entry.getKey())
                                    .setAccess(access)
                                    .setRate(count / seconds)
                                    .build())));
    return hotKeys;
  }

  private void adjustPeriod() {
    long elapsedNanos = ticker.read() - intervalStartNanos;
    if (++intervalSampleCount >= MAX_SAMPLES_PER_SECOND / 4 || elapsedNanos >= SECONDS.toNanos(1)) {
      double requestsPerSecond =
          1e9 * intervalSampleCount * samplePeriod / Math.max(1, elapsedNanos);
      int period =
          Math.clamp(
              (long) Math.ceil(requestsPerSecond / MAX_SAMPLES_PER_SECOND),
              1,
              Math.min(MAX_SAMPLE_PERIOD, 4 * samplePeriod));
      samplePeriod = IntMath.ceilingPowerOfTwo(period);
      intervalStartNanos += elapsedNanos;
      intervalSampleCount = 0;
    }
  }

  private static void addWrittenKey(StepView step, List<Key> writtenKeys) {
    // A check repeats a read, and a staged step was counted when it was staged.
    StepType type = StepType.findType(step.getOperation());
    if (type != null && type.isWrite()) {
      writtenKeys.add(step.getKey().decodeKey());
    }
  }

  private void addKey(Key key, Access access, int weight) {
    Counts counts = currentCounts.computeIfAbsent(key, _ -> new Counts());
    counts.byAccess.merge(access, (long) weight, Long::sum);
    if (access != Access.WRITE) {
      counts.sampleCount++;
    }
    if (currentCounts.size() > CAPACITY) {
      currentCounts.values().removeIf(other -> --other.sampleCount <= 0);
    }
  }

  private void rotateWindows() {
    long windowCount = (ticker.read() - currentStartNanos) / WINDOW_NANOS;
    if (windowCount > 0) {
      previousCounts = windowCount == 1 ? currentCounts : Map.of();
      currentCounts = new HashMap<>();
      currentStartNanos += windowCount * WINDOW_NANOS;
      previousStartNanos = currentStartNanos - WINDOW_NANOS;
    }
  }

  private static <T extends MessageView> void visitFirstElements(
      ViewList<T> elements, Consumer<T> visitor) {
    for (int index = 0; index < Math.min(elements.size(), MAX_KEYS_PER_REQUEST); index++) {
      visitor.accept(elements.get(index));
    }
  }
}
