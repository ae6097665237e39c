package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads whose logs exceed the limit of a result. */
class LargeLogReadTest extends Scenario {
  private static final ByteString LARGEST_VALUE =
      ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);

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
        entries.addAll(
            0, submit(Request.newBuilder().setRead(read)).awaitRecord().getEntriesList());
      }
      assertThat(listPositions(entries))
          .isEqualTo(listPositions(read(log.getKey()).getEntriesList()));
    }
  }

  @Test
  void readStopsLoadingEntriesOnceManyDidNotFit() {
    Key smallLog = createKey(PARTICIPANT, "small");
    commit(HOME, append(KEY, LARGEST_VALUE), append(smallLog, OLD));
    List<Key> keys = new ArrayList<>(Collections.nCopies(100, KEY));
    keys.add(smallLog);

    KeyRecord last = startRead(keys.toArray(Key[]::new)).awaitRead().getRecordsList().getLast();

    assertThat(last.getEntriesCount()).isZero();
    var read = ReadRequest.newBuilder().addKeys(smallLog).setCursor(last.getCursor());
    assertThat(submit(Request.newBuilder().setRead(read)).awaitRecord().getEntriesList())
        .extracting(LogEntry::getValue)
        .containsExactly(OLD);
  }

  @Test
  void logsOfSeveralShardsNeedNoMoreMemoryThanTheShortenedResult() {
    for (int count = 0; count < 3; count++) {
      for (Key key : List.of(HOME_KEY, KEY, OTHER_KEY)) {
        commit(HOME, append(key, LARGEST_VALUE));
      }
    }
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    NodeMemoryBudget budget = gateway.getMemoryBudget();
    // Leaves room for a shortened result, one further part and the headroom, but not for 3 parts.
    budget.forceCharge(Use.RESPONSES, budget.getLimitBytes() - (460 << 20));
    submit(gateway, createRead(0, HOME_KEY, KEY)).awaitRead();

    Response response = submit(gateway, createRead(0, HOME_KEY, KEY, OTHER_KEY)).awaitResponse();

    assertThat(response.hasReadResult()).as("%s", response.getRefusal()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "bound-deferred-parts",
      rule = "A part of a read that finds no room is read again alone.")
  void partWithoutRoomIsReadAgainAfterTheOthers() {
    commit(HOME, append(KEY, LARGEST_VALUE), append(HOME_KEY, OLD));
    NodeMemoryBudget budget = participant.getLeader().node.getMemoryBudget();
    budget.forceCharge(Use.LOADS, budget.getLimitBytes());
    startRead(HOME_KEY, KEY).awaitRefusal(RefusalCode.OVERLOADED);

    TestNetwork.Filter otherPart = network.hold(TestNetwork.isFrom(home.getLeader()));
    long refusalCount = budget.getRefusalCount();
    PendingResponse read = startRead(HOME_KEY, KEY);
    cluster.advanceMillis(100);
    assertThat(budget.getRefusalCount()).isGreaterThan(refusalCount);
    budget.release(Use.LOADS, budget.getLimitBytes());
    otherPart.release();

    assertThat(read.awaitRead().getRecordsList())
        .extracting(log -> log.getEntries(0).getValue().size())
        .containsExactly(OLD.size(), LARGEST_VALUE.size());
  }

  private static List<String> listPositions(List<LogEntry> entries) {
    return entries.stream()
        .map(entry -> entry.getCommitTimestamp() + "/" + entry.getStepIndex())
        .toList();
  }
}
