package io.cedarleaf.tx.workload;

import static io.cedarleaf.tx.workload.WorkloadOptions.MAX_IN_FLIGHT_COUNT;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.workload.proto.GeneratorResult;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** The load of all profiles but contended: one driver thread for each client. */
final class SaveLoad implements Load {
  private final RunContext context;
  private final WorkloadOptions options;
  private final List<SaveDriver> drivers;
  private final RealTimeEvidence realTime;
  private final Observations observations = new Observations();
  private final Semaphore savePermits = new Semaphore(MAX_IN_FLIGHT_COUNT);
  private final Semaphore readPermits = new Semaphore(MAX_IN_FLIGHT_COUNT);

  SaveLoad(
      RunContext context,
      Statistics statistics,
      List<Requester> requesters,
      RealTimeEvidence realTime) {
    this.realTime = realTime;
    this.context = context;
    options = context.options();
    var shared =
        new SaveDriver.SharedState(
            new IdleUsers(context.dataSet().getUserCount()),
            observations,
            realTime,
            savePermits,
            readPermits);
    drivers =
        IntStream.range(0, requesters.size())
            .mapToObj(
                index ->
                    new SaveDriver(
                        context.withRequester(requesters.get(index)), statistics, shared, index))
            .toList();
  }

  @Override
  public void generateLoad(long startNanos) throws InterruptedException {
    List<Callable<Boolean>> tasks =
        drivers.stream()
            .<Callable<Boolean>>map(
                driver ->
                    () -> {
                      driver.generateLoad(startNanos);
                      return true;
                    })
            .toList();
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("workload-driver-", 0).factory())) {
      for (Future<Boolean> task : executor.invokeAll(tasks)) {
        task.get();
      }
    } catch (ExecutionException exception) {
      throw new IllegalStateException(exception.getMessage(), exception);
    }
  }

  @Override
  public void verifyRun(GeneratorResult.Builder result) throws InterruptedException {
    long timeoutNanos = options.verificationTimeout.plus(options.maxStall).toNanos();
    for (Semaphore permits : new Semaphore[] {savePermits, readPermits}) {
      if (!permits.tryAcquire(MAX_IN_FLIGHT_COUNT, timeoutNanos, NANOSECONDS)) {
        throw new IllegalStateException(
            "%d requests had no final outcome %d s after the run"
                .formatted(
                    MAX_IN_FLIGHT_COUNT - permits.availablePermits(),
                    NANOSECONDS.toSeconds(timeoutNanos)));
      }
    }
    var verifier = new UserVerifier(context);
    observations.streamNoteReads().forEach(verifier::verifyNoteRead);
    result
        .setCounterEvidence(
            CounterVerifier.collectEvidence(
                context.saveTable(), observations, options.getCounterSetCount()))
        .addAllTimestampBounds(realTime.getBounds())
        .setCheckedReadCount(observations.getNoteReadCount())
        .setCheckedRecordCount(verifier.verifyRecords());
  }
}
