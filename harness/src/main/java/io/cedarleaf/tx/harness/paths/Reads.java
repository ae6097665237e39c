package io.cedarleaf.tx.harness.paths;

import com.google.common.base.Verify;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.BlockingClient;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Each factory method writes new records, and returns an operation that reads and checks them. */
final class Reads {
  private static final int SCAN_ITEM_COUNT = 100_000;
  private static final int SCAN_PAGE_SIZE = 1_000;
  private static final int LARGE_COUNT = 1_000_000;
  private static final int TAIL_ENTRY_COUNT = 10;
  private static final int SMALL_PAGE_SIZE = 100;
  private static final ByteString PADDING = Saves.generateText(94);

  private Reads() {}

  static Operation createNoteRead(BlockingClient client) {
    Key key = Steps.key("note/" + UUID.randomUUID(), "");
    ByteString value = Saves.generateText(1024);
    commitInBatches(client, 1, _ -> Steps.put(key, value, Versions.ABSENT));
    return _ -> checkValue(client.read(List.of(key)).getRecords(0).getValue(), value);
  }

  /** Reads a random page of one partition. */
  static Operation createScan(BlockingClient client) {
    String partition = "scan/" + UUID.randomUUID();
    commitInBatches(
        client,
        SCAN_ITEM_COUNT,
        index ->
            Steps.put(Steps.key(partition, formatIndex(index)), getValue(index), Versions.ABSENT));
    return _ -> {
      int firstIndex =
          ThreadLocalRandom.current().nextInt(SCAN_ITEM_COUNT / SCAN_PAGE_SIZE) * SCAN_PAGE_SIZE;
      var request =
          ScanRequest.newBuilder()
              .setPartition(partition)
              .setPrefix(formatIndex(firstIndex).substring(0, 3));
      List<KeyRecord> records = client.scan(request.build()).getRecordsList();
      checkValues(records.stream().map(KeyRecord::getValue).toList(), firstIndex, SCAN_PAGE_SIZE);
    };
  }

  /** Writes the partition for createPageScan, and returns its name. */
  static String writeLargePartition(BlockingClient client) {
    String partition = "page/" + UUID.randomUUID();
    commitInBatches(
        client,
        LARGE_COUNT,
        index ->
            Steps.put(Steps.key(partition, formatIndex(index)), getValue(index), Versions.ABSENT));
    return partition;
  }

  /** Reads 100 items at the lower or the upper end of a million. */
  static Operation createPageScan(
      BlockingClient client, String partition, boolean isAtEnd, boolean isReverse) {
    int firstIndex = isAtEnd ? LARGE_COUNT - SMALL_PAGE_SIZE : 0;
    var request =
        ScanRequest.newBuilder()
            .setPartition(partition)
            .setReverse(isReverse)
            .setLimit(SMALL_PAGE_SIZE);
    if (isAtEnd && !isReverse) {
      request.setStart(formatIndex(firstIndex));
    } else if (!isAtEnd && isReverse) {
      request.setEnd(formatIndex(SMALL_PAGE_SIZE));
    }
    ScanRequest scan = request.build();
    return _ -> {
      List<ByteString> values =
          client.scan(scan).getRecordsList().stream().map(KeyRecord::getValue).toList();
      checkValues(isReverse ? values.reversed() : values, firstIndex, SMALL_PAGE_SIZE);
    };
  }

  /** Reads the oldest 100 entries of a million. */
  static Operation createForwardRead(BlockingClient client) {
    Key key = writeLargeLog(client);
    var request =
        ReadRequest.newBuilder()
            .addKeys(key)
            .setAfter(EntryPositions.START)
            .setEntryLimit(SMALL_PAGE_SIZE)
            .build();
    return _ ->
        checkValues(
            client.read(request).getRecords(0).getEntriesList().stream()
                .map(LogEntry::getValue)
                .toList(),
            0,
            SMALL_PAGE_SIZE);
  }

  static Operation createLogTailRead(BlockingClient client) {
    Key key = writeLargeLog(client);
    var request = ReadRequest.newBuilder().addKeys(key).setEntryLimit(TAIL_ENTRY_COUNT).build();
    return _ -> {
      List<LogEntry> entries = client.read(request).getRecords(0).getEntriesList();
      checkValues(
          entries.stream().map(LogEntry::getValue).toList(),
          LARGE_COUNT - TAIL_ENTRY_COUNT,
          TAIL_ENTRY_COUNT);
    };
  }

  private static Key writeLargeLog(BlockingClient client) {
    Key key = Steps.key("progress/" + UUID.randomUUID(), "");
    commitInBatches(client, LARGE_COUNT, index -> Steps.append(key, getValue(index)));
    return key;
  }

  static void commitInBatches(BlockingClient client, int stepCount, IntFunction<Step> createStep) {
    for (int start = 0; start < stepCount; start += Limits.MAX_STEP_COUNT) {
      int end = Math.min(stepCount, start + Limits.MAX_STEP_COUNT);
      List<Step> steps = IntStream.range(start, end).mapToObj(createStep).toList();
      client.commit(client.generateId(steps), steps);
    }
  }

  private static void checkValues(List<ByteString> values, int firstIndex, int expectedCount) {
    Verify.verify(
        values.size() == expectedCount, "count=%s, expected %s", values.size(), expectedCount);
    for (int offset = 0; offset < expectedCount; offset++) {
      checkValue(values.get(offset), getValue(firstIndex + offset));
    }
  }

  private static void checkValue(ByteString value, ByteString expected) {
    Verify.verify(value.equals(expected), "read %s, expected %s", value, expected);
  }

  /** Returns 100 bytes. */
  private static ByteString getValue(int index) {
    return ByteString.copyFromUtf8(formatIndex(index)).concat(PADDING);
  }

  /** Returns six digits. */
  private static String formatIndex(int index) {
    return Integer.toString(1_000_000 + index).substring(1);
  }
}
