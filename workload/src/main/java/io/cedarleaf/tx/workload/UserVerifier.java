package io.cedarleaf.tx.workload;

import static io.cedarleaf.tx.api.TransactionIds.formatId;
import static io.cedarleaf.tx.workload.Violations.formatKey;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.workload.Observations.NoteRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Compares notes and logs with a saveTable in which every outcome is final. */
final class UserVerifier {
  private static final int BATCH_SIZE = 50;
  private static final int CONCURRENCY = 32;

  private final SaveTable saveTable;
  private final DataSet dataSet;
  private final Violations violations;
  private final Requester requester;
  private final BitSet touchedUsers = new BitSet();

  /** User u's committed saves are committedSaves[offsets[u]] to before offsets[u + 1], in order. */
  private final int[] offsets;

  private final int[] committedSaves;

  UserVerifier(RunContext context) {
    saveTable = context.saveTable();
    dataSet = context.dataSet();
    violations = context.violations();
    requester = context.requester();
    touchedUsers.set(0, dataSet.getUserCount(), context.options().preload);
    offsets = new int[dataSet.getUserCount() + 1];
    for (int saveIndex = 0; saveIndex < saveTable.getSaveCount(); saveIndex++) {
      int userIndex = saveTable.getUserIndex(saveIndex);
      touchedUsers.set(userIndex);
      offsets[userIndex] += saveTable.getCommitTimestamp(saveIndex) > 0 ? 1 : 0;
    }
    // A counting sort: each offset starts at the end of its range and moves to the beginning.
    Arrays.parallelPrefix(offsets, Integer::sum);
    committedSaves = new int[offsets[offsets.length - 1]];
    for (int saveIndex = saveTable.getSaveCount() - 1; saveIndex >= 0; saveIndex--) {
      if (saveTable.getCommitTimestamp(saveIndex) > 0) {
        committedSaves[--offsets[saveTable.getUserIndex(saveIndex)]] = saveIndex;
      }
    }
  }

  /** Checks that a read returned the newest save at or below its snapshot. */
  void verifyNoteRead(NoteRead read) {
    NoteRead expected = getExpectedRead(read.userIndex(), read.snapshot());
    if (!read.equals(expected)) {
      violations.addViolation(
          "%s at snapshot %d was save %d with version %d; expected save %d with version %d",
          formatKey(dataSet.getNoteKey(read.userIndex())),
          read.snapshot(),
          read.saveIndex(),
          read.version(),
          expected.saveIndex(),
          expected.version());
    }
  }

  /** Reads the note and log of every user that the run touched. Returns the record count. */
  long verifyRecords() {
    int[] userIndexes = touchedUsers.stream().toArray();
    Batches.runBatches(
        userIndexes.length,
        BATCH_SIZE,
        CONCURRENCY,
        (start, end) -> verifyUsers(Arrays.copyOfRange(userIndexes, start, end)));
    return 2L * userIndexes.length;
  }

  private NoteRead getExpectedRead(int userIndex, long snapshot) {
    int visibleEnd =
        BinarySearch.findFirst(
            offsets[userIndex],
            offsets[userIndex + 1],
            position -> saveTable.getCommitTimestamp(committedSaves[position]) > snapshot);
    if (visibleEnd == offsets[userIndex]) {
      return new NoteRead(
          userIndex, snapshot, DataSet.PRELOAD_SAVE_INDEX, saveTable.getPreloadVersion(userIndex));
    }
    int saveIndex = committedSaves[visibleEnd - 1];
    return new NoteRead(userIndex, snapshot, saveIndex, saveTable.getCommitTimestamp(saveIndex));
  }

  private void verifyUsers(int[] userIndexes) {
    ReadRequest.Builder read = ReadRequest.newBuilder();
    for (int userIndex : userIndexes) {
      read.addKeys(dataSet.getNoteKey(userIndex)).addKeys(dataSet.getLogKey(userIndex));
    }
    ReadResult result = requester.readRecords(read.build());
    for (int index = 0; index < userIndexes.length; index++) {
      verifyNote(userIndexes[index], result.getRecords(2 * index));
      verifyLog(userIndexes[index], result.getRecords(2 * index + 1));
    }
  }

  private void verifyNote(int userIndex, KeyRecord note) {
    NoteRead expected = getExpectedRead(userIndex, Long.MAX_VALUE);
    ByteString expectedValue =
        expected.version() == 0
            ? ByteString.EMPTY
            : dataSet.generateNote(userIndex, expected.saveIndex());
    if (note.getVersion().getTimestamp() != expected.version()
        || !note.getValue().equals(expectedValue)) {
      violations.addViolation(
          "note %s holds save %d (%d bytes, version %d); expected save %d (%d bytes, version %d)",
          formatKey(dataSet.getNoteKey(userIndex)),
          DataSet.parseSaveIndex(note.getValue()),
          note.getValue().size(),
          note.getVersion().getTimestamp(),
          expected.saveIndex(),
          expectedValue.size(),
          expected.version());
    }
  }

  private void verifyLog(int userIndex, KeyRecord log) {
    Key key = dataSet.getLogKey(userIndex);
    int expectedCount = offsets[userIndex + 1] - offsets[userIndex];
    List<LogEntry> entries = readEntries(key, log, expectedCount);
    if (entries.size() != expectedCount) {
      violations.addViolation(
          "log %s has %d entries; expected %d", formatKey(key), entries.size(), expectedCount);
      return;
    }
    for (int position = 0; position < expectedCount; position++) {
      LogEntry entry = entries.get(position);
      int saveIndex = committedSaves[offsets[userIndex] + position];
      if (entry.getCommitTimestamp() != saveTable.getCommitTimestamp(saveIndex)
          || !entry.getTransactionId().equals(saveTable.getTransactionId(saveIndex))
          || !entry.getValue().equals(dataSet.generateLogEntry(userIndex, saveIndex))) {
        violations.addViolation(
            "log %s entry %d (transaction %s at %d) is not what transaction %s wrote at %d",
            formatKey(key),
            position,
            formatId(entry.getTransactionId()),
            entry.getCommitTimestamp(),
            formatId(saveTable.getTransactionId(saveIndex)),
            saveTable.getCommitTimestamp(saveIndex));
        return;
      }
    }
  }

  /** Returns the entries oldest first. Stops paging once there are more than expectedCount. */
  private List<LogEntry> readEntries(Key key, KeyRecord newestPage, int expectedCount) {
    KeyRecord page = newestPage;
    var newestFirst = new ArrayList<>(page.getEntriesList().reversed());
    while (!page.getCursor().isEmpty() && newestFirst.size() <= expectedCount) {
      ReadRequest read = ReadRequest.newBuilder().addKeys(key).setCursor(page.getCursor()).build();
      page = requester.readRecords(read).getRecords(0);
      newestFirst.addAll(page.getEntriesList().reversed());
    }
    return newestFirst.reversed();
  }
}
