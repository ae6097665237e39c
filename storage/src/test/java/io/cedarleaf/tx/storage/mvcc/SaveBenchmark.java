package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.base.Verify.verify;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.proto.Append;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Replays the storage work of one loop, a quarter of a node at 40,000 saves/s, through real threads
 * at three times that speed. The loop leads a third of its groups. Prints the CPU time per save,
 * multiplied by three replicas, over the second half of the run. Needs Linux.
 */
public final class SaveBenchmark {
  private static final int GROUP_COUNT = 15;
  private static final int REPLICA_COUNT = 3;
  private static final int SAVES_PER_SECOND = 10_000;
  private static final int SPEEDUP = 3;
  private static final int SAVES_PER_TURN = 16;
  private static final int COUNTER_COUNT = 25_000;
  private static final int SNAPSHOT_LIFETIME_SECONDS = 60;
  private static final double LOG_READS_PER_NOTE_READ = 0.3 / 1.4;
  private static final int WRITE_BYTES_LINE_INDEX = 5;
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long MEMORY_BYTES = Long.getLong("memoryMib", 1024) << 20;

  /** If loadsHeads is set, a leader loads the heads of the note and log at a user's first save. */
  private record Profile(
      int userCount,
      boolean logNormalNotes,
      double hotRatio,
      boolean loadsHeads,
      double readRatio) {}

  private static final Map<String, Profile> PROFILES =
      Map.of(
          "uniform", new Profile(50_000, false, 0, false, 0),
          "cedarleaf", new Profile(500_000, true, 0.125, true, 1.4),
          "hot-counter", new Profile(50_000, false, 1, false, 0));

  private record LoggedSave(int user, ValueSlice note) {}

  private record Environment(ScheduledExecutorService loop, Executor background)
      implements StorageEnvironment {
    @Override
    public long getNowNanos() {
      return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      Runnable guarded =
          () -> {
            try {
              task.run();
            } catch (RuntimeException | Error error) {
              reportFatalError(error);
            }
          };
      var _ = loop.schedule(guarded, delayNanos, NANOSECONDS);
    }

    @Override
    public void executeInBackground(Runnable task) {
      background.execute(task);
    }

    @Override
    public void reportFatalError(Throwable error) {
      Thread.currentThread().getThreadGroup().uncaughtException(Thread.currentThread(), error);
      Runtime.getRuntime().halt(1);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] randomBytes = new byte[8 << 20];
  private final ReplicaStore[] stores = new ReplicaStore[GROUP_COUNT];
  private final long[] logIndexes = new long[GROUP_COUNT];
  private final int[] upcomingUsers = new int[1000];
  private final long[] counterTotals = new long[COUNTER_COUNT];
  private final LongStream.Builder loadNanos = LongStream.builder();
  private final CountDownLatch finished = new CountDownLatch(1);
  private final RocksResources resources = new RocksResources(MEMORY_BYTES);
  private final Profile profile;
  private final int totalSaveCount;
  private final long[] noteVersions;
  private final Environment environment;
  private final LoopStore loopStore;
  private final WriteAheadLog log;
  private Map<String, Long> startCpuNanos = Map.of();
  private final Map<String, Long> startEventCounts = new TreeMap<>();
  private long nextTurnNanos;

  private int loggedCount;
  private int saveCount;
  private int stallCount;

  private SaveBenchmark(Path directory, Profile profile, int seconds) throws IOException {
    this.profile = profile;
    totalSaveCount = seconds * SAVES_PER_SECOND;
    noteVersions = new long[profile.userCount()];
    random.nextBytes(randomBytes);
    var loop = Executors.newScheduledThreadPool(1, Thread.ofPlatform().name("loop").factory());
    environment = new Environment(loop, createPool("store"));
    loopStore = new LoopStore(RocksStore.open(directory.resolve("store"), resources), environment);
    log =
        WriteAheadLog.open(
            new DiskDirectory(directory.resolve("log")),
            WriteAheadLog.Options.DEFAULT,
            new Environment(loop, createPool("log")));
    loopStore.attachLog(log);
    Arrays.setAll(stores, loopStore::openReplica);
  }

  /** The arguments are an empty directory, a profile, and the replayed duration in seconds. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    var benchmark =
        new SaveBenchmark(
            Path.of(arguments[0]), PROFILES.get(arguments[1]), Integer.parseInt(arguments[2]));
    benchmark.environment.execute(() -> benchmark.loadCheckpoints(0));
    benchmark.finished.await();
    benchmark.printResult(arguments[1], Path.of(arguments[0], "store"));
    Runtime.getRuntime().halt(0);
  }

  private void loadCheckpoints(int group) {
    if (group < GROUP_COUNT) {
      stores[group].loadCheckpoint(_ -> loadCheckpoints(group + 1));
    } else {
      nextTurnNanos = System.nanoTime();
      runTurn();
    }
  }

  private void runTurn() {
    if (loopStore.getBacklogBytes() > 32 << 20 || log.getBacklogBytes() > 32 << 20) {
      stallCount++;
    } else {
      List<LoggedSave> saves = Stream.generate(this::logSave).limit(SAVES_PER_TURN).toList();
      log.sync(
          () -> {
            saves.forEach(this::applySave);
            if (saveCount % SAVES_PER_SECOND == 0) {
              finishSecond(saveCount / SAVES_PER_SECOND);
            }
          });
    }
    if (saveCount >= totalSaveCount) {
      finished.countDown();
      return;
    }
    nextTurnNanos += 1_000_000_000L * SAVES_PER_TURN / (SAVES_PER_SECOND * SPEEDUP);
    nextTurnNanos = Math.max(nextTurnNanos, System.nanoTime() - 20_000_000);
    environment.schedule(nextTurnNanos - System.nanoTime(), this::runTurn);
  }

  private LoggedSave logSave() {
    int user = upcomingUsers[++loggedCount % upcomingUsers.length];
    upcomingUsers[loggedCount % upcomingUsers.length] = startSave();
    int group = user % GROUP_COUNT;
    int noteBytes =
        profile.logNormalNotes()
            ? (int) Math.min(256 << 10, 2048 * Math.exp(random.nextGaussian() - 0.5))
            : 1024;
    var entry =
        new UnsafeBuffer(randomBytes, random.nextInt(randomBytes.length / 2), noteBytes + 500);
    long index = ++logIndexes[group];
    LogEntries.appendData(log, group, index, 1, entry);
    return new LoggedSave(
        user, new ValueSlice().wrap(entry, 0, noteBytes, log.findDataPosition(group, index, 1)));
  }

  private void applySave(LoggedSave save) {
    long timestamp = getTimestamp(++saveCount);
    int user = save.user();
    int group = user % GROUP_COUNT;
    ReplicaStore store = stores[group];
    Key noteKey = Steps.key("note/" + user, "");
    Key logKey = Steps.key("progress/" + user, "");
    long idMillis = (timestamp >> 12) - random.nextInt(50);
    TransactionId id = TransactionIds.generateId(noteKey.getPartition(), idMillis, random);
    long previousVersion = noteVersions[user];
    if (group % REPLICA_COUNT == 0) {
      store.loadFinalRecord(id, measureLoad(_ -> {}));
    }
    if (random.nextDouble() < profile.readRatio() / REPLICA_COUNT) {
      readNote(random.nextInt(profile.userCount() / REPLICA_COUNT) * REPLICA_COUNT, timestamp - 1);
    }
    if (random.nextDouble() < profile.readRatio() * LOG_READS_PER_NOTE_READ / REPLICA_COUNT) {
      readLogTail(user, timestamp - 1);
    }
    var record = FinalRecord.newBuilder().setFingerprint(random.nextLong());
    store.putFinalRecord(id, record.setCommitTimestamp(timestamp).build());
    RecordKind previousKind = previousVersion == 0 ? RecordKind.ABSENT : RecordKind.VALUE;
    // Only the leader, one of three replicas, computes the content hash.
    if (Math.floorMod(id.getLow(), 3) != 0) {
      save.note().setContentHash(timestamp);
    }
    store.putValue(encodeKey(noteKey), timestamp, save.note(), previousKind, previousVersion);
    noteVersions[user] = timestamp;
    var append = Mutation.newBuilder().setKey(logKey).setKind(RecordKind.LOG);
    append.addAppends(Append.newBuilder().setValue(generateValue(100)));
    Mutations.applyMutation(store, append.build(), timestamp, id);
    addCitation(timestamp, id);
  }

  /** Returns the user of a later save, whose validation loads heads now. */
  private int startSave() {
    int user = random.nextInt(profile.userCount());
    if (user % REPLICA_COUNT == 0 && noteVersions[user] == 0 && profile.loadsHeads()) {
      for (String prefix : List.of("note/", "progress/")) {
        EncodedKey key = encodeKey(Steps.key(prefix + user, ""));
        if (stores[user % GROUP_COUNT].findHead(key) == null) {
          stores[user % GROUP_COUNT].loadHead(
              key, measureLoad(head -> verify(head.version() <= noteVersions[user])));
        }
      }
    }
    return user;
  }

  private void addCitation(long timestamp, TransactionId id) {
    int counter = random.nextDouble() < profile.hotRatio() ? 0 : random.nextInt(COUNTER_COUNT);
    Key key = Steps.key("citation/" + counter, "");
    ReplicaStore store = stores[counter % GROUP_COUNT];
    var add = Mutation.newBuilder().setKey(key).setKind(RecordKind.COUNTER).setDelta(1);
    Mutations.applyMutation(store, add.build(), timestamp, id);
    if (++counterTotals[counter] % 128 == 0) {
      store.foldCounter(encodeKey(key), timestamp, counterTotals[counter]);
    }
  }

  private void readNote(int user, long snapshot) {
    long expectedVersion = noteVersions[user];
    var request = ReadRequest.newBuilder().addKeys(Steps.key("note/" + user, ""));
    Consumer<Response> callback =
        measureLoad(
            response -> {
              KeyRecord note = response.getReadResult().getRecords(0);
              verify(
                  expectedVersion == 0
                      ? note.getKind() == RecordKind.ABSENT
                      : note.getVersion().getTimestamp() == expectedVersion);
            });
    request.setSnapshot(snapshot);
    readRecord(user, request.build(), callback);
  }

  private void readRecord(int user, ReadRequest request, Consumer<Response> callback) {
    ReplicaStore store = stores[user % GROUP_COUNT];
    CachedRow row = store.findNewestRow(encodeKey(request.getKeys(0)), request.getSnapshot());
    if (row == null) {
      store.readRecords(request, callback);
      return;
    }
    var result =
        ReadResult.newBuilder()
            .addRecords(CachedRows.toRecord(row, request.getKeys(0), request.getSnapshot()));
    callback.accept(Response.newBuilder().setReadResult(result).build());
  }

  private void readLogTail(int user, long snapshot) {
    RecordKind expectedKind = noteVersions[user] == 0 ? RecordKind.ABSENT : RecordKind.LOG;
    var request = ReadRequest.newBuilder().addKeys(Steps.key("progress/" + user, ""));
    readRecord(
        user,
        request.setSnapshot(snapshot).setEntryLimit(1).build(),
        measureLoad(
            response -> verify(response.getReadResult().getRecords(0).getKind() == expectedKind)));
  }

  private void finishSecond(int second) {
    for (int group = 0; group < GROUP_COUNT; group++) {
      stores[group].writeCheckpoint(
          SnapshotMetadata.newBuilder().setIndex(logIndexes[group]).build());
      if ((second + group) % 3 == 0) {
        stores[group].collectGarbage(
            getTimestamp(saveCount - SNAPSHOT_LIFETIME_SECONDS * SAVES_PER_SECOND),
            getTimestamp(saveCount - SNAPSHOT_LIFETIME_SECONDS * SAVES_PER_SECOND));
      }
    }
    log.maintainFiles(/* maxSpareBytes= */ 2L << 30);
    if (loopStore.isWriteBufferAlmostFull()) {
      long[] flushedIndexes = logIndexes.clone();
      loopStore.flush(
          () -> {
            for (int group = 0; group < GROUP_COUNT; group++) {
              log.releaseEntries(group, flushedIndexes[group]);
            }
          });
    }
    if (startCpuNanos.isEmpty() && saveCount >= totalSaveCount / 2) {
      startCpuNanos = readCpuNanos();
      addEventCounts(startEventCounts);
    }
  }

  private <T> Consumer<T> measureLoad(Consumer<T> check) {
    long startNanos = System.nanoTime();
    return result -> {
      check.accept(result);
      if (!startCpuNanos.isEmpty() && finished.getCount() > 0) {
        loadNanos.add(System.nanoTime() - startNanos);
      }
    };
  }

  private void printResult(String profileName, Path directory) throws IOException {
    Map<String, Long> cpuNanos = readCpuNanos();
    var line = new StringBuilder(profileName + ": us per save");
    cpuNanos.forEach(
        (name, nanos) -> {
          double micros = (nanos - startCpuNanos.getOrDefault(name, 0L)) / 1e3;
          line.append(" %s=%.1f".formatted(name, micros * REPLICA_COUNT / (totalSaveCount / 2.0)));
        });
    var eventCounts = new TreeMap<String, Long>();
    addEventCounts(eventCounts);
    line.append("; per save and replica");
    eventCounts.forEach(
        (name, count) -> {
          long addedCount = count - startEventCounts.getOrDefault(name, 0L);
          line.append(" %s=%.3f".formatted(name, addedCount / (totalSaveCount / 2.0)));
        });
    long[] latencies = loadNanos.build().sorted().toArray();
    try (var files = Files.list(directory)) {
      System.out.printf(
          "%s; load ms p99=%.1f max=%.0f; stalls=%d; MiB disk=%d rss=%d%n",
          line,
          latencies[latencies.length / 100 * 99] / 1e6,
          latencies[latencies.length - 1] / 1e6,
          stallCount,
          files.mapToLong(file -> file.toFile().length()).sum() >> 20,
          Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]) >> 8);
    }
  }

  private void addEventCounts(Map<String, Long> counts) {
    loopStore.addEventCounts(counts);
    counts.put("byte_flushed_or_compacted", resources.rateLimiter.getTotalBytesThrough());
    try {
      String line = Files.readAllLines(Path.of("/proc/self/io")).get(WRITE_BYTES_LINE_INDEX);
      counts.put("byte_written", Long.parseLong(line.substring("write_bytes: ".length())));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Returns the CPU time of the process and of its threads by role. */
  private static Map<String, Long> readCpuNanos() {
    var roles =
        Map.of(
            "loop", "loop",
            "store", "store",
            "log", "log",
            "rocksdb:high", "flush",
            "rocksdb:low", "compaction");
    var cpuNanos = new TreeMap<String, Long>();
    try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        String role = roles.get(Files.readString(thread.resolve("comm")).strip());
        if (role != null) {
          String nanos = Files.readString(thread.resolve("schedstat")).split(" ", -1)[0];
          cpuNanos.merge(role, Long.parseLong(nanos), Long::sum);
        }
      }
    } catch (IOException threadEnded) {
      return readCpuNanos();
    }
    cpuNanos.put(
        "total", ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos());
    return cpuNanos;
  }

  private ByteString generateValue(int sizeBytes) {
    return unsafeWrap(randomBytes, random.nextInt(randomBytes.length / 2), sizeBytes);
  }

  private static long getTimestamp(long saveIndex) {
    return (START_MILLIS << 12) + saveIndex * (1000L << 12) / SAVES_PER_SECOND;
  }

  private static Executor createPool(String name) {
    return Executors.newCachedThreadPool(Thread.ofPlatform().name(name).factory());
  }
}
