package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Lets the generators of a run agree on a start time, through records in the cluster. */
final class StartBarrier {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private StartBarrier() {}

  /** Blocks until every generator is ready, and returns a whole second shortly after that. */
  static Instant agreeOnStartTime(WorkloadOptions options, Requester requester)
      throws InterruptedException {
    List<Key> keys =
        IntStream.range(0, options.generatorCount)
            .mapToObj(index -> Steps.key("ready/" + options.runId, Integer.toString(index)))
            .toList();
    Instant readyTime = Instant.now();
    requester.commitSteps(
        List.of(
            Steps.put(
                keys.get(options.generatorIndex),
                ByteString.copyFromUtf8(readyTime.toString()),
                Versions.ABSENT)));
    ReadRequest read = ReadRequest.newBuilder().addAllKeys(keys).build();
    while (true) {
      List<KeyRecord> records = requester.readRecords(read).getRecordsList();
      List<String> missingIndexes =
          records.stream()
              .filter(record -> record.getKind() == RecordKind.ABSENT)
              .map(record -> record.getKey().getItem())
              .toList();
      if (missingIndexes.isEmpty()) {
        return records.stream()
            .map(record -> Instant.parse(record.getValue().toStringUtf8()))
            .max(Comparator.naturalOrder())
            .orElseThrow()
            .plusSeconds(2)
            .truncatedTo(ChronoUnit.SECONDS);
      }
      checkState(
          Instant.now().isBefore(readyTime.plus(TIMEOUT)),
          "generators %s were not ready within %s s",
          missingIndexes,
          TIMEOUT.toSeconds());
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
