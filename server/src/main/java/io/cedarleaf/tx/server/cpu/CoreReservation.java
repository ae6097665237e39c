package io.cedarleaf.tx.server.cpu;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.storage.os.CLibrary;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reserves a core for each event loop while the {@link ReservationPolicy} permits. A commit wakes
 * about twenty threads in turn, and each could otherwise wait for the time slice of a background
 * thread. See journal/core-reservation.md.
 */
public final class CoreReservation implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(CoreReservation.class);
  private static final long SAMPLE_INTERVAL_MILLIS = 500;

  private final int loopCount;
  private final ReservationPolicy policy;
  private final BooleanSupplier isWarm;
  private final Consumer<CoreUsage> usageListener;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("core-reservation").factory());
  private @Nullable ThreadPinner pinner;
  private CoreTimes lastTimes = new CoreTimes(0, 0, 0, 0, 0);
  private volatile boolean hasOwnMachine;
  private volatile boolean active;

  /**
   * Changes all threads of the process, so only its one node may have this. usageListener is called
   * after each sample.
   */
  public CoreReservation(
      int loopCount,
      boolean hasDedicatedCores,
      BooleanSupplier isWarm,
      Consumer<CoreUsage> usageListener) {
    this.loopCount = loopCount;
    this.policy = new ReservationPolicy(hasDedicatedCores);
    this.isWarm = isWarm;
    this.usageListener = usageListener;
    if (CLibrary.IS_LINUX_64 && Runtime.getRuntime().availableProcessors() > loopCount) {
      var _ =
          timer.scheduleWithFixedDelay(
              this::updateReservation, 0, SAMPLE_INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  /** Takes note of a map in which this node has the ID nodeId. */
  public void updateMap(ClusterMap map, int nodeId) {
    hasOwnMachine = ReservationPolicy.hasOwnMachine(map, nodeId);
  }

  public boolean isActive() {
    return active;
  }

  @Override
  public void close() {
    timer.close();
  }

  private void updateReservation() {
    try {
      BitSet cores = ThreadPinner.getNodeCores();
      boolean wasActive = active;
      active = sampleCores(cores);
      if (active || wasActive) {
        pinner = pinner == null ? new ThreadPinner(loopCount) : pinner;
        pinner.placeThreads(cores, active);
      }
    } catch (IOException error) {
      logger.debug("Cannot update the reservation of cores: {}", error.toString());
    }
  }

  private boolean sampleCores(BitSet cores) throws IOException {
    CoreTimes earlierTimes = lastTimes;
    lastTimes =
        CoreTimes.parseTimes(
            Files.readAllLines(Path.of("/proc/stat")),
            cores,
            System.nanoTime(),
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime());
    CoreTimes times = lastTimes.subtractTimes(earlierTimes);
    usageListener.accept(times.computeUsage(cores.cardinality()));
    double elapsedNanos = (double) times.totalNanos() / cores.cardinality();
    double loopWaitShare = pinner == null ? 0 : pinner.pollLoopWaitNanos() / elapsedNanos;
    boolean mayShareCores =
        hasOwnMachine && ReservationPolicy.leavesCoresForOthers(loopCount, cores.cardinality());
    return policy.recordSample(times, mayShareCores, loopWaitShare)
        && isWarm.getAsBoolean()
        && cores.cardinality() > loopCount
        // With a CPU quota, the JVM counts fewer.
        && cores.cardinality() == Runtime.getRuntime().availableProcessors();
  }
}
