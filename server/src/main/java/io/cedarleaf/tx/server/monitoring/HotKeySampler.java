package io.cedarleaf.tx.server.monitoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ticker;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.wire.MessageView;
import io.cedarleaf.tx.api.wire.RequestValidator;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.api.wire.StepView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.server.proto.HotKey;
import io.cedarleaf.tx.server.proto.HotKey.Access;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the most frequent keys of the last 10 to 20 s in a sample of the requests. Each window is a
 * Misra-Gries summary, which undercounts a key by at most 1/CAPACITY of all samples. Thread-safe.
 */
final class HotKeySampler {
  /** The caller passes one request in this many. */
  static final int SAMPLE_PERIOD = 32;

  static final int CAPACITY = 1_024;
  private static final int MAX_KEYS_PER_REQUEST = 8;
  private static final int MAX_REPORTED_COUNT = 20;

  /** Fewer samples than this are chance. */
  private static final int MIN_SAMPLE_COUNT = 3;

  private static final long WINDOW_NANOS = SECONDS.toNanos(10);

  private record Sample(String partition, String item, Access access) {}

  private final Ticker ticker;
  private Map<Sample, Integer> currentCounts = new HashMap<>();
  private Map<Sample, Integer> previousCounts = Map.of();
  private long currentStartNanos;
  private long previousStartNanos;

  HotKeySampler(Ticker ticker) {
    this.ticker = ticker;
    currentStartNanos = ticker.read();
    previousStartNanos = currentStartNanos;
  }

  /** Ignores an invalid request, whose keys may have any size. */
  synchronized void addRequest(RequestView request) {
    try {
      RequestValidator.validateRequest(request);
    } catch (InvalidRequestException exception) {
      return;
    }
    rotateWindows();
    switch (request.getBodyCase()) {
      case COMMIT -> visitFirstElements(request.getCommit().getSteps(), this::addStep);
      case STAGE -> addStep(request.getStage().getStep());
      case READ ->
          visitFirstElements(
              request.getRead().getKeys(), key -> addKey(key.decodeKey(), Access.READ));
      case SCAN -> {
        ScanRequest scan = request.decodeRequest().getScan();
        addSample(new Sample(scan.getPartition(), scan.getPrefix(), Access.READ));
      }
      default -> {}
    }
  }

  synchronized void addConflicts(List<Conflict> conflicts) {
    rotateWindows();
    conflicts.stream()
        .limit(MAX_KEYS_PER_REQUEST)
        .forEach(conflict -> addKey(conflict.getKey(), Access.CONFLICT));
  }

  /** Returns the most frequent keys, hottest first. */
  synchronized List<HotKey> getHotKeys() {
    rotateWindows();
    double seconds = Math.max(1, (ticker.read() - previousStartNanos) / 1e9);
    Map<Sample, Integer> counts = new HashMap<>(previousCounts);
    currentCounts.forEach((sample, count) -> counts.merge(sample, count, Integer::sum));
    return counts.entrySet().stream()
        .filter(entry -> entry.getValue() >= MIN_SAMPLE_COUNT)
        .sorted(Map.Entry.<Sample, Integer>comparingByValue().reversed())
        .limit(MAX_REPORTED_COUNT)
        .map(entry -> createHotKey(entry.getKey(), entry.getValue() / seconds * SAMPLE_PERIOD))
        .toList();
  }

  private void addStep(StepView step) {
    // A check repeats a read, and a staged step was counted when it was staged.
    StepType type = StepType.findType(step.getOperation());
    if (type != null && type.isWrite()) {
      addKey(step.getKey().decodeKey(), Access.WRITE);
    }
  }

  private void addKey(Key key, Access access) {
    addSample(new Sample(key.getPartition(), key.getItem(), access));
  }

  private void addSample(Sample sample) {
    if (currentCounts.merge(sample, 1, Integer::sum) == 1 && currentCounts.size() > CAPACITY) {
      currentCounts.replaceAll((_, count) -> count - 1);
      currentCounts.values().removeIf(count -> count == 0);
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

  private static HotKey createHotKey(Sample sample, double rate) {
    return HotKey.newBuilder()
        .setKey(Key.newBuilder().setPartition(sample.partition()).setItem(sample.item()))
        .setAccess(sample.access())
        .setRate(rate)
        .build();
  }
}
