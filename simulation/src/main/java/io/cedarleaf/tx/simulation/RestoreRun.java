package io.cedarleaf.tx.simulation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.Message;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Restores a backup into a new cluster under faults, and requires it to read back the same. */
final class RestoreRun {
  static final String BACKUP_ID = "simulated-backup";
  private static final Duration FAULT_GAP = Duration.ofMillis(200);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(3);
  private static final int PAGES_PER_SHARD = 4;

  private final SimulatedCluster cluster;
  private final Backup backup;
  private final RandomGenerator random;
  private final MaintenanceClient client;

  RestoreRun(SimulatedCluster cluster, Backup backup, RandomGenerator random) {
    this.cluster = cluster;
    this.backup = backup;
    this.random = random;
    client = new MaintenanceClient(cluster);
  }

  void restoreAndCompare() {
    restoreAndCompare(() -> CompletableFuture.completedFuture(backup));
  }

  /** afterLoad runs before the finish, and returns what the cluster must then have. */
  void restoreAndCompare(Supplier<CompletableFuture<Backup>> afterLoad) {
    var faults =
        new FaultInjector(
            cluster, random, FAULT_GAP, new DataLossBudget(cluster, /* unbounded= */ false));
    cluster.waitUntilReady();
    faults.start();
    CompletableFuture<Backup> content =
        sendToAllShards(RestoreRequest.newBuilder().setBeginSnapshot(backup.snapshot()))
            .thenCompose(_ -> client.runOnAllShards(this::loadShard))
            .thenCompose(_ -> afterLoad.get());
    CompletableFuture<?> restore =
        content
            .thenCompose(_ -> client.fetchTimestamp())
            .thenApply(oracleTimestamp -> RestoreFinish.newBuilder().setHorizon(oracleTimestamp))
            .thenCompose(finish -> sendToAllShards(RestoreRequest.newBuilder().setFinish(finish)));
    cluster.runFor(FAULT_DURATION);
    faults.repairAll();
    cluster.waitFor(restore);
    cluster.waitUntilReady();
    new ReplicaChecker(cluster).compareReplicas();
    Backup expected = content.join();
    expected.records().forEach(this::compareRecord);
    // A status query also depends on the final record filter, which a page does not read.
    expected.outcomes().stream().filter(_ -> random.nextInt(8) == 0).forEach(this::compareStatus);
    compareSecondBackup(expected);
    cluster.countEvent("restore_checked");
  }

  private CompletableFuture<Void> loadShard(int shard) {
    ShardMap shardMap = cluster.getConfig().getShardMap();
    List<BackupPage.Builder> pages =
        Stream.generate(BackupPage::newBuilder).limit(PAGES_PER_SHARD).toList();
    backup.parts().stream()
        .filter(part -> shardMap.getShard(part.getKey().getPartition()) == shard)
        .forEach(part -> pages.get(random.nextInt(PAGES_PER_SHARD)).addRecords(part));
    backup.outcomes().stream()
        .filter(outcome -> shardMap.getHomeShard(outcome.getId()) == shard)
        .forEach(outcome -> pages.get(random.nextInt(PAGES_PER_SHARD)).addOutcomes(outcome));
    // An interrupted command loads a prefix of the pages, and its rerun loads all.
    Iterator<BackupPage.Builder> remaining =
        Iterables.concat(pages.subList(0, random.nextInt(PAGES_PER_SHARD)), pages).iterator();
    return client.runInOrder(
        remaining, page -> sendToShard(shard, RestoreRequest.newBuilder().setLoad(page)));
  }

  private CompletableFuture<?> sendToAllShards(RestoreRequest.Builder restore) {
    return client.runOnAllShards(shard -> sendToShard(shard, restore));
  }

  /** A random delay spreads the requests over the faults. */
  private CompletableFuture<Void> sendToShard(int shard, RestoreRequest.Builder restore) {
    var request = MaintenanceRequest.newBuilder().setRestore(restore.setBackupId(BACKUP_ID));
    return client
        .createDelay(Duration.ofNanos(random.nextLong(FAULT_GAP.toNanos())))
        .thenCompose(_ -> client.sendToShard(shard, request))
        .thenApply(MaintenanceClient::requireAccepted)
        .thenAccept(
            response -> requireEqual(BACKUP_ID, response.getMaintenanceState().getBackupId()));
  }

  private void compareRecord(KeyRecord expected) {
    var request = Request.newBuilder();
    request.getReadBuilder().addKeys(expected.getKey()).setEntryLimit(Limits.MAX_PAGE_SIZE);
    ReadResult result = executeRequest(request).getReadResult();
    if (!isDue(expected, result.getSnapshot())
        || result.getRecords(0).getKind() != RecordKind.ABSENT) {
      // Only a backup has trimmed_through, so compareSecondBackup checks that.
      requireEqual(
          List.of(expected.toBuilder().clearTrimmedThrough().build()), result.getRecordsList());
    }
  }

  private static boolean isDue(KeyRecord record, long snapshot) {
    return record.getExpiresAt() != 0 && record.getExpiresAt() <= snapshot;
  }

  private void compareStatus(StoredOutcome expected) {
    Outcome actual =
        executeRequest(Request.newBuilder().setGetStatus(expected.getId())).getOutcome();
    requireEqual(expected.getCommitTimestamp(), actual.getCommitTimestamp());
    requireEqual(expected.getAbort().getReason(), actual.getReason());
  }

  private void compareSecondBackup(Backup expected) {
    var reader = new BackupReader(cluster, client, random, Duration.ZERO);
    Backup second = cluster.waitFor(reader.readBackup());
    requireEqual(
        Set.of(),
        Sets.symmetricDifference(
            listContent(expected, second.snapshot()), listContent(second, second.snapshot())));
  }

  /**
   * Omits what expires: the details of each abort, the values due at snapshot, and their deletions.
   */
  private static Set<Message> listContent(Backup source, long snapshot) {
    Set<Message> content = new LinkedHashSet<>();
    source.records().stream().filter(record -> !isDue(record, snapshot)).forEach(content::add);
    for (StoredOutcome outcome : source.outcomes()) {
      if (TransactionIds.isExpiryId(outcome.getId())) {
        continue;
      }
      var abort = Outcome.newBuilder().setReason(outcome.getAbort().getReason());
      content.add(outcome.toBuilder().setAbort(abort).build());
    }
    return content;
  }

  private Response executeRequest(Request.Builder request) {
    return MaintenanceClient.requireAccepted(
        cluster.waitFor(client.executeRequest(request.build())));
  }

  private static void requireEqual(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new SimulationFailure(
          "after a restore, expected %s but got %s".formatted(expected, actual));
    }
  }
}
