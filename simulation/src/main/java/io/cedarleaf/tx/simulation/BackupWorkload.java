package io.cedarleaf.tx.simulation;

import static io.cedarleaf.tx.simulation.RandomValues.chooseValue;

import com.google.common.collect.Maps;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.workload.history.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Takes overlapping backups during a run, and compares each with the history. */
final class BackupWorkload {
  /** The longest exceeds the time after which an idle counter is folded. */
  private static final List<Integer> PAUSES_MILLIS = List.of(0, 500, 4_000, 25_000);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final MaintenanceClient client;
  private final List<CompletableFuture<Backup>> pendingBackups = new ArrayList<>();

  BackupWorkload(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    client = new MaintenanceClient(cluster);
  }

  /** Starts backupCount backups, each at a random time within period. */
  void scheduleBackups(int backupCount, Duration period) {
    Duration pause = Duration.ofMillis(chooseValue(random, PAUSES_MILLIS));
    for (int count = 0; count < backupCount; count++) {
      pendingBackups.add(
          client
              .createDelay(Duration.ofNanos(random.nextLong(period.toNanos())))
              .thenCompose(_ -> new BackupReader(cluster, client, random, pause).readBackup()));
    }
  }

  List<Backup> waitForBackups() {
    return pendingBackups.stream().map(cluster::waitFor).toList();
  }

  /**
   * Checks the outcomes of backup, and adds its records to the history as one read of every key.
   * The history must hold the final status of every transaction.
   */
  void checkBackup(Backup backup) {
    Map<TransactionId, Call> finalCalls = new LinkedHashMap<>();
    Set<Key> absentKeys = new LinkedHashSet<>();
    Set<Integer> expiringSlots = new HashSet<>();
    cluster
        .getHistory()
        .forEachCall(call -> collectCall(call, finalCalls, absentKeys, expiringSlots));
    checkOutcomes(backup, finalCalls, expiringSlots);
    ReadResult.Builder result = ReadResult.newBuilder().setSnapshot(backup.snapshot());
    for (KeyRecord record : backup.records()) {
      if (!absentKeys.remove(record.getKey())) {
        throw new SimulationFailure("a backup has a repeated or unknown key: " + record);
      }
      result.addRecords(record);
    }
    for (Key key : absentKeys) {
      result.addRecordsBuilder().setKey(key).getVersionBuilder().setAbsentSince(backup.snapshot());
    }
    cluster
        .recordRead(
            ReadRequest.newBuilder()
                .setSnapshot(backup.snapshot())
                .setEntryLimit(Integer.MAX_VALUE)
                .addAllKeys(result.getRecordsList().stream().map(KeyRecord::getKey).toList())
                .build())
        .accept(result.build());
    if (backup.records().stream().anyMatch(record -> !record.getCursor().isEmpty())) {
      throw new SimulationFailure("a log is incomplete at snapshot=" + backup.snapshot());
    }
    cluster.countEvent("backup_checked");
  }

  private static void collectCall(
      Call call, Map<TransactionId, Call> finalCalls, Set<Key> keys, Set<Integer> expiringSlots) {
    Request request = call.request();
    Stream.concat(
            request.getCommit().getStepsList().stream(),
            Steps.listSteps(request.getStage()).stream())
        .filter(Step::hasKey)
        .forEach(
            step -> {
              keys.add(step.getKey());
              if (step.hasTtlSeconds()) {
                expiringSlots.add(Sharding.getSlot(step.getKey().getPartition()));
              }
            });
    TransactionStatus status = call.response().getOutcome().getStatus();
    if (status == TransactionStatus.COMMITTED || status == TransactionStatus.ABORTED) {
      finalCalls.putIfAbsent(
          switch (request.getBodyCase()) {
            case COMMIT -> request.getCommit().getId();
            case STAGE -> request.getStage().getId();
            case ABORT -> request.getAbort();
            case INSPECT -> request.getInspect().getId();
            default -> request.getGetStatus();
          },
          call);
    }
  }

  /**
   * Expects exactly the commits up to the snapshot, and at least the aborts before the start. The
   * history lacks the commits of expiries, which need a value with a TTL in their slot.
   */
  private static void checkOutcomes(
      Backup backup, Map<TransactionId, Call> finalCalls, Set<Integer> expiringSlots) {
    Map<TransactionId, StoredOutcome> outcomes =
        new LinkedHashMap<>(Maps.uniqueIndex(backup.outcomes(), StoredOutcome::getId));
    finalCalls.forEach(
        (id, call) -> {
          StoredOutcome stored = outcomes.remove(id);
          long timestamp = call.response().getOutcome().getCommitTimestamp();
          boolean isAllowed = timestamp <= backup.snapshot();
          boolean isRequired = timestamp == 0 ? call.endNanos() < backup.startNanos() : isAllowed;
          if (stored == null
              ? isRequired
              : !isAllowed || stored.getCommitTimestamp() != timestamp) {
            throw new SimulationFailure(
                "the backup at snapshot=%d has outcome=%s for %s"
                    .formatted(backup.snapshot(), stored, call));
          }
        });
    outcomes
        .values()
        .removeIf(
            outcome ->
                TransactionIds.isExpiryId(outcome.getId())
                    && outcome.getCommitTimestamp() <= backup.snapshot()
                    && expiringSlots.contains(Sharding.getSlot(outcome.getId())));
    if (outcomes.values().stream().anyMatch(outcome -> outcome.getCommitTimestamp() != 0)) {
      throw new SimulationFailure("a backup has commits that the history lacks: " + outcomes);
    }
  }
}
