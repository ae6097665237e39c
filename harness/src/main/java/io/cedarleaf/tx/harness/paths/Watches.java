package io.cedarleaf.tx.harness.paths;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.VerifyException;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.client.BlockingClient;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Watches many partitions. Each request follows the commit of a new item, and waits until the watch
 * of its partition has returned it.
 */
final class Watches implements Operation {
  private static final int START_RATE = 5_000;
  private static final long MISS_TIMEOUT_SECONDS = 60;

  private final BlockingClient client;
  private final int watchCount;
  private final String prefix = "watch/" + UUID.randomUUID() + "/";
  private final Map<Key, CompletableFuture<Key>> noticesByKey = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<Key>> noticesByClient = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Throwable> lastFailure = new AtomicReference<>();
  private volatile boolean isStopped;

  private Watches(BlockingClient client, int watchCount) {
    this.client = client;
    this.watchCount = watchCount;
  }

  static Watches startWatches(BlockingClient client, int watchCount) {
    var watches = new Watches(client, watchCount);
    long snapshot = client.read(List.of(Steps.key(watches.prefix, ""))).getSnapshot();
    RateLimiter limiter = RateLimiter.create(START_RATE);
    for (int index = 0; index < watchCount; index++) {
      limiter.acquire();
      watches.sendWatch(
          ScanRequest.newBuilder()
              .setPartition(watches.prefix + index)
              .setChangedSince(snapshot)
              .setWaitMillis(Limits.MAX_WAIT_MILLIS)
              .build());
    }
    return watches;
  }

  @Override
  public void prepareRequest(int clientIndex) {
    noticesByClient.put(
        clientIndex,
        writeItems(List.of(ThreadLocalRandom.current().nextInt(watchCount))).getFirst());
  }

  @Override
  public void execute(int clientIndex) {
    awaitNotice(requireNonNull(noticesByClient.get(clientIndex)));
  }

  /** Requires that every watch still sees a write. */
  @Override
  public void verifyRecords() {
    for (List<Integer> indexes :
        Lists.partition(IntStream.range(0, watchCount).boxed().toList(), 1_000)) {
      writeItems(indexes).forEach(this::awaitNotice);
    }
    isStopped = true;
  }

  private List<CompletableFuture<Key>> writeItems(List<Integer> partitionIndexes) {
    String item = UUID.randomUUID().toString();
    List<Key> keys =
        partitionIndexes.stream().map(index -> Steps.key(prefix + index, item)).toList();
    List<CompletableFuture<Key>> notices =
        keys.stream()
            .map(key -> noticesByKey.computeIfAbsent(key, _ -> new CompletableFuture<>()))
            .toList();
    client.run(
        transaction -> {
          keys.forEach(key -> transaction.put(key, ByteString.EMPTY, Versions.ANY));
          return keys;
        });
    return notices;
  }

  private void awaitNotice(CompletableFuture<Key> notice) {
    try {
      notice.orTimeout(MISS_TIMEOUT_SECONDS, SECONDS).join();
    } catch (CompletionException timeout) {
      throw new VerifyException(
          "a watch missed a write; the last failure was " + lastFailure.get(), timeout);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A watch that ends is reported by awaitNotice.
  private void sendWatch(ScanRequest scan) {
    if (isStopped) {
      return;
    }
    client
        .asAsync()
        .scan(scan)
        .whenComplete(
            (page, failure) -> {
              if (failure == null) {
                receivePage(scan, page);
              } else {
                lastFailure.set(failure);
                CompletableFuture.delayedExecutor(100, MILLISECONDS)
                    .execute(() -> sendWatch(scan.toBuilder().clearCursor().build()));
              }
            });
  }

  private void receivePage(ScanRequest scan, ReadResult page) {
    for (KeyRecord record : page.getRecordsList()) {
      CompletableFuture<Key> notice = noticesByKey.remove(record.getKey());
      if (notice != null) {
        notice.complete(record.getKey());
      }
    }
    ScanRequest.Builder next = scan.toBuilder().setCursor(page.getCursor());
    sendWatch(
        (page.getCursor().isEmpty() ? next.setChangedSince(page.getSnapshot()) : next).build());
  }
}
