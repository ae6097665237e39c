package io.cedarleaf.tx.workload;

import static io.cedarleaf.tx.api.TransactionIds.formatId;

import com.google.common.collect.Lists;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.CedartxClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Watches the intents of a killed client, with requests that change nothing, and checks them. */
public final class SettlementObserver {
  /** docs/workloads.md defines the fields. */
  public record Report(
      double killTime,
      double deadlineTime,
      long initialStagedCount,
      long strandedStagedCount,
      long finalStagedCount,
      long readMs,
      double readP99Ms,
      long finalMs,
      @Nullable Long removedMs,
      long committed,
      long aborted,
      List<String> violations,
      boolean verified) {

    public String formatText() {
      return String.format(
              Locale.ROOT,
              """
              Killed the client at Unix time %.3f; its intents expired from %.3f
              Staged intents in the cluster: %,d before, %,d after the kill, %,d at the end
              Read every stranded key within %,d ms of the kill, at p99 %.1f ms
              After the deadline: every outcome final in %,d ms, intents removed in %s ms
              Verified %b: %,d transactions committed, %,d aborted
              %s""",
              killTime,
              deadlineTime,
              initialStagedCount,
              strandedStagedCount,
              finalStagedCount,
              readMs,
              readP99Ms,
              finalMs,
              removedMs == null ? "more than " + REMOVAL_TIMEOUT.toMillis() : removedMs,
              verified,
              committed,
              aborted,
              String.join("\n", violations))
          .strip();
    }
  }

  private static final int CONCURRENCY = 128;
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** The staged intents of other clients vary, by up to this fraction of the stranded ones. */
  private static final double COUNT_TOLERANCE = 0.02;

  private final CedartxClient client;
  private final Requester requester;
  private final Violations violations = new Violations();

  /** The nodes that have answered every status request so far. */
  private final List<NodeDescriptor> nodes;

  private final long initialStagedCount;

  /** Create it before the client starts to stage. */
  public SettlementObserver(CedartxClient client) {
    this.client = client;
    requester = new Requester(client, WorkloadOptions.DEFAULT_VERIFICATION_TIMEOUT);
    nodes = new CopyOnWriteArrayList<>(client.asBlocking().getClusterMap().getNodesList());
    nodes.removeIf(node -> node.getState() == MemberState.DECOMMISSIONED);
    initialStagedCount = countStagedIntents();
  }

  /** Call once the client has been killed. Blocks until transactions are settled and verified. */
  public Report observeSettlement(StrandedTransactions transactions) throws InterruptedException {
    Instant killTime = Instant.now();
    CompletableFuture<Long> strandedCount = CompletableFuture.supplyAsync(this::countStagedIntents);
    int count = transactions.getTransactionCount();
    var latencies = new Latencies();
    boolean[] visible = new boolean[count];
    Batches.runBatches(
        count,
        1,
        CONCURRENCY,
        (index, _) -> {
          long startNanos = System.nanoTime();
          visible[index] = readTransaction(transactions, index);
          synchronized (latencies) {
            latencies.recordLatency(System.nanoTime() - startNanos);
          }
        });
    long readMillis = getMillisSince(killTime);

    Thread.sleep(Duration.between(Instant.now(), transactions.deadline()));
    boolean[] committed = new boolean[count];
    Batches.runBatches(
        count,
        1,
        CONCURRENCY,
        (index, _) -> committed[index] = Replies.isCommitted(waitForOutcome(transactions, index)));
    long finalMillis = getMillisSince(transactions.deadline());
    Long removedMillis = waitForRemoval(transactions);

    long committedCount = verifyOutcomes(transactions, visible, committed);
    return new Report(
        killTime.toEpochMilli() / 1e3,
        transactions.deadline().toEpochMilli() / 1e3,
        initialStagedCount,
        strandedCount.join(),
        countStagedIntents(),
        readMillis,
        latencies.getPercentileMillis(99),
        finalMillis,
        removedMillis,
        committedCount,
        count - committedCount,
        violations.getExamples(),
        violations.getCount() == 0);
  }

  /** Returns whether the transaction's values are visible, which all or none must be. */
  private boolean readTransaction(StrandedTransactions transactions, int index) {
    var keys = Lists.transform(transactions.getSteps(index), Step::getKey);
    List<KeyRecord> records =
        requester.readRecords(ReadRequest.newBuilder().addAllKeys(keys).build()).getRecordsList();
    long valueCount =
        records.stream()
            .filter(record -> record.getValue().equals(StrandedTransactions.VALUE))
            .count();
    if (valueCount != 0 && valueCount != keys.size() - 1) {
      violations.addViolation(
          "a read saw %d of the %d values of transaction %s",
          valueCount, keys.size() - 1, formatId(transactions.getId(index)));
    }
    return valueCount > 0;
  }

  private Outcome waitForOutcome(StrandedTransactions transactions, int index) {
    var inspect = InspectRequest.newBuilder().setId(transactions.getId(index));
    return requester.requestFinalOutcome(Request.newBuilder().setInspect(inspect).build());
  }

  private @Nullable Long waitForRemoval(StrandedTransactions transactions)
      throws InterruptedException {
    while (countStagedIntents()
        > initialStagedCount + COUNT_TOLERANCE * transactions.intentCount()) {
      if (getMillisSince(transactions.deadline()) > REMOVAL_TIMEOUT.toMillis()) {
        return null;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return getMillisSince(transactions.deadline());
  }

  /** Returns the number of committed transactions. */
  private long verifyOutcomes(
      StrandedTransactions transactions, boolean[] wasVisible, boolean[] committed) {
    Batches.runBatches(
        committed.length,
        1,
        CONCURRENCY,
        (index, _) -> {
          boolean visible = readTransaction(transactions, index);
          if (visible != committed[index] || (wasVisible[index] && !visible)) {
            violations.addViolation(
                "transaction %s has committed=%b, but visible=%b after the kill and %b at the end",
                formatId(transactions.getId(index)), committed[index], wasVisible[index], visible);
          }
        });
    long expected = IntStream.range(0, committed.length).filter(index -> committed[index]).count();
    ReadRequest read = ReadRequest.newBuilder().addKeys(transactions.getCounterKey()).build();
    long total = requester.readRecords(read).getRecords(0).getCounter();
    if (total != expected) {
      violations.addViolation("the shared counter has total %d; expected %d", total, expected);
    }
    return expected;
  }

  private long countStagedIntents() {
    List<CompletableFuture<NodeStatus>> statuses = nodes.stream().map(this::fetchStatus).toList();
    return statuses.stream()
        .flatMap(status -> status.join().getReplicasList().stream())
        .filter(ReplicaStatus::getServing)
        .mapToLong(ReplicaStatus::getStagedIntentCount)
        .sum();
  }

  private CompletableFuture<NodeStatus> fetchStatus(NodeDescriptor node) {
    return client
        .getNodeStatus(node.getClientAddress())
        .exceptionally(
            _ -> {
              nodes.remove(node);
              return NodeStatus.getDefaultInstance();
            });
  }

  private static long getMillisSince(Instant time) {
    return Duration.between(time, Instant.now()).toMillis();
  }
}
