package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkState;
import static io.cedarleaf.tx.workload.Violations.formatKey;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.client.BlockingClient;
import io.cedarleaf.tx.client.BlockingTransaction;
import io.cedarleaf.tx.client.CedartxException;
import io.cedarleaf.tx.client.OutcomeException;
import io.cedarleaf.tx.client.UnknownOutcomeException;
import io.cedarleaf.tx.workload.Statistics.Event;
import io.cedarleaf.tx.workload.proto.GeneratorResult;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Increments of one value by read-modify-write with the client's reruns, in a closed or open loop.
 */
final class ContendedLoad implements Load {
  private final RunContext context;
  private final Statistics statistics;
  private final BlockingClient client;
  private final Key key;
  private final BitSet writtenValues = new BitSet();
  private final Semaphore updatePermits = new Semaphore(WorkloadOptions.MAX_IN_FLIGHT_COUNT);
  private long commitCount;

  /** Each completes with its client's commit count in the measured window. */
  private List<CompletableFuture<Long>> clients = List.of();

  ContendedLoad(RunContext context, Statistics statistics) {
    this.context = context;
    this.statistics = statistics;
    client = context.client().asBlocking();
    key = Steps.key("contended", context.options().runId);
  }

  @Override
  public void generateLoad(long startNanos) throws InterruptedException {
    int rate = context.options().rates.getFirst();
    if (rate > 0) {
      generateOpenLoop(startNanos, rate);
      return;
    }
    clients =
        IntStream.range(0, context.options().concurrency)
            .mapToObj(
                _ -> CompletableFuture.supplyAsync(this::runClient, Thread::startVirtualThread))
            .toList();
    TimeUnit.NANOSECONDS.sleep(statistics.getEndNanos() - System.nanoTime());
  }

  private void generateOpenLoop(long startNanos, int rate) throws InterruptedException {
    long dueNanos = startNanos;
    for (long count = 1; dueNanos - statistics.getEndNanos() < 0; count++) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      updatePermits.acquire();
      var update = new Update(dueNanos);
      var _ =
          CompletableFuture.supplyAsync(update::runUpdate, Thread::startVirtualThread)
              .whenComplete(
                  (_, error) -> {
                    if (error != null) {
                      context
                          .violations()
                          .addViolation("an update could not be checked: %s", error);
                    }
                    updatePermits.release();
                  });
      dueNanos = startNanos + (long) (count * 1e9 / rate);
    }
  }

  @Override
  public void verifyRun(GeneratorResult.Builder result) {
    updatePermits.acquireUninterruptibly(WorkloadOptions.MAX_IN_FLIGHT_COUNT);
    try {
      clients.forEach(commits -> result.addClientCommitCounts(commits.join()));
    } catch (CompletionException exception) {
      throw new IllegalStateException(exception.getMessage(), exception);
    }
    ReadRequest read = ReadRequest.newBuilder().addKeys(key).build();
    checkFinalValue(parseValue(context.requester().readRecords(read).getRecords(0)));
    result.setCheckedRecordCount(1);
  }

  private long runClient() {
    long measuredCount = 0;
    while (System.nanoTime() - statistics.getEndNanos() < 0) {
      if (new Update(System.nanoTime()).runUpdate() && statistics.isMeasured(System.nanoTime())) {
        measuredCount++;
      }
    }
    return measuredCount;
  }

  private int parseValue(KeyRecord record) {
    if (record.getKind() == RecordKind.ABSENT) {
      return 0;
    }
    Integer value = Ints.tryParse(record.getValue().toStringUtf8());
    checkState(value != null && value > 0, "%s holds bytes that no update wrote", formatKey(key));
    return value;
  }

  private synchronized void recordWrite(int value) {
    commitCount++;
    if (writtenValues.get(value)) {
      context
          .violations()
          .addViolation("two updates of %s both committed the value %d", formatKey(key), value);
    }
    writtenValues.set(value);
  }

  private synchronized void checkFinalValue(int value) {
    if (value != commitCount) {
      context
          .violations()
          .addViolation("%s has value %d; expected %d", formatKey(key), value, commitCount);
    }
  }

  /** One call of run. */
  private final class Update {
    private final long dueNanos;
    private int attemptCount;
    private int value;

    Update(long dueNanos) {
      this.dueNanos = dueNanos;
    }

    /** Returns whether the client was told that the update committed. */
    boolean runUpdate() {
      try {
        client.run(this::incrementValue);
      } catch (CedartxException failure) {
        recordFailure(failure);
        return false;
      }
      statistics.recordCommit(
          dueNanos,
          0,
          System.nanoTime() - dueNanos,
          context.shardMap().getShard(key.getPartition()));
      recordWrite(value);
      return true;
    }

    private int incrementValue(BlockingTransaction transaction) {
      statistics.recordEvent(dueNanos, Event.ATTEMPT);
      if (attemptCount++ > 0) {
        statistics.recordEvent(dueNanos, Event.NOTE_CONFLICT);
      }
      value = parseValue(transaction.read(key)) + 1;
      transaction.put(key, ByteString.copyFromUtf8(Integer.toString(value)));
      return value;
    }

    private void recordFailure(CedartxException failure) {
      statistics.recordFailedSave(dueNanos);
      statistics.recordFailureMessage("update: " + failure.getMessage());
      if (!(failure instanceof UnknownOutcomeException unknown)) {
        statistics.recordEvent(
            dueNanos, failure instanceof OutcomeException ? Event.ABORT : Event.REFUSAL);
        return;
      }
      statistics.recordEvent(dueNanos, Event.UNKNOWN);
      Request request = Request.newBuilder().setGetStatus(unknown.getTransactionId()).build();
      if (Replies.isCommitted(context.requester().requestFinalOutcome(request))) {
        recordWrite(value);
      }
    }
  }
}
