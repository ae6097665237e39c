package io.cedarleaf.tx.workload;

import static java.io.OutputStream.nullOutputStream;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.FakeStore.Fault;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.HistoryChecker;
import io.cedarleaf.tx.workload.history.HistoryRecorder;
import io.cedarleaf.tx.workload.proto.GeneratorResult;
import io.cedarleaf.tx.workload.proto.HotCounterEvidence;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the generator against a fake store. Open-loop runs send a fixed number of saves. */
class GeneratorTest {
  private static final int RATE = 10_000;
  private static final int MEASURED_SAVE_COUNT = 3_000;

  @ParameterizedTest
  @EnumSource(names = "CONTENDED", mode = EnumSource.Mode.EXCLUDE)
  void verifiesCorrectStore(Profile profile) throws Exception {
    WorkloadReport report = runWorkload(new FakeStore(Fault.NONE), createOptions(profile));

    assertThat(report.violations()).isEmpty();
    assertThat(report.verified()).isTrue();
    assertThat(report.failedSaves()).isZero();
    assertThat(report.checkedRecords()).isGreaterThan(MEASURED_SAVE_COUNT);
    assertThat(report.shardGapsMs()).hasSize(FakeStore.SHARD_COUNT);
    assertThat(report.formatText()).contains("profile " + profile, "Verified       true");
  }

  @Test
  void stagesDuplicatesRacesAndReadsInCedarleafProfile() throws Exception {
    var store = new FakeStore(Fault.NONE);
    WorkloadReport report = runWorkload(store, createOptions(Profile.CEDARLEAF).setThreadCount(4));

    // 4,000 saves with the warm-up: 5%, 1%, and 0.5% of the 3,000 measured ones.
    assertThat(store.getStagedCount()).isBetween(140, 260);
    assertThat(store.getResendCount()).isBetween(15, 75);
    assertThat(report.conflicts().note()).isBetween(2L, 40L);
    assertThat(report.attemptsPerCommit())
        .isEqualTo(
            (double) (MEASURED_SAVE_COUNT + report.conflicts().note()) / MEASURED_SAVE_COUNT);
    assertThat(report.readsPerSecond() * report.durationSeconds()).isEqualTo(6_000);
    assertThat(report.checkedReads()).isGreaterThan(8_000);
  }

  @ParameterizedTest
  @CsvSource({
    "DROP_SAVE, UNIFORM, false conflict|note \\(|log \\(",
    "DROP_PUT, UNIFORM, false conflict|note \\(",
    "DROP_ADD, UNIFORM, has total",
    "DROP_APPEND, UNIFORM, entries; expected",
    "DUPLICATE_ADD, UNIFORM, has total",
    "DUPLICATE_APPEND, UNIFORM, entries; expected",
    "CORRUPT_NOTE, UNIFORM, holds save",
    "CORRUPT_LOG_ENTRY, UNIFORM, is not what transaction",
    "FALSE_CONFLICT, UNIFORM, false conflict",
    "APPLY_ABORTED, UNIFORM, false conflict|note \\(|log \\(",
    "NEVER_RESOLVE, UNIFORM, had no final outcome",
    "STALE_COUNTER_READ, HOT_COUNTER, counter .* at snapshot",
    "STALE_NOTE_READ, CEDARLEAF, its log ends with|was save",
    "STALE_LOG_READ, CEDARLEAF, its log ends with",
    "STALE_SNAPSHOT, CEDARLEAF, got snapshot 1 after",
    "IGNORE_CONDITIONS, CEDARLEAF, both committed an edit",
    "FORGET_OUTCOMES, CEDARLEAF, got two outcomes",
  })
  void detectsFault(Fault fault, Profile profile, String expectedPattern) throws Exception {
    WorkloadOptions options = createOptions(profile).setPreload(false);
    if (fault == Fault.NEVER_RESOLVE) {
      options.verificationTimeout = Duration.ofMillis(100);
    }
    WorkloadReport report = runWorkload(new FakeStore(fault), options);

    assertThat(report.verified()).isFalse();
    assertThat(String.join("\n", report.violations())).containsPattern(expectedPattern);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSE_REPLY", "LOSE_REQUEST", "REFUSE_REQUEST"})
  void countsFailedSavesAsInfiniteAndStillVerifies(Fault fault) throws Exception {
    WorkloadReport report =
        runWorkload(new FakeStore(fault), createOptions(Profile.CEDARLEAF).setPreload(true));

    assertThat(report.violations()).isEmpty();
    assertThat(fault == Fault.REFUSE_REQUEST ? report.refusals() : report.unknowns())
        .isEqualTo(report.failedSaves())
        .isBetween(200L, 400L);
    assertThat(report.commitP50Ms()).isFinite();
    assertThat(report.commitP99Ms()).isInfinite();
    assertThat(report.firstFailure()).startsWith("save: ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void putsHomeOnChosenShard(boolean homeOnCounter) throws Exception {
    WorkloadOptions options = createOptions(Profile.HOT_COUNTER).setHomeOnCounter(homeOnCounter);
    var store = new FakeStore(Fault.NONE);

    assertThat(runWorkload(store, options).verified()).isTrue();
    assertThat(store.countHomeShards()).isEqualTo(homeOnCounter ? 1 : FakeStore.SHARD_COUNT);
  }

  @Test
  void holdsHotCounterAtViralRateAndVerifiesFurtherCounterSets() throws Exception {
    WorkloadOptions options = createOptions(Profile.HOT_COUNTER).setViralRate(RATE * 2 / 5);
    try (CedartxClient client = new FakeStore(Fault.NONE).createClient()) {
      GeneratorResult result =
          Generator.runGenerator(List.of(client), options, nullOutputStream(), _ -> {});
      List<HotCounterEvidence> counters = result.getCounterEvidence().getHotCountersList();

      // 4,000 saves with the warm-up, in shares of 40%, 40% and 20%.
      assertThat(counters).hasSize(3).allMatch(counter -> counter.getReadValuesCount() > 0);
      assertThat(counters.getFirst().getCommitTimestampsCount()).isBetween(1_450, 1_750);
      assertThat(counters.getLast().getCommitTimestampsCount()).isBetween(680, 920);
      assertThat(
              Generator.completeRun(
                      client, List.of(result), options.verificationTimeout, Duration.ZERO)
                  .violations())
          .isEmpty();
    }
  }

  @Test
  void sendsEachRateInTurn() throws Exception {
    WorkloadOptions options = createOptions(Profile.ZIPF).setRates(List.of(1_000, 3_000));
    try (CedartxClient client = new FakeStore(Fault.NONE).createClient()) {
      GeneratorResult result =
          Generator.runGenerator(List.of(client), options, nullOutputStream(), _ -> {});

      assertThat(result.getMeasurements().getEventCountsMap()).containsEntry("ATTEMPT", 1_200L);
    }
  }

  @Test
  void endsLoadAndVerifiesOnceStopFileExists(@TempDir Path directory) throws Exception {
    Path stopFile = Files.createFile(directory.resolve("stop"));
    WorkloadOptions options =
        createOptions(Profile.ZIPF).setRate(100).setDuration(Duration.ofHours(1));
    try (CedartxClient client = new FakeStore(Fault.NONE).createClient()) {
      GeneratorResult result =
          Generator.runGenerator(
              List.of(client), options.setStopFile(stopFile), nullOutputStream(), _ -> {});

      assertThat(result.getMeasurements().getSecondLatenciesCount()).isBetween(1, 60);
      assertThat(result.getCheckedRecordCount()).isPositive();
      assertThat(result.getViolationExamplesList()).isEmpty();
    }
    assertThatThrownBy(options::validateOptions).hasMessageContaining("stop exists");
  }

  @ParameterizedTest
  @CsvSource({"NONE, true", "DROP_PUT, false", "CORRUPT_NOTE, false"})
  void loadsAccountsAndVerifiesSample(Fault fault, boolean expected) {
    try (CedartxClient client = new FakeStore(fault).createClient()) {
      WorkloadOptions options =
          createOptions(Profile.CEDARLEAF).setNoteBytes(10).setGenerator(1, 2);
      AccountLoader.Report report = AccountLoader.loadAccounts(List.of(client), options, _ -> {});

      assertThat(report.sizeBytes()).isEqualTo(25_000);
      assertThat(report.verified()).isEqualTo(expected);
    }
  }

  @Test
  void repeatsRunWithSameSeed() throws Exception {
    var store = new FakeStore(Fault.NONE);
    assertThat(runWorkload(store, createOptions(Profile.VIRAL)).verified()).isTrue();
    assertThat(runWorkload(store, createOptions(Profile.VIRAL)).verified()).isTrue();
  }

  @Test
  void verifiesClosedLoopWithOneUserPerClient() throws Exception {
    WorkloadOptions options =
        new WorkloadOptions(Profile.VIRAL)
            .setConcurrency(2)
            .setUserCount(2)
            .setWarmUp(Duration.ZERO)
            .setDuration(Duration.ofSeconds(1));
    WorkloadReport report = runWorkload(new FakeStore(Fault.NONE), options);

    assertThat(report.violations()).isEmpty();
    assertThat(report.committed()).isPositive();
    assertThat(report.failedSaves()).isZero();
    assertThat(report.attemptsPerCommit()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"NONE, true", "DROP_SAVE, false"})
  void updatesContendedValueInOpenLoop(Fault fault, boolean expected) throws Exception {
    WorkloadOptions options =
        new WorkloadOptions(Profile.CONTENDED)
            .setRate(400)
            .setWarmUp(Duration.ZERO)
            .setDuration(Duration.ofMillis(500));
    WorkloadReport report = runWorkload(new FakeStore(fault), options);

    assertThat(report.verified()).as(report.formatText()).isEqualTo(expected);
    assertThat(report.committed()).isBetween(1L, 200L);
  }

  @ParameterizedTest
  @CsvSource({"NONE, true", "LOSE_REPLY, true", "DROP_SAVE, false", "IGNORE_CONDITIONS, false"})
  void detectsLostUpdatesOfContendedValue(Fault fault, boolean expected) throws Exception {
    WorkloadOptions options =
        new WorkloadOptions(Profile.CONTENDED)
            .setConcurrency(8)
            .setWarmUp(Duration.ZERO)
            .setDuration(Duration.ofSeconds(1));
    WorkloadReport report = runWorkload(new FakeStore(fault), options);

    assertThat(report.verified()).as(report.formatText()).isEqualTo(expected);
    assertThat(report.maxCommitsPerClient()).isPositive();
    assertThat(report.minCommitsPerClient()).isBetween(0L, report.maxCommitsPerClient());
  }

  @ParameterizedTest
  @CsvSource({"NONE, true", "DUPLICATE_ADD, false"})
  void verifiesSharedCountersWhenResultsAreMerged(Fault fault, boolean expected) throws Exception {
    try (CedartxClient client = new FakeStore(fault).createClient()) {
      var task = new FutureTask<>(() -> runSharedGenerator(client, 0));
      Thread.startVirtualThread(task);
      GeneratorResult second = runSharedGenerator(client, 1);
      List<GeneratorResult> results = List.of(task.get(), second);
      Duration timeout = WorkloadOptions.DEFAULT_VERIFICATION_TIMEOUT;
      WorkloadReport partial = new Reports(List.of(second)).createReport();
      WorkloadReport merged = Generator.completeRun(client, results, timeout, Duration.ZERO);

      assertThat(partial.violations()).isEmpty();
      assertThat(partial.countersChecked()).isFalse();
      assertThat(merged.countersChecked()).isTrue();
      assertThat(merged.verified()).isEqualTo(expected);
      assertThat(merged.readsPerSecond()).isEqualTo(2 * partial.readsPerSecond());
      assertThatThrownBy(
              () -> Generator.completeRun(client, List.of(second, second), timeout, Duration.ZERO))
          .hasMessageContaining("generators [1, 1]; expected each of 0 to 1 once");
    }
  }

  @Test
  void recordsHistoryThatCheckerAccepts() throws Exception {
    try (HistoryRecorder recorder = HistoryRecorder.createInMemory(System::nanoTime);
        CedartxClient client =
            new FakeStore(Fault.NONE).createClient(Workload.createRecordingInterceptor(recorder))) {
      var _ =
          Generator.runGenerator(
              List.of(client), createOptions(Profile.HOT_COUNTER), nullOutputStream(), _ -> {});
      CheckResult result = HistoryChecker.checkHistory(recorder);

      assertThat(result.violations()).isEmpty();
      assertThat(result.committedCount()).isEqualTo(4_000);
    }
  }

  private static GeneratorResult runSharedGenerator(CedartxClient client, int generatorIndex)
      throws Exception {
    WorkloadOptions options =
        createOptions(Profile.CEDARLEAF)
            .setUserCount(10_001)
            .setRunId("shared")
            .setGenerator(generatorIndex, 2);
    return Generator.runGenerator(List.of(client), options, nullOutputStream(), _ -> {});
  }

  /** There are more users than saves, so none is dropped however slow the machine is. */
  private static WorkloadOptions createOptions(Profile profile) {
    WorkloadOptions options =
        new WorkloadOptions(profile)
            .setRate(RATE)
            .setUserCount(5_000)
            .setWarmUp(Duration.ofMillis(100))
            .setDuration(Duration.ofSeconds(MEASURED_SAVE_COUNT).dividedBy(RATE));
    options.maxStall = Duration.ofMillis(50);
    return options;
  }

  private static WorkloadReport runWorkload(FakeStore store, WorkloadOptions options)
      throws Exception {
    options.validateOptions();
    try (CedartxClient client = store.createClient()) {
      GeneratorResult result =
          Generator.runGenerator(
              Collections.nCopies(options.getThreadCount(), client),
              options,
              nullOutputStream(),
              _ -> {});
      return Generator.completeRun(
          client, List.of(result), options.verificationTimeout, Duration.ZERO);
    }
  }
}
