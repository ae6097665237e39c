package io.cedarleaf.tx.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.wire.RequestValidator;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogSplitterTest {
  @Test
  void splitsALogWhoseRepeatedKeyANodeRefuses() {
    var log =
        KeyRecord.newBuilder()
            .setKey(Steps.key("progress/1", "k".repeat(4_000)))
            .setKind(RecordKind.LOG)
            .setVersion(Versions.ofTimestamp(17_000));
    for (int timestamp = 1; timestamp <= 17_000; timestamp++) {
      log.addEntriesBuilder().setCommitTimestamp(timestamp);
    }
    assertThatThrownBy(() -> validateLoad(log.build())).hasMessageContaining("key");

    List<KeyRecord> parts = LogSplitter.splitRecord(log.build(), 512 << 10);

    parts.forEach(LogSplitterTest::validateLoad);
    assertThat(parts).allMatch(part -> part.getEntriesCount() * 4_000 <= 512 << 10);
    assertThat(parts.stream().flatMap(part -> part.getEntriesList().stream()).toList())
        .isEqualTo(log.getEntriesList());
  }

  private static void validateLoad(KeyRecord keyRecord) {
    Request.Builder request = Request.newBuilder();
    request
        .getMaintenanceBuilder()
        .getRestoreBuilder()
        .setBackupId("backup")
        .getLoadBuilder()
        .addRecords(keyRecord);
    RequestValidator.validateRequest(request.build());
  }
}
