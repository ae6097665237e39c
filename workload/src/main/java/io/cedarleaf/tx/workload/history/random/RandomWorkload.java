package io.cedarleaf.tx.workload.history.random;

import com.google.common.base.Preconditions;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.Scheduler;
import io.cedarleaf.tx.workload.history.AsyncLoops;
import io.cedarleaf.tx.workload.history.FinalPhase;
import io.cedarleaf.tx.workload.history.HistoryChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Random, highly contended transactions that use every feature of the client. It has no thread or
 * clock, so on a deterministic scheduler one seed gives one sequence of requests.
 *
 * <p>Give it clients that share a recorder. After {@link #stop}, wait for the future of {@link
 * #start}, run {@link FinalPhase} and pass the history to {@link HistoryChecker}.
 */
public final class RandomWorkload {
  /**
   * The parameters of a run.
   *
   * @param runId the prefix of every partition; no earlier run on the cluster may have used it
   * @param sessionCount concurrent sequences of operations, spread over the clients. One more runs
   *     only stalled writes.
   * @param partitionCount partitions with five contended items each
   * @param maxThinkTime the longest pause between two operations of a session
   * @param maxStall the longest pause between staging and commit
   */
  public record Options(
      String runId,
      long seed,
      int sessionCount,
      int partitionCount,
      Duration maxThinkTime,
      Duration maxStall) {
    public Options {
      Preconditions.checkArgument(
          sessionCount > 0 && partitionCount > 0,
          "sessionCount=%s and partitionCount=%s must be positive",
          sessionCount,
          partitionCount);
    }

    public static Options create(String runId, long seed, int sessionCount) {
      int partitionCount = 2 + sessionCount / 4;
      return new Options(
          runId, seed, sessionCount, partitionCount, Duration.ofMillis(5), Duration.ofSeconds(2));
    }
  }

  private final Scheduler scheduler;
  private final List<Session> sessions = new ArrayList<>();
  private volatile boolean stopped;

  public RandomWorkload(List<CedartxClient> clients, Scheduler scheduler, Options options) {
    this(clients, scheduler, options, List.of());
  }

  /** Draws half of the contended keys from extraPartitions, unless that is empty. */
  RandomWorkload(
      List<CedartxClient> clients,
      Scheduler scheduler,
      Options options,
      List<String> extraPartitions) {
    this.scheduler = scheduler;
    var random = new SplittableRandom(options.seed());
    var keySpace = new KeySpace(options.runId(), options.partitionCount(), extraPartitions);
    for (int index = 0; index <= options.sessionCount(); index++) {
      CedartxClient client = clients.get(index % clients.size());
      CedartxClient otherClient = clients.get((index + 1) % clients.size());
      var generator = new StepGenerator(keySpace, random.split(), index);
      sessions.add(new Session(client, otherClient, scheduler, options, generator));
    }
  }

  /**
   * Starts the sessions. The future completes when all have ended after {@link #stop}. It fails if
   * a read breaks an invariant that client.run must keep, or the client throws unexpectedly.
   */
  public CompletableFuture<Void> start() {
    return AsyncLoops.runLoops(
        scheduler, sessions.size(), index -> stopped ? null : runOperation(index));
  }

  private CompletableFuture<?> runOperation(int sessionIndex) {
    Session session = sessions.get(sessionIndex);
    return sessionIndex == sessions.size() - 1 ? session.runStalledWrite() : session.runOperation();
  }

  /** Ends each session after its current operation. */
  public void stop() {
    stopped = true;
  }
}
