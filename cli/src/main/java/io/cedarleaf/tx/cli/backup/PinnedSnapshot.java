package io.cedarleaf.tx.cli.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.RateLimiter;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** One snapshot of all shards, pinned until it is closed or this process dies. Thread-safe. */
final class PinnedSnapshot implements AutoCloseable {
  private static final int PIN_LIFETIME_SECONDS = 120;
  private static final int RENEWAL_INTERVAL_SECONDS = 10;
  private static final int RELEASE_TIMEOUT_MILLIS = 1_000;

  /** Small enough that a page occupies an event loop only briefly. */
  private static final int PAGE_BYTES = 256 << 10;

  /** Receives pages in order, without their cursors. */
  interface PageConsumer {
    void acceptPage(BackupPage page) throws IOException, InterruptedException;
  }

  private final ClusterConnection connection;
  private final RateLimiter limiter;
  private final TransactionId pinId;
  private final long timestamp;
  private final Set<Integer> pinnedShards = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  private PinnedSnapshot(ClusterConnection connection, RateLimiter limiter, long timestamp) {
    this.connection = connection;
    this.limiter = limiter;
    this.pinId = connection.client.generateId("");
    this.timestamp = timestamp;
    for (int shard = 0; shard < connection.getShardCount(); shard++) {
      pinnedShards.add(shard);
    }
  }

  /** Takes a snapshot that includes every commit acknowledged before this call. */
  static PinnedSnapshot open(ClusterConnection connection, RateLimiter limiter)
      throws IOException, InterruptedException {
    // An oracle timestamp from before this wait for all shards could expire during it.
    var _ = connection.describeShards();
    var snapshot = new PinnedSnapshot(connection, limiter, connection.fetchTimestamp());
    try {
      connection.broadcast(snapshot.createPin(PIN_LIFETIME_SECONDS));
    } catch (IOException | InterruptedException | RuntimeException exception) {
      snapshot.close();
      throw exception;
    }
    // A failed renewal is repeated at the next interval. An expired pin fails the next page.
    var _ =
        snapshot.timer.scheduleWithFixedDelay(
            snapshot::renewPins, RENEWAL_INTERVAL_SECONDS, RENEWAL_INTERVAL_SECONDS, SECONDS);
    return snapshot;
  }

  long getTimestamp() {
    return timestamp;
  }

  void readRecords(int shard, PageConsumer consumer) throws IOException, InterruptedException {
    readPages(shard, PageRequest.newBuilder(), consumer);
  }

  /**
   * Like readRecords, but passes the key of each lost value to lostKeyListener instead of failing.
   */
  void readRemainingRecords(int shard, PageConsumer consumer, Consumer<Key> lostKeyListener)
      throws IOException, InterruptedException {
    var terminator = new LogTerminator(consumer);
    readPages(
        shard,
        PageRequest.newBuilder().setSkipsLostValues(true),
        page -> {
          page.getLostKeysList().forEach(lostKeyListener);
          terminator.acceptPage(page.toBuilder().clearLostKeys().build());
        });
    terminator.flushPage();
  }

  void readOutcomes(int shard, PageConsumer consumer) throws IOException, InterruptedException {
    readPages(shard, PageRequest.newBuilder().setReadsOutcomes(true), consumer);
  }

  /** Lets garbage collection resume on shard. If the request fails, the pin expires by itself. */
  CompletableFuture<Response> releaseShard(int shard) {
    pinnedShards.remove(shard);
    Request release = connection.createRequest(shard, createPin(0).build());
    return connection.client.execute(
        release.toBuilder().setTimeoutMillis(RELEASE_TIMEOUT_MILLIS).build());
  }

  @Override
  public void close() {
    timer.close();
    List.copyOf(pinnedShards).stream()
        .map(this::releaseShard)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void readPages(int shard, PageRequest.Builder request, PageConsumer consumer)
      throws IOException, InterruptedException {
    request.setPinId(pinId).setSizeBytes(PAGE_BYTES);
    do {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      BackupPage page =
          connection
              .executeMaintenance(shard, MaintenanceRequest.newBuilder().setReadPage(request))
              .getBackupPage();
      request.setCursor(page.getCursor());
      consumer.acceptPage(page.toBuilder().clearCursor().build());
      // A page that omits most of its rows cost the server as much as a full one.
      limiter.acquire(
          Math.max(page.getSerializedSize(), page.getCursor().isEmpty() ? 1 : PAGE_BYTES));
    } while (!request.getCursor().isEmpty());
  }

  private void renewPins() {
    MaintenanceRequest pin = createPin(PIN_LIFETIME_SECONDS).build();
    for (int shard : pinnedShards) {
      var _ = connection.client.execute(connection.createRequest(shard, pin));
    }
  }

  private MaintenanceRequest.Builder createPin(int lifetimeSeconds) {
    return MaintenanceRequest.newBuilder()
        .setPin(
            PinRequest.newBuilder()
                .setPinId(pinId)
                .setSnapshot(timestamp)
                .setLifetimeSeconds(lifetimeSeconds));
  }
}
