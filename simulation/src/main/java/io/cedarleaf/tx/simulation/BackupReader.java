package io.cedarleaf.tx.simulation;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.workload.history.AsyncLoops;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Reads one backup with the requests of the backup and export commands. Its pages are tiny, and it
 * pauses between them, so that folds, garbage collection and leader changes occur at a cursor.
 */
final class BackupReader {
  /** Exceeds the duration of a run, unless a clock jump before a restart counts as downtime. */
  private static final int PIN_LIFETIME_SECONDS = 600;

  private static final int MEAN_PAGES_PER_PAUSE = 16;

  private final SimulatedCluster cluster;
  private final MaintenanceClient client;
  private final RandomGenerator random;
  private final Duration pause;
  private final TransactionId pinId;
  private final int maxPageBytes;

  /** Each shard's reader waits for pause once, after a random page of records. */
  BackupReader(
      SimulatedCluster cluster, MaintenanceClient client, RandomGenerator random, Duration pause) {
    this.cluster = cluster;
    this.client = client.recountShards();
    this.random = random;
    this.pause = pause;
    pinId = client.generateId();
    maxPageBytes = random.nextBoolean() ? 200 : 1_000;
  }

  /**
   * Starts again if the snapshot expires before every shard has pinned it, or the pin's lifetime
   * ends.
   */
  CompletableFuture<Backup> readBackup() {
    long startNanos = cluster.getEvents().getNowNanos();
    // As a read of no keys, the snapshot is checked against all earlier acknowledgments.
    Consumer<ReadResult> recorder = cluster.recordRead(ReadRequest.getDefaultInstance());
    return client
        .fetchTimestamp()
        .thenCompose(
            snapshot -> {
              recorder.accept(ReadResult.newBuilder().setSnapshot(snapshot).build());
              return client
                  .sendToAllShards(createPin(snapshot, PIN_LIFETIME_SECONDS))
                  .thenCompose(responses -> readShards(startNanos, snapshot, responses))
                  .exceptionallyCompose(failure -> checkPinExpired(snapshot, failure))
                  .thenCompose(
                      backup ->
                          client.sendToAllShards(createPin(snapshot, 0)).thenApply(_ -> backup));
            })
        .thenCompose(
            backup ->
                backup
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(
                        () -> new BackupReader(cluster, client, random, pause).readBackup()));
  }

  private CompletableFuture<Optional<Backup>> readShards(
      long startNanos, long snapshot, List<Response> pinResponses) {
    if (pinResponses.stream()
        .anyMatch(response -> response.getRefusal().getCode() == RefusalCode.SNAPSHOT_EXPIRED)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    pinResponses.forEach(MaintenanceClient::requireAccepted);
    return client
        .runOnAllShards(shard -> new ShardReader(shard).readPages())
        .thenApply(shards -> shards.stream().flatMap(List::stream).toList())
        .thenApply(pages -> Optional.of(Backup.joinPages(startNanos, snapshot, pages)));
  }

  /** Fails with failure, unless that is the expiry of a pin whose lifetime has ended. */
  private CompletableFuture<Optional<Backup>> checkPinExpired(long snapshot, Throwable failure) {
    if (!String.valueOf(failure.getMessage()).contains("code: " + RefusalCode.SNAPSHOT_EXPIRED)) {
      return CompletableFuture.failedFuture(failure);
    }
    long expiry = snapshot + Timestamps.toInterval(Duration.ofSeconds(PIN_LIFETIME_SECONDS));
    return client
        .fetchTimestamp()
        .thenCompose(
            timestamp ->
                timestamp > expiry
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  private MaintenanceRequest.Builder createPin(long snapshot, int lifetimeSeconds) {
    var request = MaintenanceRequest.newBuilder();
    request
        .getPinBuilder()
        .setPinId(pinId)
        .setSnapshot(snapshot)
        .setLifetimeSeconds(lifetimeSeconds);
    return request;
  }

  /** Reads the records of one shard, and then its outcomes. */
  private final class ShardReader {
    private final int shard;
    private final PageRequest.Builder request = PageRequest.newBuilder();
    private final List<BackupPage> pages = new ArrayList<>();
    private boolean paused;
    private boolean finished;

    ShardReader(int shard) {
      this.shard = shard;
    }

    CompletableFuture<List<BackupPage>> readPages() {
      return AsyncLoops.runLoops(
              cluster.getEvents()::schedule, 1, _ -> finished ? null : readPage())
          .thenApply(_ -> pages);
    }

    private CompletableFuture<Void> readPage() {
      // A run has about ten times as many outcomes as records.
      request.setSizeBytes(random.nextInt(1, maxPageBytes) * (request.getReadsOutcomes() ? 10 : 1));
      return fetchPage(request).thenAccept(this::addPage).thenCompose(_ -> pauseOnce());
    }

    private void addPage(BackupPage page) {
      cluster.countEvent("backup_page_read");
      pages.add(page);
      request.setCursor(page.getCursor());
      if (page.getCursor().isEmpty()) {
        finished = request.getReadsOutcomes();
        request.setReadsOutcomes(true);
      }
    }

    private CompletableFuture<Void> pauseOnce() {
      if (paused || (!request.getReadsOutcomes() && random.nextInt(MEAN_PAGES_PER_PAUSE) != 0)) {
        return CompletableFuture.completedFuture(null);
      }
      paused = true;
      Iterator<Integer> indexes =
          IntStream.range(1, pages.size())
              .filter(index -> pages.get(index).getRecordsCount() > 0)
              .iterator();
      return client
          .createDelay(pause)
          .thenCompose(
              _ ->
                  client.runInOrder(
                      indexes,
                      index ->
                          repeatPage(
                              pages.get(index - 1).getCursor(), pages.get(index).getRecords(0))));
    }

    /** Requires an old cursor to lead to the same record, so that one pause tests every cursor. */
    private CompletableFuture<Void> repeatPage(ByteString cursor, KeyRecord expected) {
      return fetchPage(PageRequest.newBuilder().setCursor(cursor).setSizeBytes(1))
          .thenCompose(
              page -> {
                if (page.getRecordsCount() == 0 && !page.getCursor().isEmpty()) {
                  return repeatPage(page.getCursor(), expected);
                }
                if (page.getRecordsCount() == 0
                    || !clearEntries(page.getRecords(0)).equals(clearEntries(expected))) {
                  throw new SimulationFailure(
                      "a cursor first led to %s and then to %s".formatted(expected, page));
                }
                return CompletableFuture.completedFuture(null);
              });
    }

    private CompletableFuture<BackupPage> fetchPage(PageRequest.Builder page) {
      return client
          .sendToShard(shard, MaintenanceRequest.newBuilder().setReadPage(page.setPinId(pinId)))
          .thenApply(response -> MaintenanceClient.requireAccepted(response).getBackupPage());
    }

    private static KeyRecord clearEntries(KeyRecord record) {
      return record.toBuilder().clearEntries().clearCursor().build();
    }
  }
}
