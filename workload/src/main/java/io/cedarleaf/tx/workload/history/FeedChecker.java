package io.cedarleaf.tx.workload.history;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each page of a change feed holds exactly the commits between its two positions, once
 * and in order, and that its snapshot equals the model. Partitions that the history never writes
 * belong to other clients, and are ignored. Each feed name must be created only once.
 */
final class FeedChecker {
  private record Commit(TransactionTrace transaction, TransactionTrace.Body body) {}

  private record Part(String feedName, int part) {}

  private final DataModel model;
  private final ModelChanges modelChanges;
  private final RealTimeOrder order;
  private final Findings findings;
  private final ExpiryChecker expiryChecker;
  private final Map<UUID, TransactionTrace> transactions;
  private final Map<String, Call> creationsByName = new HashMap<>();
  private final NavigableMap<EntryPosition, Commit> commits = new TreeMap<>(EntryPositions.ORDER);
  private final Set<TransactionId> unresolvedIds = new HashSet<>();

  /** For each part, the last page that was read from each position of its snapshot. */
  private final Map<Part, Map<String, FeedPage>> snapshotPages = new LinkedHashMap<>();

  /** For each part, the furthest position up to which its outcomes were read without a gap. */
  private final Map<Part, FeedPosition> outcomeEnds = new LinkedHashMap<>();

  private final Map<String, Map<TransactionId, Long>> abortTimestampsByFeed = new HashMap<>();

  /** The start of each read that took a new snapshot, by that snapshot. */
  private final NavigableMap<Long, Long> readStartNanos = new TreeMap<>();

  FeedChecker(
      DataModel model,
      RealTimeOrder order,
      Findings findings,
      ExpiryChecker expiryChecker,
      Map<UUID, TransactionTrace> transactions) {
    this.expiryChecker = expiryChecker;
    this.model = model;
    this.modelChanges = new ModelChanges(model);
    this.order = order;
    this.findings = findings;
    this.transactions = transactions;
  }

  void addCreation(Call call) {
    if (call.response().hasFeedList()) {
      creationsByName.putIfAbsent(call.request().getCreateFeed().getName(), call);
    }
  }

  void addUnresolvedId(TransactionId id) {
    unresolvedIds.add(id);
  }

  /** Must follow every call of addCreation. */
  void addCommit(TransactionTrace transaction, TransactionTrace.Body body) {
    long timestamp = transaction.getOutcome().getCommitTimestamp();
    for (Call creation : creationsByName.values()) {
      if (order.isBefore(creation.endNanos(), body.getSendNanos())
          && timestamp <= getStartTimestamp(creation)) {
        findings.reportViolation(
            Anomaly.WRONG_FEED_PAGE, "a feed starts above a later commit", creation, transaction);
      }
    }
    if (!creationsByName.isEmpty()) {
      commits.put(
          EntryPositions.of(timestamp, transaction.getId(), 0), new Commit(transaction, body));
    }
  }

  /** Must follow every call of addCommit. */
  void checkCall(Call call) {
    ReadRequest read = call.request().getRead();
    if (!creationsByName.isEmpty()
        && call.request().hasRead()
        && call.response().hasReadResult()
        && read.getSnapshot() == 0
        && read.getCursor().isEmpty()
        && !read.getAllowStale()) {
      readStartNanos.put(call.response().getReadResult().getSnapshot(), call.startNanos());
    }
    Call creation = creationsByName.get(call.request().getReadFeed().getName());
    if (creation != null && call.response().hasFeedPage()) {
      checkPage(call, getStartTimestamp(creation));
    }
  }

  /** Checks what no single page shows. Must follow every call of checkCall. */
  void checkCompleteness() {
    snapshotPages.values().forEach(this::checkSnapshot);
    outcomeEnds.forEach(this::checkAbortsPresent);
  }

  private static boolean hasRequestedStart(ReadFeedRequest request, FeedPage page) {
    if (request.getPosition().isEmpty()) {
      return true;
    }
    var position = FeedPosition.decodePosition(request.getPosition());
    return request.getAfterTimestamp() > position.getResolvedTimestamp()
        ? FeedPosition.decodePosition(page.getStartPosition())
            .equals(position.withNext(FeedPosition.createBoundAbove(request.getAfterTimestamp())))
        : request.getPosition().equals(page.getStartPosition());
  }

  private void checkPage(Call call, long startTimestamp) {
    ReadFeedRequest request = call.request().getReadFeed();
    FeedPage page = call.response().getFeedPage();
    var start = FeedPosition.decodePosition(page.getStartPosition());
    var end = FeedPosition.decodePosition(page.getPosition());
    var part = new Part(request.getName(), start.part());
    boolean isSnapshot = start.snapshot() != null;
    if (!hasRequestedStart(request, page)
        || start.getResolvedTimestamp() < startTimestamp
        || (request.getMaxTimestamp() != 0
            && end.getResolvedTimestamp()
                > Math.max(start.getResolvedTimestamp(), request.getMaxTimestamp()))
        || EntryPositions.ORDER.compare(start.next(), end.next()) > 0
        || page.getResolvedTimestamp() != (end.snapshot() == null ? end.getResolvedTimestamp() : 0)
        || (isSnapshot
            ? end.getResolvedTimestamp() != startTimestamp
            : page.getRecordsCount() > 0)) {
      findings.reportViolation(Anomaly.WRONG_FEED_PAGE, "the positions are inconsistent", call);
      return;
    }
    if (isSnapshot && !page.getPosition().equals(page.getStartPosition())) {
      snapshotPages.computeIfAbsent(part, _ -> new HashMap<>()).put(page.getStartPosition(), page);
    }
    checkTransactions(request, page, start, end);
    FeedPosition covered =
        outcomeEnds.getOrDefault(
            part, start.withNext(FeedPosition.createBoundAbove(startTimestamp)));
    if (request.getIncludeOutcomes()
        && EntryPositions.ORDER.compare(start.next(), covered.next()) <= 0
        && EntryPositions.ORDER.compare(end.next(), covered.next()) > 0) {
      outcomeEnds.put(part, end);
    }
  }

  private void checkTransactions(
      ReadFeedRequest request, FeedPage page, FeedPosition start, FeedPosition end) {
    List<FeedTransaction> actual = new ArrayList<>();
    EntryPosition next = start.next();
    for (FeedTransaction transaction : page.getTransactionsList()) {
      EntryPosition position = FeedPosition.createBoundAt(transaction);
      boolean isOrdered =
          EntryPositions.ORDER.compare(next, position) <= 0
              && EntryPositions.ORDER.compare(position, end.next()) < 0;
      next = FeedPosition.createBoundAfter(transaction);
      if (!isOrdered
          || !FeedPosition.decodePosition(transaction.getPosition()).equals(start.withNext(next))) {
        findings.reportViolation(
            Anomaly.WRONG_FEED_PAGE, "a transaction is out of order", transaction, page);
      }
      TransactionTrace trace =
          transactions.get(new UUID(transaction.getId().getHigh(), transaction.getId().getLow()));
      if (transaction.getOutcome().hasAbort()) {
        checkAbort(request.getName(), transaction, trace);
      } else if (TransactionIds.isExpiryId(transaction.getId())) {
        expiryChecker.checkTransaction(transaction);
      } else if (unresolvedIds.contains(transaction.getId())
          || (!transaction.hasOutcome()
              && transaction.getChangesCount() > 0
              && transaction.getChangesList().stream()
                  .allMatch(change -> isUncertainTrim(change, position)))) {
        findings.countSkippedCheck();
      } else if (trace != null
          || transaction.getChangesList().stream().anyMatch(change -> isModeled(change.getKey()))) {
        actual.add(
            createComparable(
                position, transaction.getChangesList().stream(), transaction.hasOutcome()));
      }
    }
    List<FeedTransaction> expected = new ArrayList<>();
    commits
        .subMap(start.next(), end.next())
        .forEach(
            (position, commit) -> {
              FeedTransaction transaction =
                  createComparable(
                      position,
                      modelChanges
                          .streamChanges(commit.transaction, commit.body.getSteps())
                          .filter(change -> containsKey(start, change.getKey())),
                      request.getIncludeOutcomes()
                          && start.containsSlot(Sharding.getSlot(position.getTransactionId())));
              if (transaction.getChangesCount() > 0 || transaction.hasOutcome()) {
                expected.add(transaction);
              }
            });
    reportDifference("the transactions after " + page.getStartPosition(), expected, actual);
  }

  private void checkAbort(
      String feedName, FeedTransaction abort, @Nullable TransactionTrace trace) {
    if (trace == null) {
      return;
    }
    Long earlierTimestamp =
        abortTimestampsByFeed
            .computeIfAbsent(feedName, _ -> new HashMap<>())
            .put(abort.getId(), abort.getCommitTimestamp());
    Outcome outcome = trace.getOutcome();
    if (abort.getChangesCount() > 0
        || (earlierTimestamp != null && earlierTimestamp != abort.getCommitTimestamp())
        || (outcome.getStatus() != TransactionStatus.UNKNOWN
            && outcome.getReason() != abort.getOutcome().getAbort().getReason())) {
      findings.reportViolation(
          Anomaly.WRONG_FEED_PAGE, "an abort is wrong or repeated", abort, trace);
    }
  }

  /** An abort is below the snapshot of each read that started after its acknowledgment. */
  private void checkAbortsPresent(Part part, FeedPosition end) {
    Map.Entry<Long, Long> lastRead = readStartNanos.floorEntry(end.getResolvedTimestamp());
    long creationNanos = requireNonNull(creationsByName.get(part.feedName)).endNanos();
    Map<TransactionId, Long> aborts = abortTimestampsByFeed.getOrDefault(part.feedName, Map.of());
    for (TransactionTrace trace : transactions.values()) {
      if (lastRead != null
          && trace.getOutcome().getStatus() == TransactionStatus.ABORTED
          && end.containsSlot(Sharding.getSlot(trace.getId()))
          && order.isBefore(creationNanos, trace.getFirstCallNanos())
          && order.isBefore(trace.getAcknowledgmentNanos(), lastRead.getValue())
          && !aborts.containsKey(trace.getId())) {
        findings.reportViolation(
            Anomaly.WRONG_FEED_PAGE, "an abort is missing from " + part, trace);
      }
    }
  }

  private void checkSnapshot(Map<String, FeedPage> pagesByStart) {
    String first =
        Collections.min(
            pagesByStart.keySet(),
            Comparator.comparingInt(FeedChecker::rankSnapshotPosition)
                .thenComparingInt(String::length));
    var start = FeedPosition.decodePosition(first);
    long snapshot = start.getResolvedTimestamp();
    List<KeyRecord> records = new ArrayList<>();
    for (String position = first; FeedPosition.decodePosition(position).snapshot() != null; ) {
      FeedPage page = pagesByStart.remove(position);
      if (page == null) {
        return; // The consumer did not finish the snapshot.
      }
      page.getRecordsList().forEach(record -> addSnapshotRecord(records, record));
      position = page.getPosition();
    }
    Predicate<Key> isCertain =
        key -> isModeled(key) && model.getTimeline(key).isCertainAt(snapshot);
    Set<Key> presentKeys = records.stream().map(KeyRecord::getKey).collect(Collectors.toSet());
    List<KeyRecord> expected = new ArrayList<>();
    for (Key key :
        model.streamKeys().filter(isCertain).filter(key -> containsKey(start, key)).toList()) {
      KeyState state = model.getTimeline(key).getStateAt(snapshot);
      boolean isDeleted = state.mayHaveExpired(snapshot) && !presentKeys.contains(key);
      if (state.mayHaveExpired(snapshot)) {
        expiryChecker.checkRead(state, snapshot, isDeleted, "the snapshot from " + first);
      }
      KeyRecord record = modelChanges.findRecord(key, snapshot);
      if (record != null && !isDeleted) {
        expected.add(record);
      }
    }
    Comparator<KeyRecord> keyOrder =
        Comparator.comparing(record -> LostValues.formatKey(record.getKey()));
    reportDifference(
        "the snapshot at " + snapshot,
        expected.stream().sorted(keyOrder).toList(),
        records.stream()
            .filter(record -> isCertain.test(record.getKey()))
            .sorted(keyOrder)
            .toList());
  }

  private static int rankSnapshotPosition(String position) {
    return requireNonNull(FeedPosition.decodePosition(position).snapshot()).shard();
  }

  /** Joins the parts of a log. */
  private static void addSnapshotRecord(List<KeyRecord> records, KeyRecord part) {
    KeyRecord.Builder record = part.toBuilder().clearTrimmedThrough();
    if (part.getKind() == RecordKind.LOG
        && !records.isEmpty()
        && records.getLast().getKey().equals(part.getKey())) {
      KeyRecord newer = records.removeLast();
      record.setVersion(newer.getVersion()).addAllEntries(newer.getEntriesList());
    }
    records.add(record.build());
  }

  private void reportDifference(
      String subject, List<? extends Message> expected, List<? extends Message> actual) {
    for (int index = 0; index < Math.max(expected.size(), actual.size()); index++) {
      Object expectedElement = index < expected.size() ? expected.get(index) : "nothing";
      Object actualElement = index < actual.size() ? actual.get(index) : "nothing";
      if (!expectedElement.equals(actualElement)) {
        findings.reportViolation(
            Anomaly.WRONG_FEED_PAGE,
            subject + ": expected",
            expectedElement,
            "but got",
            actualElement);
        return;
      }
    }
  }

  private boolean isModeled(Key key) {
    return model.hasPartition(key.getPartition());
  }

  private static boolean containsKey(FeedPosition part, Key key) {
    return part.containsSlot(Sharding.getSlot(key.getPartition()));
  }

  private static long getStartTimestamp(Call creation) {
    return creation.response().getFeedList().getFeeds(0).getStartTimestamp();
  }

  /** Whether a trim removes anything depends on the unresolved transactions of its log. */
  private boolean isUncertainTrim(Change change, EntryPosition position) {
    return change.getOperation() == Operation.TRIM
        && !model.getTimeline(change.getKey()).isCertainAt(position.getCommitTimestamp());
  }

  private FeedTransaction createComparable(
      EntryPosition position, Stream<Change> changes, boolean hasOutcome) {
    var transaction =
        FeedTransaction.newBuilder()
            .setId(position.getTransactionId())
            .setCommitTimestamp(position.getCommitTimestamp())
            .addAllChanges(
                ModelChanges.normalizeChanges(
                    changes.filter(change -> !isUncertainTrim(change, position)).toList()));
    return (hasOutcome ? transaction.setOutcome(StoredOutcome.getDefaultInstance()) : transaction)
        .build();
  }
}
