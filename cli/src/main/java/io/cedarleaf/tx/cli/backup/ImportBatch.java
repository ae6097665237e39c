package io.cedarleaf.tx.cli.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.TerminalText;
import io.cedarleaf.tx.server.json.JsonRecords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Lines of one shard, committed as one transaction on the condition that their keys are absent.
 * After a conflict, each key's content decides what remains to be written. So a rerun needs no
 * memory of the first run, and the file may have been edited in between.
 */
final class ImportBatch {
  private static final int MAX_STEP_COUNT = 1_000;

  /** A longer log takes several transactions. */
  private static final int MAX_APPEND_COUNT = 5_000;

  private static final int MAX_APPEND_BYTES = 4 << 20;

  /** A time to live has whole seconds, and starts at the commit, which an outage can delay. */
  private static final Range<Duration> EXPIRY_DELAYS =
      Range.closed(Duration.ofSeconds(-1), Duration.ofMinutes(1));

  /** After a slower commit, its values with a time to live are written again with a shorter one. */
  private static final Duration MAX_COMMIT_DURATION = Duration.ofSeconds(3);

  /** Ends those rewrites on a cluster whose commits are all slow. */
  private static final int MAX_REWRITE_COUNT = 2;

  /** What to do with a key that holds other content. */
  enum Action {
    FAIL,
    SKIP,
    OVERWRITE
  }

  /** The lines of all batches, by result. */
  static final class Counts {
    final LongAdder written = new LongAdder();
    final LongAdder unchanged = new LongAdder();
    final LongAdder skipped = new LongAdder();
    final LongAdder expired = new LongAdder();
  }

  /**
   * The rest of one line. With a firstEntryIndex of 0, it replaces what the key holds.
   *
   * @param isRewrite whether the line is stored at expectedVersion, but with a late expiry
   */
  private record Write(
      JsonRecords.Line line, Version expectedVersion, int firstEntryIndex, boolean isRewrite) {
    Write(JsonRecords.Line line, Version expectedVersion, int firstEntryIndex) {
      this(line, expectedVersion, firstEntryIndex, /* isRewrite= */ false);
    }

    Key getKey() {
      return line.content().getKey();
    }

    /** Returns the index after the last log entry that the next transaction appends. */
    int findEndIndex() {
      List<LogEntry> entries = line.content().getEntriesList();
      int index = firstEntryIndex;
      for (long sizeBytes = 0;
          index < entries.size()
              && index - firstEntryIndex < MAX_APPEND_COUNT
              && sizeBytes < MAX_APPEND_BYTES;
          index++) {
        sizeBytes += Steps.getSizeBytes(getKey()) + entries.get(index).getValue().size();
      }
      return index;
    }

    /** A value keeps its time of expiry, rounded up to a whole second from now. */
    private Step createPut(KeyRecord content, ImportClock clock) throws InterruptedException {
      if (content.getExpiresAt() == 0) {
        return Steps.put(getKey(), content.getValue(), expectedVersion);
      }
      long remainingSeconds =
          CommitTimes.computeRemainingSeconds(content.getExpiresAt(), clock.estimateDate(getKey()));
      long ttlSeconds = Math.clamp(remainingSeconds, 1, Limits.MAX_TTL_SECONDS);
      return Steps.put(
          getKey(), content.getValue(), expectedVersion, Duration.ofSeconds(ttlSeconds));
    }

    void addSteps(CommitRequest.Builder commit, ImportClock clock) throws InterruptedException {
      KeyRecord content = line.content();
      if (firstEntryIndex == 0 && !expectedVersion.hasAbsent()) {
        commit.addSteps(Steps.delete(getKey(), expectedVersion));
      } else if (content.getKind() != RecordKind.VALUE) {
        commit.addSteps(Steps.check(getKey(), expectedVersion));
      }
      switch (content.getKind()) {
        case VALUE -> commit.addSteps(createPut(content, clock));
        case COUNTER -> commit.addSteps(Steps.add(getKey(), content.getCounter()));
        default ->
            content
                .getEntriesList()
                .subList(firstEntryIndex, findEndIndex())
                .forEach(entry -> commit.addSteps(Steps.append(getKey(), entry.getValue())));
      }
      if (content.getKind() == RecordKind.LOG && content.getEntriesCount() == 0) {
        commit
            .addSteps(Steps.append(getKey(), ByteString.EMPTY))
            .addSteps(Steps.trimToNewest(getKey(), 0));
      }
    }
  }

  private final ClusterConnection connection;
  private final ImportClock clock;
  private final Action action;
  private final Counts counts;
  private final int maxSizeBytes;
  private final Set<List<String>> keys = new HashSet<>();
  private List<Write> writes = new ArrayList<>();
  private long sizeBytes;
  private long stepCount;

  ImportBatch(
      ClusterConnection connection,
      ImportClock clock,
      Action action,
      Counts counts,
      int maxSizeBytes) {
    this.connection = connection;
    this.clock = clock;
    this.action = action;
    this.counts = counts;
    this.maxSizeBytes = maxSizeBytes;
  }

  /** Returns false if the batch is full or has the key, whose second line must see the first. */
  boolean tryAddLine(JsonRecords.Line line) {
    KeyRecord content = line.content();
    long newSizeBytes = sizeBytes + content.getSerializedSize();
    long newStepCount = stepCount + 1 + content.getEntriesCount();
    if ((!writes.isEmpty() && (newSizeBytes > maxSizeBytes || newStepCount > MAX_STEP_COUNT))
        || !keys.add(List.of(content.getKey().getPartition(), content.getKey().getItem()))) {
      return false;
    }
    writes.add(new Write(line, Versions.ABSENT, 0));
    sizeBytes = newSizeBytes;
    stepCount = newStepCount;
    return true;
  }

  void commitLines(Progress progress) throws InterruptedException {
    removeExpiredWrites();
    long progressNanos = System.nanoTime();
    int slowCommitCount = 0;
    while (!writes.isEmpty()) {
      long startNanos = System.nanoTime();
      Outcome outcome = commitWrites();
      if (outcome.getStatus() == TransactionStatus.COMMITTED) {
        boolean isSlow = System.nanoTime() - startNanos > MAX_COMMIT_DURATION.toNanos();
        slowCommitCount += isSlow ? 1 : 0;
        advanceWrites(
            Versions.ofTimestamp(outcome.getCommitTimestamp()),
            isSlow && slowCommitCount <= MAX_REWRITE_COUNT);
        progressNanos = System.nanoTime();
        continue;
      }
      if (outcome.getReason() == AbortReason.ABORT_REASON_CONFLICT) {
        writes = compareWrites(writes);
      }
      if (!writes.isEmpty()
          && (outcome.getStatus() == TransactionStatus.UNKNOWN
              || connection.hasTimedOut(progressNanos))) {
        throw new CommandException(
            "%s: the commit ended as %s: %s"
                .formatted(
                    describeWrites(writes),
                    outcome.getStatus(),
                    outcome.getMessage().isEmpty()
                        ? outcome.getReason()
                        : TerminalText.escapeText(outcome.getMessage())));
      }
    }
    progress.addRecords(keys.size(), sizeBytes);
  }

  /** Such a value would replace what its key holds, and vanish a second later. */
  private void removeExpiredWrites() throws InterruptedException {
    var remaining = new ArrayList<Write>();
    for (Write write : writes) {
      long expiresAt = write.line.content().getExpiresAt();
      if (expiresAt != 0 && expiresAt <= clock.estimateDate(write.getKey())) {
        counts.expired.increment();
      } else {
        remaining.add(write);
      }
    }
    writes = remaining;
  }

  private Outcome commitWrites() throws InterruptedException {
    var commit =
        CommitRequest.newBuilder()
            .setId(connection.client.generateId(writes.getFirst().getKey().getPartition()));
    for (Write write : writes) {
      write.addSteps(commit, clock);
    }
    Response response = connection.execute(Request.newBuilder().setCommit(commit).build());
    return ClusterConnection.requireAccepted(describeWrites(writes), response).getOutcome();
  }

  private void advanceWrites(Version version, boolean rewritesExpiringValues) {
    var remaining = new ArrayList<Write>();
    for (Write write : writes) {
      int endIndex = write.findEndIndex();
      if (endIndex < write.line.content().getEntriesCount()) {
        remaining.add(new Write(write.line, version, endIndex));
      } else if (rewritesExpiringValues && write.line.content().getExpiresAt() != 0) {
        remaining.add(new Write(write.line, version, 0, /* isRewrite= */ true));
      } else {
        counts.written.increment();
      }
    }
    writes = remaining;
  }

  /** Reads the keys, and returns what remains to be written. */
  private List<Write> compareWrites(List<Write> candidates) throws InterruptedException {
    var read =
        ReadRequest.newBuilder()
            .addAllKeys(Lists.transform(candidates, Write::getKey))
            .setEntryLimit(MAX_STEP_COUNT);
    Response response = connection.execute(Request.newBuilder().setRead(read).build());
    var remaining = new ArrayList<Write>();
    RefusalCode code = response.getRefusal().getCode();
    if ((code == RefusalCode.LIMIT_EXCEEDED || code == RefusalCode.VALUE_LOST)
        && candidates.size() > 1) {
      for (List<Write> half : Lists.partition(candidates, Math.ceilDiv(candidates.size(), 2))) {
        remaining.addAll(compareWrites(half));
      }
      return remaining;
    }
    if (code == RefusalCode.VALUE_LOST) {
      Write first = candidates.getFirst();
      Write write =
          first.isRewrite
              ? compareRewrite(first, KeyRecord.getDefaultInstance())
              : resolveLostValue(first.line);
      return write == null ? List.of() : List.of(write);
    }
    ReadResult result =
        ClusterConnection.requireAccepted(describeWrites(candidates), response).getReadResult();
    for (int index = 0; index < candidates.size(); index++) {
      Write candidate = candidates.get(index);
      Write write =
          candidate.isRewrite
              ? compareRewrite(candidate, result.getRecords(index))
              : compareLine(candidate.line, result.getRecords(index), result.getSnapshot());
      if (write != null) {
        remaining.add(write);
      }
    }
    return remaining;
  }

  /** The line has applied, so any later change of its key stays. */
  private @Nullable Write compareRewrite(Write rewrite, KeyRecord existing) {
    if (existing.getKind() == RecordKind.VALUE
        && existing.getVersion().equals(rewrite.expectedVersion)) {
      return rewrite;
    }
    counts.written.increment();
    return null;
  }

  private @Nullable Write compareLine(JsonRecords.Line line, KeyRecord existing, long snapshot)
      throws InterruptedException {
    var whole = new Write(line, Versions.ABSENT, 0);
    if (existing.getKind() == RecordKind.ABSENT) {
      return whole;
    }
    KeyRecord content = line.content();
    List<ByteString> expectedEntries =
        Lists.transform(content.getEntriesList(), LogEntry::getValue);
    List<ByteString> entries = readEntries(whole, existing, snapshot, expectedEntries.size());
    if (entries == null) {
      return resolveLostValue(line);
    }
    if (existing.getKind() == content.getKind()
        && existing.getValue().equals(content.getValue())
        && existing.getCounter() == content.getCounter()
        && matchesExpiry(existing, content.getExpiresAt())
        && entries.size() <= expectedEntries.size()
        && entries.equals(expectedEntries.subList(0, entries.size()))) {
      if (entries.size() == expectedEntries.size()) {
        counts.unchanged.increment();
        return null;
      }
      // An interrupted import leaves the first transactions of a long log.
      if (entries.size() >= whole.findEndIndex()) {
        return new Write(line, existing.getVersion(), entries.size());
      }
    }
    return resolveDifference(
        line,
        existing.getVersion(),
        "already holds other content, from the cluster or an earlier line");
  }

  /** Returns whether stored is the source of the line, or the result of its import. */
  private boolean matchesExpiry(KeyRecord stored, long lineExpiresAt) {
    if (stored.getExpiresAt() == 0 || lineExpiresAt == 0) {
      return stored.getExpiresAt() == lineExpiresAt;
    }
    // The date drifts while the timestamps approach the clocks.
    long firstDate = stored.getExpiresAt() - clock.computeLead(stored.getVersion().getTimestamp());
    long currentDate = clock.computeExpiryDate(stored);
    long nearestDate = Math.clamp(lineExpiresAt, Math.min(firstDate, currentDate), currentDate);
    return EXPIRY_DELAYS.contains(
        Duration.between(CommitTimes.toInstant(lineExpiresAt), CommitTimes.toInstant(nearestDate)));
  }

  /** A read of a lost value returns no version. */
  private @Nullable Write resolveLostValue(JsonRecords.Line line) {
    return resolveDifference(line, Versions.ANY, "holds a value that was damaged and is lost");
  }

  private @Nullable Write resolveDifference(
      JsonRecords.Line line, Version version, String problem) {
    KeyRecord content = line.content();
    return switch (action) {
      case OVERWRITE -> {
        // A version condition on a busy key would conflict in every attempt. A log of several
        // transactions keeps it, because a delayed first part must not replace the completed log.
        // mutation import-blind-overwrite: replace `Versions.ANY` with `version`
        var blindWrite = new Write(line, Versions.ANY, 0);
        yield blindWrite.findEndIndex() == content.getEntriesCount()
            ? blindWrite
            : new Write(line, version, 0);
      }
      case SKIP -> {
        counts.skipped.increment();
        yield null;
      }
      case FAIL ->
          throw new CommandException(
              "line %d: partition %s, item %s %s; pass --if-different skip or overwrite"
                  .formatted(
                      line.number(),
                      TerminalText.quoteText(content.getKey().getPartition()),
                      TerminalText.quoteText(content.getKey().getItem()),
                      problem));
    };
  }

  /**
   * Returns the values of a log, oldest first, or null if one is lost. Stops once there are more
   * than maxCount.
   */
  private @Nullable List<ByteString> readEntries(
      Write write, KeyRecord newestPage, long snapshot, int maxCount) throws InterruptedException {
    var values = new ArrayList<ByteString>();
    KeyRecord page = newestPage;
    while (true) {
      page.getEntriesList().reversed().forEach(entry -> values.add(entry.getValue()));
      if (page.getCursor().isEmpty() || values.size() > maxCount) {
        return values.reversed();
      }
      var read =
          ReadRequest.newBuilder()
              .addKeys(write.getKey())
              .setSnapshot(snapshot)
              .setCursor(page.getCursor())
              .setEntryLimit(Limits.MAX_PAGE_SIZE);
      Response response = connection.execute(Request.newBuilder().setRead(read).build());
      if (response.getRefusal().getCode() == RefusalCode.VALUE_LOST) {
        return null;
      }
      page =
          ClusterConnection.requireAccepted(describeWrites(List.of(write)), response)
              .getReadResult()
              .getRecords(0);
    }
  }

  private static String describeWrites(List<Write> writes) {
    return "the batch that starts at line " + writes.getFirst().line.number();
  }
}
