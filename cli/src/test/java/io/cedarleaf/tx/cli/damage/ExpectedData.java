package io.cedarleaf.tx.cli.damage;

import static io.cedarleaf.tx.cli.damage.InProcessCluster.SHARD_COUNT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.BlockingClient;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.OutcomeException;
import io.cedarleaf.tx.client.OverloadedException;
import io.cedarleaf.tx.client.UnavailableException;
import io.cedarleaf.tx.client.UnknownOutcomeException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Writes notes, counters, logs and staged steps, and knows the one right answer to each read. */
final class ExpectedData {
  private record StagedPut(TransactionId id, Step step) {}

  private final BlockingClient client;
  private final RandomGenerator random;
  private final Map<Key, KeyRecord> records = new LinkedHashMap<>();
  private final Map<TransactionId, Outcome> outcomes = new LinkedHashMap<>();
  private final Map<Integer, StagedPut> stagedPutsByShard = new HashMap<>();

  ExpectedData(BlockingClient client, RandomGenerator random) {
    this.client = client;
    this.random = random;
  }

  /** Commits one transaction with up to noteCount puts and deletes on each of shards. */
  void commitWrites(List<Integer> shards, int noteCount) {
    var steps = new ArrayList<Step>();
    for (int shard : shards) {
      for (int note : random.ints(noteCount, 0, 100).distinct().toArray()) {
        Key key = createKey(shard, "note-" + note);
        steps.add(
            random.nextInt(8) == 0
                ? Steps.delete(key, Versions.ANY)
                : Steps.put(key, generateValue(), Versions.ANY));
      }
      steps.add(Steps.add(createKey(shard, "counter"), random.nextInt(1, 100)));
      steps.add(Steps.append(createKey(shard, "log"), generateValue()));
    }
    TransactionId id = generateId(shards.get(random.nextInt(shards.size())));
    Outcome outcome = commitSteps(id, steps);
    if (outcome.getStatus() == TransactionStatus.COMMITTED) {
      for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
        applyStep(id, stepIndex, steps.get(stepIndex), outcome.getCommitTimestamp());
      }
    } else {
      assertThat(outcome.getConflictsList()).isEmpty();
      commitWrites(shards, noteCount);
    }
  }

  /** Leaves an open transaction and an aborted one on shard. */
  void stageAndAbort(int shard) {
    Step put = Steps.put(createKey(shard, "staged"), generateValue(), Versions.ANY);
    TransactionId id = generateId(shard);
    var _ = client.stage(id, 0, put);
    stagedPutsByShard.put(shard, new StagedPut(id, put));
    commitSteps(generateId(shard), List.of(Steps.check(put.getKey(), Versions.ofTimestamp(2))));
  }

  /** Starts to read all of shard. The result fails on a wrong answer, and is false if refused. */
  BooleanSupplier startVerification(CedartxClient reader, int shard) {
    var checks = new ArrayList<CompletableFuture<Void>>();
    for (List<Key> keys : Lists.partition(listKeys(shard), 16)) {
      checks.add(
          reader
              .read(keys)
              .thenAccept(
                  result ->
                      assertThat(
                              result.getRecordsList().stream()
                                  .map(ExpectedData::omitAbsentVersion)
                                  .toList())
                          .isEqualTo(keys.stream().map(records::get).toList())));
    }
    for (TransactionId id : listIds(shard)) {
      checks.add(
          reader
              .getStatus(id)
              .thenAccept(outcome -> assertThat(omitDetails(outcome)).isEqualTo(outcomes.get(id))));
    }
    StagedPut staged = requireNonNull(stagedPutsByShard.get(shard));
    checks.add(
        reader
            .inspect(staged.id(), /* includeSteps= */ true)
            .thenAccept(
                outcome ->
                    assertThat(outcome.getStagedStepsList())
                        .extracting(StagedStep::getStep)
                        .containsExactly(staged.step())));
    return () -> checks.stream().filter(ExpectedData::waitForAnswer).count() == checks.size();
  }

  /** Fails unless one replica's rows are all readable, and have each value and outcome of shard. */
  void verifyReplica(View rows, int shard) {
    var storedValues = new HashSet<ByteString>();
    var storedIds = new HashSet<TransactionId>();
    for (Table table : Table.values()) {
      Cursor cursor = rows.getCursor(table);
      for (byte[] key = cursor.seek(Ints.toByteArray(shard)); key != null; key = cursor.next()) {
        storedValues.add(ByteString.copyFrom(cursor.getValue()));
        if (table == Table.FINAL_RECORDS) {
          ByteBuffer id = ByteBuffer.wrap(key).position(Integer.BYTES);
          storedIds.add(TransactionIds.createId(id.getLong(), id.getLong()));
        }
      }
    }
    assertThat(listIds(shard))
        .as("stored outcomes of shard %d", shard)
        .allMatch(storedIds::contains);
    for (Key key : listKeys(shard)) {
      KeyRecord record = requireNonNull(records.get(key));
      List<ByteString> values =
          record.getKind() == RecordKind.VALUE
              ? List.of(record.getValue())
              : Lists.transform(record.getEntriesList(), LogEntry::getValue);
      assertThat(storedValues.containsAll(values)).as("a replica has %s", key).isTrue();
    }
  }

  private Outcome commitSteps(TransactionId id, List<Step> steps) {
    Outcome outcome;
    try {
      outcome = client.commit(id, steps);
    } catch (OutcomeException aborted) {
      outcome = client.getStatus(id);
    }
    outcomes.put(id, omitDetails(outcome));
    return outcome;
  }

  private void applyStep(TransactionId id, int stepIndex, Step step, long timestamp) {
    Key key = step.getKey();
    KeyRecord.Builder record =
        records.getOrDefault(key, KeyRecord.getDefaultInstance()).toBuilder();
    switch (step.getOperation()) {
      case PUT -> record.setKind(RecordKind.VALUE).setValue(step.getValue());
      case ADD ->
          record.setKind(RecordKind.COUNTER).setCounter(record.getCounter() + step.getDelta());
      case APPEND ->
          record
              .setKind(RecordKind.LOG)
              .addEntriesBuilder()
              .setValue(step.getValue())
              .setCommitTimestamp(timestamp)
              .setTransactionId(id)
              .setStepIndex(stepIndex);
      default -> record.clear();
    }
    records.put(
        key,
        omitAbsentVersion(record.setKey(key).setVersion(Versions.ofTimestamp(timestamp)).build()));
  }

  private List<Key> listKeys(int shard) {
    return records.keySet().stream()
        .filter(key -> ShardMap.createInitial(SHARD_COUNT).getShard(key.getPartition()) == shard)
        .toList();
  }

  private List<TransactionId> listIds(int shard) {
    return outcomes.keySet().stream()
        .filter(id -> ShardMap.createInitial(SHARD_COUNT).getHomeShard(id) == shard)
        .toList();
  }

  private TransactionId generateId(int shard) {
    return client.generateId(createKey(shard, "").getPartition());
  }

  /** About half of the values go to blob files. */
  private ByteString generateValue() {
    byte[] value = new byte[random.nextInt(16, 500)];
    random.nextBytes(value);
    return ByteString.copyFrom(value);
  }

  private static Key createKey(int shard, String item) {
    return Steps.key(ShardMap.createInitial(SHARD_COUNT).findPartition("p", shard), item);
  }

  /** The version of an absent key is the snapshot of the read. */
  private static KeyRecord omitAbsentVersion(KeyRecord record) {
    return record.getKind() == RecordKind.ABSENT
        ? record.toBuilder().clearVersion().build()
        : record;
  }

  private static Outcome omitDetails(Outcome outcome) {
    return Outcome.newBuilder()
        .setStatus(outcome.getStatus())
        .setCommitTimestamp(outcome.getCommitTimestamp())
        .setReason(outcome.getReason())
        .build();
  }

  private static boolean waitForAnswer(CompletableFuture<Void> check) {
    try {
      check.join();
      return true;
    } catch (CompletionException error) {
      if (error.getCause() instanceof UnavailableException
          || error.getCause() instanceof UnknownOutcomeException
          || error.getCause() instanceof OverloadedException) {
        return false;
      }
      throw error;
    }
  }
}
