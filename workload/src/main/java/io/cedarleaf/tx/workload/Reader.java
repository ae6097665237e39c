package io.cedarleaf.tx.workload;

import static io.cedarleaf.tx.workload.Violations.formatKey;

import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sends snapshot reads. It checks at once what a result alone can show, and keeps an observation to
 * compare with the outcomes of the saves after the run.
 */
final class Reader {
  private final RunContext context;
  private final Statistics statistics;
  private final Observations observations;
  private final RealTimeEvidence realTime;

  /** By counter set. */
  private final List<Key> hotCounterKeys;

  Reader(
      RunContext context,
      Statistics statistics,
      Observations observations,
      RealTimeEvidence realTime) {
    this.realTime = realTime;
    this.context = context;
    this.statistics = statistics;
    this.observations = observations;
    hotCounterKeys =
        IntStream.range(0, context.options().getCounterSetCount())
            .mapToObj(set -> context.dataSet().getCounterKey(Profile.getHotCounterIndex(set)))
            .toList();
  }

  CompletableFuture<?> readNote(int userIndex, long dueNanos) {
    return sendRead(
        List.of(context.dataSet().getNoteKey(userIndex)),
        dueNanos,
        result -> observeNote(userIndex, result.getSnapshot(), result.getRecords(0)));
  }

  CompletableFuture<?> readHotCounter(int counterSet, long dueNanos) {
    return sendRead(
        List.of(hotCounterKeys.get(counterSet)),
        dueNanos,
        result ->
            observations.addHotCounterRead(counterSet, result.getSnapshot(), result.getRecords(0)));
  }

  /** Reads a note, the newest entry of its user's log and the hot counter at one snapshot. */
  CompletableFuture<?> readSnapshot(int userIndex, int counterSet, long dueNanos) {
    DataSet dataSet = context.dataSet();
    return sendRead(
        List.of(
            dataSet.getNoteKey(userIndex),
            dataSet.getLogKey(userIndex),
            hotCounterKeys.get(counterSet)),
        dueNanos,
        result -> {
          observeNote(userIndex, result.getSnapshot(), result.getRecords(0));
          checkLog(userIndex, result.getSnapshot(), result.getRecords(0), result.getRecords(1));
          observations.addHotCounterRead(counterSet, result.getSnapshot(), result.getRecords(2));
        });
  }

  private CompletableFuture<?> sendRead(
      List<Key> keys, long dueNanos, Consumer<ReadResult> checkResult) {
    long priorCommitTimestamp = context.saveTable().getHighestCommitTimestamp();
    ReadRequest read = ReadRequest.newBuilder().addAllKeys(keys).setEntryLimit(1).build();
    return context
        .client()
        .execute(Request.newBuilder().setRead(read).build())
        .thenAccept(
            response -> {
              if (!response.hasReadResult()) {
                statistics.recordRead(dueNanos, Latencies.INFINITE_NANOS);
                statistics.recordEvent(dueNanos, Replies.classifyFailure(response));
                statistics.recordFailureMessage("read: " + Replies.describeResponse(response));
                return;
              }
              long nowNanos = System.nanoTime();
              statistics.recordRead(dueNanos, nowNanos - dueNanos);
              ReadResult result = response.getReadResult();
              realTime.recordTimestamp(dueNanos, nowNanos, result.getSnapshot());
              if (result.getSnapshot() < priorCommitTimestamp) {
                context
                    .violations()
                    .addViolation(
                        "a read of %s got snapshot %d after a commit at %d was confirmed",
                        formatKey(keys.getFirst()), result.getSnapshot(), priorCommitTimestamp);
              }
              checkResult.accept(result);
            });
  }

  private void observeNote(int userIndex, long snapshot, KeyRecord note) {
    int saveIndex = DataSet.parseSaveIndex(note.getValue());
    // Unlike ByteString.equals, the comparison of buffers is vectorized.
    if (note.getKind() != RecordKind.ABSENT
        && !note.getValue()
            .asReadOnlyByteBuffer()
            .equals(context.dataSet().generateNote(userIndex, saveIndex).asReadOnlyByteBuffer())) {
      context
          .violations()
          .addViolation(
              "%s at snapshot %d holds %d bytes that no save wrote",
              formatKey(context.dataSet().getNoteKey(userIndex)), snapshot, note.getValue().size());
    }
    observations.addNoteRead(
        new Observations.NoteRead(
            userIndex, snapshot, saveIndex, note.getVersion().getTimestamp()));
  }

  private void checkLog(int userIndex, long snapshot, KeyRecord note, KeyRecord log) {
    int saveIndex = DataSet.parseSaveIndex(note.getValue());
    LogEntry newest =
        log.getEntriesCount() == 0 ? LogEntry.getDefaultInstance() : log.getEntriesList().getLast();
    boolean agrees =
        saveIndex == DataSet.PRELOAD_SAVE_INDEX
            ? log.getEntriesCount() == 0
            : newest.getCommitTimestamp() == note.getVersion().getTimestamp()
                && newest
                    .getValue()
                    .equals(context.dataSet().generateLogEntry(userIndex, saveIndex));
    if (!agrees) {
      context
          .violations()
          .addViolation(
              "at snapshot %d, %s is from save %d at %d, but its log ends with save %d at %d",
              snapshot,
              formatKey(context.dataSet().getNoteKey(userIndex)),
              saveIndex,
              note.getVersion().getTimestamp(),
              DataSet.parseSaveIndex(newest.getValue()),
              newest.getCommitTimestamp());
    }
  }
}
