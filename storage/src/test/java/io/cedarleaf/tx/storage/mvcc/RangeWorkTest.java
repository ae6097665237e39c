package io.cedarleaf.tx.storage.mvcc;

import static io.cedarleaf.tx.storage.mvcc.RecordReader.MAX_SKIPPED_KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans and range checks of a partition with many keys that are absent at the snapshot. */
class RangeWorkTest {
  private static final int KEY_COUNT = 3 * MAX_SKIPPED_KEY_COUNT + 1;
  private static final long SNAPSHOT = 5;
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final Key RANGE = Steps.key("p", "");

  private final TestEnvironment environment = new TestEnvironment(new Random(1));
  private final ReplicaStore store = new LoopStore(new MemoryStore(), environment).openReplica(1);
  private final ScanRequest.Builder scan =
      ScanRequest.newBuilder().setPartition(RANGE.getPartition()).setSnapshot(SNAPSHOT);

  @ParameterizedTest
  @ValueSource(longs = {SNAPSHOT - 1, SNAPSHOT + 1})
  @DetectsMutation(
      name = "storage-scan-page-work",
      rule = "A scan page skips a bounded number of keys.")
  void scanPageSkipsBoundedNumberOfKeys(long deletionTimestamp) {
    deleteKeys(deletionTimestamp);
    Key last = createKey(KEY_COUNT);
    store.putDelta(EncodedKey.encodeKey(last), SNAPSHOT, 1, 1, 1);

    List<List<Key>> pages = new ArrayList<>();
    do {
      ReadResult page =
          environment
              .<Response>awaitResult(done -> store.scanRecords(scan.build(), TIMEOUT_MILLIS, done))
              .getReadResult();
      pages.add(page.getRecordsList().stream().map(KeyRecord::getKey).toList());
      scan.setCursor(page.getCursor());
    } while (!scan.getCursor().isEmpty());

    assertThat(pages).containsExactly(List.of(), List.of(), List.of(), List.of(last));
  }

  @ParameterizedTest
  @ValueSource(ints = {MAX_SKIPPED_KEY_COUNT - 1, MAX_SKIPPED_KEY_COUNT, KEY_COUNT - 1})
  void rangeCheckFindsWriteInAnyPart(int keyIndex) {
    deleteKeys(SNAPSHOT);
    store.putTombstone(EncodedKey.encodeKey(createKey(keyIndex)), SNAPSHOT + 1);

    Optional<KeyRecord> write =
        environment.awaitResult(
            done ->
                store.findWriteSince(
                    KeyRange.ofPrefix(EncodedKey.encodeKey(RANGE)),
                    SNAPSHOT,
                    TIMEOUT_MILLIS,
                    done));

    assertThat(write.map(KeyRecord::getKey)).contains(createKey(keyIndex));
  }

  @Test
  @DetectsMutation(
      name = "storage-expired-range-check",
      rule = "A range check that has expired does not report its range as unchanged.")
  void expiredRangeCheckDoesNotReportUnchangedRange() {
    deleteKeys(SNAPSHOT + 1);
    List<Optional<KeyRecord>> results = new ArrayList<>();

    store.findWriteSince(
        KeyRange.ofPrefix(EncodedKey.encodeKey(RANGE)), SNAPSHOT, TIMEOUT_MILLIS, results::add);
    environment.advanceMillis(TIMEOUT_MILLIS + 1);
    environment.runUntilIdle();

    assertThat(results).isEmpty();
  }

  @Test
  void expiredScanIsRefused() {
    Response response =
        environment.awaitResult(
            done -> {
              store.scanRecords(scan.build(), TIMEOUT_MILLIS, done);
              environment.advanceMillis(TIMEOUT_MILLIS + 1);
            });

    assertThat(response.getRefusal().getCode()).isEqualTo(RefusalCode.UNAVAILABLE);
  }

  private void deleteKeys(long timestamp) {
    for (int index = 0; index < KEY_COUNT; index++) {
      store.putTombstone(EncodedKey.encodeKey(createKey(index)), timestamp);
    }
    environment.runUntilIdle();
  }

  private static Key createKey(int index) {
    return Steps.key(RANGE.getPartition(), "%05d".formatted(index));
  }
}
