package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static io.cedarleaf.tx.workload.Violations.formatKey;

import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.workload.proto.CounterEvidence;
import io.cedarleaf.tx.workload.proto.HotCounterEvidence;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks the counters against the combined evidence of all generators of a run. */
final class CounterVerifier {
  private static final int BATCH_SIZE = 200;
  private static final int CONCURRENCY = 16;

  private final String runId;
  private final List<CounterEvidence> evidence;
  private final Violations violations;

  CounterVerifier(String runId, List<CounterEvidence> evidence, Violations violations) {
    this.runId = runId;
    this.evidence = evidence;
    this.violations = violations;
    List<Integer> setCounts = evidence.stream().map(CounterEvidence::getHotCountersCount).toList();
    checkArgument(
        setCounts.stream().distinct().count() == 1,
        "the generators have %s hot counters; they need the same rates and viral rate",
        setCounts);
  }

  static CounterEvidence collectEvidence(
      SaveTable saveTable, Observations observations, int counterSetCount) {
    CounterEvidence.Builder result =
        CounterEvidence.newBuilder()
            .addAllHotCounters(
                Collections.nCopies(counterSetCount, HotCounterEvidence.getDefaultInstance()));
    Map<Integer, Long> totals = new HashMap<>();
    for (int saveIndex = 0; saveIndex < saveTable.getSaveCount(); saveIndex++) {
      int counterIndex = saveTable.getCounterIndex(saveIndex);
      long commitTimestamp = saveTable.getCommitTimestamp(saveIndex);
      totals.merge(counterIndex, commitTimestamp > 0 ? 1L : 0L, Long::sum);
      int counterSet = counterIndex / Profile.COUNTER_COUNT;
      if (commitTimestamp > 0 && counterIndex == Profile.getHotCounterIndex(counterSet)) {
        result.getHotCountersBuilder(counterSet).addCommitTimestamps(commitTimestamp);
      }
    }
    observations.copyHotCounterReads(result);
    return result.putAllTotals(totals).build();
  }

  /** Checks that each read counted exactly the commits up to its snapshot. Returns their count. */
  long verifyHotCounterReads() {
    return IntStream.range(0, evidence.getFirst().getHotCountersCount())
        .mapToLong(this::verifyHotCounterReads)
        .sum();
  }

  private long verifyHotCounterReads(int counterSet) {
    List<HotCounterEvidence> parts =
        evidence.stream().map(part -> part.getHotCounters(counterSet)).toList();
    long[] commitTimestamps =
        parts.stream()
            .flatMap(part -> part.getCommitTimestampsList().stream())
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    long readCount = 0;
    for (HotCounterEvidence part : parts) {
      for (int index = 0; index < part.getReadSnapshotsCount(); index++) {
        long snapshot = part.getReadSnapshots(index);
        int expected =
            BinarySearch.findFirst(0, commitTimestamps.length, i -> commitTimestamps[i] > snapshot);
        if (part.getReadValues(index) != expected) {
          violations.addViolation(
              "counter %s at snapshot %d was %d; expected %d",
              formatKey(DataSet.getCounterKey(runId, Profile.getHotCounterIndex(counterSet))),
              snapshot,
              part.getReadValues(index),
              expected);
        }
      }
      readCount += part.getReadSnapshotsCount();
    }
    return readCount;
  }

  /** Reads every counter that the run touched. Returns their count. */
  long verifyTotals(Requester requester) {
    Map<Integer, Long> totals = new TreeMap<>();
    for (CounterEvidence part : evidence) {
      part.getTotalsMap().forEach((index, total) -> totals.merge(index, total, Long::sum));
    }
    List<Map.Entry<Integer, Long>> entries = List.copyOf(totals.entrySet());
    Batches.runBatches(
        entries.size(),
        BATCH_SIZE,
        CONCURRENCY,
        (start, end) -> verifyBatch(requester, entries.subList(start, end)));
    return entries.size();
  }

  private void verifyBatch(Requester requester, List<Map.Entry<Integer, Long>> totals) {
    ReadRequest.Builder read = ReadRequest.newBuilder();
    totals.forEach(total -> read.addKeys(DataSet.getCounterKey(runId, total.getKey())));
    ReadResult result = requester.readRecords(read.build());
    for (int index = 0; index < totals.size(); index++) {
      long actual = result.getRecords(index).getCounter();
      long expected = totals.get(index).getValue();
      if (actual != expected) {
        violations.addViolation(
            "counter %s has total %d; expected %d",
            formatKey(read.getKeys(index)), actual, expected);
      }
    }
  }
}
