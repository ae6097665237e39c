package io.cedarleaf.tx.workload.history;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.key;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createCommit;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createCommitted;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createCounter;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createRead;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.createResult;
import static io.cedarleaf.tx.workload.history.HistoryBuilder.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.proto.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private static final Key COUNTER = key("counter", "");

  @TempDir private Path directory;

  @Test
  void checksHistoryThatSpansSeveralMappings() throws IOException {
    Path path = directory.resolve("history");
    int transactionCount = 200_000;
    try (var recorder = HistoryRecorder.createInFile(path)) {
      for (int id = 1; id <= transactionCount; id++) {
        var note = put(key("note/" + id, ""), toBytes("x".repeat(200)), ABSENT);
        recorder.recordRequest(createCommit(id, note, add(COUNTER, 1))).accept(createCommitted(id));
        recorder
            .recordRequest(createRead(COUNTER))
            .accept(createResult(id, "", createCounter(COUNTER, id, id)));
      }
    }

    CheckResult result = HistoryChecker.checkHistory(History.ofFile(path));
    assertThat(result.isValidAndComplete()).as(result.formatReport()).isTrue();
    assertThat(result.committedCount()).isEqualTo(transactionCount);
    assertThat(Files.size(path)).isBetween(17L << 20, 260L * transactionCount);
  }

  @Test
  void listsEveryRequestBeforeTheRecorderIsClosed() throws IOException {
    Path path = directory.resolve("history");
    try (var recorder = HistoryRecorder.createInFile(path)) {
      var _ = recorder.recordRequest(createCommit(1, add(COUNTER, 1)));
      assertThat(readCalls(path)).extracting(Call::endNanos).containsExactly(Call.UNANSWERED);
    }
  }

  @Test
  void readsFileThatIsTruncatedAtAnyOffset() throws IOException {
    Path path = directory.resolve("history");
    try (var recorder = HistoryRecorder.createInFile(path)) {
      recorder.recordRequest(createCommit(1, add(COUNTER, 1))).accept(createCommitted(10));
      recorder.recordRequest(createCommit(2, add(COUNTER, 1))).accept(createCommitted(20));
    }
    byte[] bytes = Files.readAllBytes(path);
    List<Long> committedCounts = new ArrayList<>();
    for (int size = 8; size <= bytes.length; size++) {
      Files.write(path, Arrays.copyOf(bytes, size));
      committedCounts.add(HistoryChecker.checkHistory(History.ofFile(path)).committedCount());
    }
    assertThat(committedCounts.stream().distinct()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void refusesOtherFilesAndFormatVersions() throws IOException {
    Path path = Files.writeString(directory.resolve("history"), "some other text");
    assertThatThrownBy(() -> readCalls(path)).hasMessageContaining("not a history file");
    Files.write(path, new byte[] {'C', 'T', 'X', 'H', 0, 0, 0, 9});
    assertThatThrownBy(() -> readCalls(path)).hasMessageContaining("format version is 9");
  }

  private static List<Call> readCalls(Path path) {
    List<Call> calls = new ArrayList<>();
    History.ofFile(path).forEachCall(calls::add);
    return calls;
  }
}
