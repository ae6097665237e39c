package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.wire.FeedRequests;
import io.cedarleaf.tx.workload.history.TransactionTrace.Body;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Checks that histories are strictly serializable and that every outcome agrees with the data.
 *
 * <p>Commit timestamps and snapshots claim a serial order. The checker replays that order against a
 * model in which every key starts absent, compares every condition and read with the model, and
 * compares the order with real time. If all agree, the order proves strict serializability; a
 * dependency cycle would contradict every order, this one included.
 *
 * <p>It reads each history twice. Transactions are held in memory, and reads are not.
 */
public final class HistoryChecker {
  private record Commit(long timestamp, TransactionTrace transaction, Body body) {}

  private record Abort(TransactionTrace transaction, List<Body> bodies) {}

  private final Findings findings = new Findings();
  private final DataModel model = new DataModel();
  private final RealTimeOrder order;
  private final ReadChecker readChecker;
  private final FeedChecker feedChecker;
  private final Map<UUID, TransactionTrace> transactions = new LinkedHashMap<>();
  private final List<Commit> commits = new ArrayList<>();
  private final List<Abort> aborts = new ArrayList<>();
  private final List<TransactionId> unresolvedIds = new ArrayList<>();
  private long callCount;
  private long readCount;

  private HistoryChecker(int historyCount, Duration clockTolerance) {
    order = new RealTimeOrder(historyCount, clockTolerance.toNanos());
    var expiryChecker = new ExpiryChecker(model, findings);
    readChecker = new ReadChecker(model, order, findings, expiryChecker);
    feedChecker = new FeedChecker(model, order, findings, expiryChecker, transactions);
  }

  public static CheckResult checkHistory(History history) {
    return checkHistories(List.of(history), Duration.ZERO);
  }

  /** Checks histories as one. Their clocks must never differ by more than clockTolerance. */
  public static CheckResult checkHistories(List<History> histories, Duration clockTolerance) {
    return new HistoryChecker(histories.size(), clockTolerance).runChecks(histories);
  }

  private CheckResult runChecks(List<History> histories) {
    for (int index = 0; index < histories.size(); index++) {
      int historyIndex = index;
      histories.get(index).forEachCall(call -> addCall(historyIndex, call));
    }
    transactions.values().forEach(this::classifyTransaction);
    commits.sort(
        Comparator.comparingLong(Commit::timestamp)
            .thenComparing(commit -> commit.transaction().getId(), TransactionIds.ORDER));
    var commitChecker = new CommitChecker(model, order, findings);
    commits.forEach(
        commit -> commitChecker.applyWrites(commit.transaction, commit.body.getSteps()));
    commits.forEach(commit -> commitChecker.checkCommit(commit.transaction, commit.body));
    commits.forEach(commit -> feedChecker.addCommit(commit.transaction, commit.body));
    var abortChecker = new AbortChecker(model, order, findings);
    aborts.forEach(abort -> abortChecker.checkAbort(abort.transaction, abort.bodies));
    for (int index = 0; index < histories.size(); index++) {
      int historyIndex = index;
      histories.get(index).forEachCall(call -> checkRead(historyIndex, call));
    }
    feedChecker.checkCompleteness();
    return new CheckResult(
        callCount,
        commits.size(),
        aborts.size(),
        readCount,
        List.copyOf(unresolvedIds),
        findings.getSkippedCheckCount(),
        findings.getViolationCount(),
        findings.getViolations());
  }

  private void addCall(int historyIndex, Call call) {
    callCount++;
    Request request = call.request();
    if (!isExpectedResponse(request, call.response())) {
      findings.reportViolation(Anomaly.MALFORMED_RESPONSE, "the response has another type", call);
      return;
    }
    switch (request.getBodyCase()) {
      case COMMIT -> addTransactionCall(historyIndex, request.getCommit().getId(), call);
      case STAGE -> addTransactionCall(historyIndex, request.getStage().getId(), call);
      case GET_STATUS -> addTransactionCall(historyIndex, request.getGetStatus(), call);
      case ABORT -> addTransactionCall(historyIndex, request.getAbort(), call);
      case INSPECT -> addTransactionCall(historyIndex, request.getInspect().getId(), call);
      case READ, SCAN -> {
        readChecker.registerCursor(call);
        if (call.response().hasReadResult()) {
          long snapshot = call.response().getReadResult().getSnapshot();
          order.addAcknowledgment(historyIndex, call.endNanos(), snapshot, "a read");
        }
      }
      case CREATE_FEED -> feedChecker.addCreation(call);
      case DELETE_FEED, LIST_FEEDS, READ_FEED, ACKNOWLEDGE_FEED -> {}
      case GET_CLUSTER_MAP, MAINTENANCE, BODY_NOT_SET -> {}
    }
  }

  private void addTransactionCall(int historyIndex, TransactionId id, Call call) {
    TransactionTrace transaction =
        transactions.computeIfAbsent(
            new UUID(id.getHigh(), id.getLow()), _ -> new TransactionTrace(id, historyIndex));
    transaction.addCall(historyIndex, call, findings);
    if (call.response().getOutcome().getStatus() == TransactionStatus.COMMITTED) {
      long timestamp = call.response().getOutcome().getCommitTimestamp();
      order.addAcknowledgment(historyIndex, call.endNanos(), timestamp, transaction);
    }
  }

  private void classifyTransaction(TransactionTrace transaction) {
    List<Body> bodies = transaction.findCandidateBodies(order, findings);
    TransactionStatus status = transaction.getOutcome().getStatus();
    if (status == TransactionStatus.ABORTED) {
      aborts.add(new Abort(transaction, bodies));
    } else if (status == TransactionStatus.COMMITTED && bodies.size() == 1) {
      long timestamp = transaction.getOutcome().getCommitTimestamp();
      commits.add(new Commit(timestamp, transaction, bodies.getFirst()));
    } else if (!bodies.isEmpty()) {
      unresolvedIds.add(transaction.getId());
      feedChecker.addUnresolvedId(transaction.getId());
      long bound = order.getTimestampBound(transaction.getSendNanos());
      bodies.stream()
          .flatMap(body -> body.getSteps().stream())
          .filter(KeyState::isWrite)
          .forEach(step -> model.markUncertainAbove(step, bound));
    }
  }

  private void checkRead(int historyIndex, Call call) {
    feedChecker.checkCall(call);
    if (call.response().hasReadResult() && isExpectedResponse(call.request(), call.response())) {
      readCount++;
      readChecker.checkRead(historyIndex, call);
    }
  }

  private static boolean isExpectedResponse(Request request, Response response) {
    boolean isRead = request.hasRead() || request.hasScan();
    return switch (response.getBodyCase()) {
      case REFUSAL, BODY_NOT_SET -> true;
      case OUTCOME -> !isRead || response.getOutcome().getStatus() == TransactionStatus.UNKNOWN;
      case DIGEST -> request.hasStage();
      case READ_RESULT -> isRead;
      case FEED_LIST -> FeedRequests.isFeedRequest(request.getBodyCase()) && !request.hasReadFeed();
      case FEED_PAGE -> request.hasReadFeed();
      case CLUSTER_MAP -> request.hasGetClusterMap();
      case MAINTENANCE_STATE, BACKUP_PAGE -> request.hasMaintenance();
    };
  }
}
