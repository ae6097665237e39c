package io.cedarleaf.tx.transaction;
import io.cedarleaf.tx.api.Limits;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.testing.KnownBug;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.api.Test;
import java.util.ArrayList;
import java.util.List;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Request;
import static org.assertj.core.api.Assertions.assertThat;
import static io.cedarleaf.tx.transaction.sbe.MessageType.VALIDATE;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLE;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.add;

/** Reads whose logs exceed the limit of a result. */
class LargeLogReadTest extends Scenario {
  private static final ByteString LARGEST_VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);

  @Test
  void logsOfSeveralShardsAreShortenedAndContinue() {
    for (int count = 0; count < 3; count++) {
      commit(HOME, append(KEY, LARGEST_VALUE), append(KEY, OLD), append(KEY, NEW));
      commit(HOME, append(HOME_KEY, LARGEST_VALUE));
    }
    commit(HOME, put(OTHER_KEY, LARGEST_VALUE, ANY));

    List<KeyRecord> records = startRead(HOME_KEY, KEY, OTHER_KEY).awaitRead().getRecordsList();

    assertThat(records.getLast().getValue().size()).isEqualTo(Limits.MAX_VALUE_BYTES);
    assertThat(records.stream().mapToLong(KeyRecord::getSerializedSize).sum())
        .isLessThan(Limits.MAX_RESULT_BYTES);
    for (KeyRecord log : records.subList(0, 2)) {
      List<LogEntry> entries = new ArrayList<>(log.getEntriesList());
      if (!log.getCursor().isEmpty()) {
        var read = ReadRequest.newBuilder().addKeys(log.getKey()).setCursor(log.getCursor());
        entries.addAll(0, submit(Request.newBuilder().setRead(read)).awaitRecord().getEntriesList());
      }
      assertThat(listPositions(entries)).isEqualTo(listPositions(read(log.getKey()).getEntriesList()));
    }
  }

  private static List<String> listPositions(List<LogEntry> entries) {
    return entries.stream().map(entry -> entry.getCommitTimestamp() + "/" + entry.getStepIndex()).toList();
  }
}
