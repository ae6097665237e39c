package peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Closed-loop load generator. Loads a newly started peer, then prints one CSV row per run. */
public final class Benchmark {
  private static final int WARMUP_SECONDS = Integer.getInteger("laterWarmupSeconds", 4);
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MILLIS_PER_CLOCK_TICK = 10;

  private enum Phase {
    WARMUP,
    MEASUREMENT,
    STOPPED
  }

  private final Peer peer;
  private final Path dataDirectory;
  private final AtomicLongArray noteVersions = new AtomicLongArray(Peer.USER_COUNT);
  private final AtomicBoolean failureReported = new AtomicBoolean();
  private Peer.Totals previousTotals = new Peer.Totals(0, 0);
  private int warmupSeconds = Integer.getInteger("firstWarmupSeconds", WARMUP_SECONDS);
  private volatile Phase phase;

  private Benchmark(Peer peer, Path dataDirectory) {
    this.peer = peer;
    this.dataDirectory = dataDirectory;
    for (int userId = 0; userId < Peer.USER_COUNT; userId++)
      noteVersions.set(userId, Peer.INITIAL_VERSION);
  }

  public static void main(String[] arguments) {
    if (arguments.length < 3) {
      System.err.println("usage: Benchmark PEER DATA_DIRECTORY PROFILE:CONCURRENCY:SECONDS...");
      System.exit(2);
    }
    Logger.getLogger("").setLevel(Level.SEVERE);
    // Every path calls System.exit, because the client libraries start non-daemon threads.
    try {
      Benchmark benchmark = new Benchmark(createPeer(arguments[0]), Path.of(arguments[1]));
      benchmark.peer.loadData();
      System.out.println(
          "peer,profile,concurrency,seconds,saves_per_s,p50_ms,p99_ms,attempts_per_commit,"
              + "server_cpu_ms_per_save,server_cores,client_cores,acknowledged,version_conflicts,unknown,"
              + "counter_delta,log_delta,verified");
      boolean allVerified = true;
      for (int index = 2; index < arguments.length; index++) {
        String[] fields = arguments[index].split(":", 3);
        allVerified &=
            benchmark.measureRun(
                arguments[0],
                Profile.valueOf(fields[0].toUpperCase(Locale.ROOT)),
                Integer.parseInt(fields[1]),
                Integer.parseInt(fields[2]));
      }
      System.exit(allVerified ? 0 : 1);
    } catch (Throwable failure) {
      failure.printStackTrace();
      System.exit(1);
    }
  }

  private static Peer createPeer(String name) throws Exception {
    return switch (name) {
      case "mongodb" -> new MongoPeer();
      case "postgresql" -> new PostgresPeer();
      case "postgresql-2pc" -> new ShardedPostgresPeer();
      case "ignite" -> new IgnitePeer();
      case "etcd" -> new EtcdPeer();
      default ->
          throw new IllegalArgumentException(
              "PEER is " + name + ", expected mongodb, postgresql, postgresql-2pc, ignite or etcd");
    };
  }

  /** Returns whether the counter and log deltas match the acknowledged commits. */
  private boolean measureRun(String peerName, Profile profile, int concurrency, int seconds)
      throws Exception {
    List<Worker> workers = new ArrayList<>();
    for (int index = 0; index < concurrency; index++)
      workers.add(new Worker(peer.openClient(), profile));
    phase = Phase.WARMUP;
    workers.forEach(Thread::start);
    Thread.sleep(warmupSeconds * 1000L);
    warmupSeconds = WARMUP_SECONDS;

    long serverCpuMillis = -readServerCpuMillis();
    long clientCpuMillis = -readCpuMillis(ProcessHandle.current());
    long startNanos = System.nanoTime();
    phase = Phase.MEASUREMENT;
    Thread.sleep(seconds * 1000L);
    serverCpuMillis += readServerCpuMillis();
    clientCpuMillis += readCpuMillis(ProcessHandle.current());
    phase = Phase.STOPPED;
    double elapsedMillis = (System.nanoTime() - startNanos) / 1e6;
    for (Worker worker : workers) {
      if (!worker.join(SAVE_TIMEOUT)) throw new TimeoutException("a save exceeded " + SAVE_TIMEOUT);
    }
    for (Worker worker : workers) worker.client.close();

    long[] latencies =
        workers.stream().flatMapToLong(worker -> worker.latencyNanos.build()).sorted().toArray();
    double commitCount = workers.stream().mapToLong(worker -> worker.measuredCommitCount).sum();
    long attemptCount = workers.stream().mapToLong(worker -> worker.attemptCount).sum();
    long acknowledgedCount = workers.stream().mapToLong(worker -> worker.acknowledgedCount).sum();
    long conflictCount = workers.stream().mapToLong(worker -> worker.conflictCount).sum();
    long unknownCount = workers.stream().mapToLong(worker -> worker.unknownCount).sum();
    Peer.Totals totals = peer.readTotals();
    long counterDelta = totals.counterSum() - previousTotals.counterSum();
    long logDelta = totals.logEntryCount() - previousTotals.logEntryCount();
    previousTotals = totals;
    boolean verified =
        counterDelta == logDelta
            && logDelta >= acknowledgedCount
            && logDelta <= acknowledgedCount + unknownCount;
    System.out.printf(
        Locale.ROOT,
        "%s,%s,%d,%d,%.0f,%.2f,%.2f,%.2f,%.3f,%.1f,%.1f,%d,%d,%d,%d,%d,%b%n",
        peerName,
        profile.name().toLowerCase(Locale.ROOT),
        concurrency,
        seconds,
        commitCount * 1000 / elapsedMillis,
        getQuantileMillis(latencies, 0.5),
        getQuantileMillis(latencies, 0.99),
        (double) attemptCount / latencies.length,
        serverCpuMillis / commitCount,
        serverCpuMillis / elapsedMillis,
        clientCpuMillis / elapsedMillis,
        acknowledgedCount,
        conflictCount,
        unknownCount,
        counterDelta,
        logDelta,
        verified);
    return verified;
  }

  private static double getQuantileMillis(long[] sortedNanos, double quantile) {
    return sortedNanos.length == 0
        ? Double.NaN
        : sortedNanos[(int) (sortedNanos.length * quantile)] / 1e6;
  }

  /** Sums the CPU time of every process in dataDirectory/*.pid and of its descendants. */
  private long readServerCpuMillis() throws IOException {
    long cpuMillis = 0;
    try (var pidFiles = Files.newDirectoryStream(dataDirectory, "*.pid")) {
      for (Path pidFile : pidFiles) {
        ProcessHandle server =
            ProcessHandle.of(Long.parseLong(Files.readString(pidFile).trim()))
                .orElseThrow(
                    () -> new IllegalStateException("the process in " + pidFile + " has exited"));
        cpuMillis +=
            Stream.concat(Stream.of(server), server.descendants())
                .mapToLong(Benchmark::readCpuMillis)
                .sum();
      }
    }
    return cpuMillis;
  }

  /** Returns utime + stime + cutime + cstime (fields 14-17 of /proc/PID/stat). */
  private static long readCpuMillis(ProcessHandle process) {
    try {
      String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
      return Stream.of(fields).skip(11).limit(4).mapToLong(Long::parseLong).sum()
          * MILLIS_PER_CLOCK_TICK;
    } catch (IOException processExited) {
      return 0; // The parent's cutime and cstime include an exited child.
    }
  }

  private final class Worker extends Thread {
    final Peer.Client client;
    final Profile profile;
    // Latencies and attempts include saves still in flight when the measurement ends; throughput
    // excludes them.
    final LongStream.Builder latencyNanos = LongStream.builder();
    long attemptCount;
    long measuredCommitCount;
    // These three counts include the warm-up.
    long acknowledgedCount;
    long conflictCount;
    long unknownCount;

    Worker(Peer.Client client, Profile profile) {
      this.client = client;
      this.profile = profile;
    }

    @Override
    public void run() {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      while (phase != Phase.STOPPED) {
        int userId = random.nextInt(Peer.USER_COUNT);
        Save save = new Save(userId, profile.sampleCounterId(random), noteVersions.get(userId));
        long startNanos = System.nanoTime();
        boolean committed = false;
        try {
          committed = client.saveNote(save);
          if (!committed) conflictCount++;
        } catch (Exception failure) {
          unknownCount++;
          if (!failureReported.getAndSet(true)) failure.printStackTrace();
        }
        Phase completionPhase = phase;
        if (completionPhase != Phase.WARMUP) attemptCount += save.attemptCount;
        if (!committed) continue;
        noteVersions.set(userId, save.expectedVersion + 1);
        acknowledgedCount++;
        if (completionPhase != Phase.WARMUP) latencyNanos.add(System.nanoTime() - startNanos);
        if (completionPhase == Phase.MEASUREMENT) measuredCommitCount++;
      }
    }
  }
}
