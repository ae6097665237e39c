package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of more keys with intents than one page visits. */
class ScanBlockersTest extends Scenario {
  private static final int KEY_COUNT = 400;

  private final ScanRequest.Builder scan =
      ScanRequest.newBuilder().setPartition(KEY.getPartition());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "scan-stop-key",
      rule = "A page ends before the first key whose intents the scan has not settled.")
  @DetectsMutation(name = "scan-stop-key-cursor", rule = "Such a page has a cursor.")
  void pagesListCommittedIntentBehindManyUndecidedOnes(boolean isReverse) {
    String item = isReverse ? "a" : "z";
    holdResolutions(PARTICIPANT);
    commit(HOME, add(createKey(PARTICIPANT, item), 1));
    holdValidatedReplies(PARTICIPANT);
    startCommit(OTHER, createAdds());
    scan.setLimit(5).setReverse(isReverse);

    List<KeyRecord> records = new ArrayList<>();
    do {
      ReadResult page = submit(Request.newBuilder().setScan(scan)).awaitRead();
      records.addAll(page.getRecordsList());
      scan.setCursor(page.getCursor());
    } while (!scan.getCursor().isEmpty());

    assertThat(records).extracting(record -> record.getKey().getItem()).containsExactly(item);
  }

  @Test
  @DetectsMutation(
      name = "scan-further-blockers",
      rule = "A scan visits the remaining keys once its stalled intents are settled.")
  void pageIsCompleteOnceStalledHomeAnswers() {
    home.holdCommits();
    startCommit(id, createAdds());
    Filter calls = network.hold(TestNetwork.isTo(home.getLeader()));
    cluster.advanceMillis(1_500);
    PendingResponse pending = submit(Request.newBuilder().setScan(scan));
    cluster.advanceMillis(100);
    assertThat(pending.isDone()).isFalse();

    home.releaseCommits();
    calls.release();

    assertThat(pending.awaitRead().getCursor().isEmpty()).isTrue();
  }

  private static Step[] createAdds() {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> add(createKey(PARTICIPANT, "job/" + index), 1))
        .toArray(Step[]::new);
  }
}
