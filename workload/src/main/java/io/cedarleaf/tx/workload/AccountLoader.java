package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Fills a cluster with one note for each account, and reads a random sample back. */
public final class AccountLoader {
  /** The result of one generator's share. */
  public record Report(
      int noteCount,
      long sizeBytes,
      double seconds,
      int checkedCount,
      List<String> violations,
      boolean verified) {

    public String formatText() {
      return String.format(
              Locale.ROOT,
              "Loaded %,d notes (%,d MB) in %.1f s, %,.0f/s. Verified %b: a sample of %,d\n%s",
              noteCount,
              sizeBytes / 1_000_000,
              seconds,
              noteCount / seconds,
              verified,
              checkedCount,
              String.join("\n", violations))
          .strip();
    }
  }

  /** The item of every account's note. */
  public static final String ITEM = "account";

  private static final int CLIENT_COUNT = 3;
  private static final int SAMPLE_SIZE = 10_000;
  private static final int READ_BATCH_SIZE = 50;
  private static final int READ_CONCURRENCY = 16;

  private AccountLoader() {}

  /** Loads the users of options. Existing notes are overwritten, so a failed load can be rerun. */
  public static Report loadAccounts(
      ClientOptions clientOptions, WorkloadOptions options, Consumer<String> progress)
      throws IOException {
    checkArgument(
        options.userCount >= options.generatorCount,
        "account count is %s; expected at least the generator count, %s",
        options.userCount,
        options.generatorCount);
    try (Closer closer = Closer.create()) {
      List<CedartxClient> clients = new ArrayList<>();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        clients.add(CedartxClient.connect(clientOptions));
        closer.register(clients.getLast()::close);
      }
      return loadAccounts(clients, options, progress);
    }
  }

  static Report loadAccounts(
      List<CedartxClient> clients, WorkloadOptions options, Consumer<String> progress) {
    var dataSet = new DataSet(options);
    List<Requester> requesters =
        clients.stream().map(client -> new Requester(client, options.verificationTimeout)).toList();
    ShardMap shardMap = ShardMap.of(clients.getFirst().asBlocking().getClusterMap());
    var stopwatch = Stopwatch.createStarted();
    long sizeBytes =
        new Preloader(dataSet, requesters, shardMap)
            .writeNotes(Versions.ANY, (_, _) -> {}, progress);
    double seconds = stopwatch.elapsed().toNanos() / 1e9;
    int[] sample =
        new SplittableRandom()
            .ints(0, dataSet.getUserCount())
            .distinct()
            .limit(Math.min(SAMPLE_SIZE, dataSet.getUserCount()))
            .toArray();
    var violations = new Violations();
    Batches.runBatches(
        sample.length,
        READ_BATCH_SIZE,
        READ_CONCURRENCY,
        (start, end) -> {
          ReadRequest.Builder read = ReadRequest.newBuilder();
          for (int index = start; index < end; index++) {
            read.addKeys(dataSet.getNoteKey(sample[index]));
          }
          List<KeyRecord> notes = requesters.getFirst().readRecords(read.build()).getRecordsList();
          for (int index = start; index < end; index++) {
            checkNote(dataSet, sample[index], notes.get(index - start), violations);
          }
        });
    return new Report(
        dataSet.getUserCount(),
        sizeBytes,
        seconds,
        sample.length,
        violations.getExamples(),
        violations.getCount() == 0);
  }

  private static void checkNote(
      DataSet dataSet, int userIndex, KeyRecord note, Violations violations) {
    if (!note.getValue().equals(dataSet.generateNote(userIndex, DataSet.PRELOAD_SAVE_INDEX))) {
      violations.addViolation(
          "note %s holds %d bytes that are not the loaded ones",
          Violations.formatKey(dataSet.getNoteKey(userIndex)), note.getValue().size());
    }
  }
}
