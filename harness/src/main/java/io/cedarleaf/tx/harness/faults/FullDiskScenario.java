package io.cedarleaf.tx.harness.faults;

import static io.cedarleaf.tx.harness.faults.CompetingClients.OK;
import static io.cedarleaf.tx.harness.faults.CompetingClients.createRandomValue;
import static io.cedarleaf.tx.harness.faults.CompetingClients.runClients;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.workload.WorkloadReport;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Fills small file systems: first one follower's with another file, then all with notes. */
final class FullDiskScenario implements AutoCloseable {
  private static final int DISK_MIB = 512;
  private static final int FOLLOWER_ID = 2;
  private static final int WRITER_COUNT = 8;
  private static final int TRANSACTION_BYTES = 64 << 10;
  private static final String DISK_FULL = "DISK_FULL";

  /** Snapshots keep deleted data for a minute, and a flush and a collection follow. */
  private static final Duration RECLAIM_TIMEOUT = Duration.ofMinutes(5);

  private final ScenarioRun run;
  private final LocalCluster cluster;
  private final List<Path> mountPoints = new ArrayList<>();
  private final AtomicInteger partitionNumber = new AtomicInteger();

  FullDiskScenario(ScenarioRun run) {
    this.run = run;
    cluster = run.cluster;
  }

  /** Needs the right to mount a tmpfs. */
  void startOnSmallDisks() throws IOException, InterruptedException {
    for (int nodeId = 0; nodeId < cluster.getEndpoints().size(); nodeId++) {
      Path path = Files.createDirectories(cluster.getNode(nodeId).getDataDirectory());
      FaultInjector.runProgram(
          "mount", "-t", "tmpfs", "-o", "size=" + DISK_MIB + "m", "tmpfs", path.toString());
      mountPoints.add(path);
    }
    run.startCluster(/* useProxies= */ false);
  }

  void runScenario() throws IOException, ExecutionException, InterruptedException {
    try (var clients = new CompetingClients(run)) {
      clients.runSaves(/* rate= */ 500, Duration.ofSeconds(10)); // Compiles the code.
      fillFollowerDisk(clients);
      // Such values are in blob files, and the small ones in RocksDB.
      fillAndFreeDisks(clients, /* valueBytes= */ TRANSACTION_BYTES);
      fillAndFreeDisks(clients, /* valueBytes= */ 200);
    }
  }

  @Override
  public void close() throws IOException {
    for (Path mountPoint : mountPoints) {
      new ProcessBuilder("umount", "--lazy", mountPoint.toString()).start().onExit().join();
    }
  }

  private void fillFollowerDisk(CompetingClients clients)
      throws IOException, ExecutionException, InterruptedException {
    String endpoint = cluster.getEndpoints().get(FOLLOWER_ID);
    ScenarioRun.runCommand(
        new StringWriter(), "node", "drain", "--node=" + FOLLOWER_ID, "--endpoints", endpoint);
    Path otherFile = mountPoints.get(FOLLOWER_ID).resolve("other-file");
    try (var output = Files.newOutputStream(otherFile)) {
      while (getAvailablePercent(FOLLOWER_ID) > 3) {
        output.write(new byte[1 << 20]);
      }
    }
    WorkloadReport saves = clients.runSaves(/* rate= */ 500, Duration.ofSeconds(15));
    List<String> problems = cluster.fetchStatus().problems();
    run.addFinding(
        saves.failedSaves() == 0
            && problems.stream().anyMatch(p -> p.contains(endpoint) && p.contains("disk")),
        "a follower's disk has %d%% left; %d saves committed and %d failed; status says %s",
        getAvailablePercent(FOLLOWER_ID),
        saves.committed(),
        saves.failedSaves(),
        problems);
    Files.delete(otherFile);
    CompetingClients.repeatUntilServed(_ -> writeItems(clients, "resumed", TRANSACTION_BYTES));
    run.injector.waitUntilHealthy();
  }

  private void fillAndFreeDisks(CompetingClients clients, int valueBytes)
      throws IOException, ExecutionException, InterruptedException {
    Queue<String> partitions = fillDisks(clients, valueBytes);
    cluster.kill();
    cluster.start(LocalCluster.START_TIMEOUT);
    String partition = partitions.element();
    run.addFinding(
        clients
                .client
                .read(List.of(Steps.key(partition, "0")))
                .join()
                .getRecords(0)
                .getValue()
                .size()
            == valueBytes,
        "all nodes restarted with %s%% of their disks left, and serve reads",
        listAvailablePercents());

    var stopwatch = Stopwatch.createStarted();
    Multiset<String> answers = ConcurrentHashMultiset.create();
    runClients(
        WRITER_COUNT,
        _ -> {
          // A restart alone can free enough space, so all partitions must be deleted as well.
          while (!(partitions.isEmpty() && hasFreedSpace())
              && stopwatch.elapsed().compareTo(RECLAIM_TIMEOUT) < 0) {
            if (!deletePartition(clients, partitions, valueBytes, answers)) {
              Thread.sleep(Duration.ofSeconds(1));
            }
          }
          return OK;
        });
    run.addFinding(
        partitions.isEmpty()
            && hasFreedSpace()
            && writeItems(clients, "resumed", valueBytes).equals(OK),
        "the answers to deletes were %s; after %d s %s%% are left, and writes resume",
        answers,
        stopwatch.elapsed().toSeconds(),
        listAvailablePercents());
    run.injector.waitUntilHealthy();
  }

  /** Returns false if there is none, or the tombstones of earlier deletes have taken all space. */
  private static boolean deletePartition(
      CompetingClients clients,
      Queue<String> partitions,
      int valueBytes,
      Multiset<String> answers) {
    String partition = partitions.poll();
    if (partition == null) {
      return false;
    }
    String answer =
        clients.commitSteps(
            createSteps(partition, valueBytes, key -> Steps.delete(key, Versions.ANY)));
    answers.add(answer);
    if (!answer.equals(OK)) {
      partitions.add(partition);
    }
    return answer.equals(OK);
  }

  /** Writes until all writes of a whole round are refused. Returns the written partitions. */
  private Queue<String> fillDisks(CompetingClients clients, int valueBytes)
      throws IOException, ExecutionException, InterruptedException {
    Queue<String> partitions = new ConcurrentLinkedQueue<>();
    for (int round = 1; ; round++) {
      CompetingClients.Result result =
          clients.runBesideSaves(
              WRITER_COUNT,
              _ -> {
                String partition = "fill/" + partitionNumber.incrementAndGet();
                String answer = writeItems(clients, partition, valueBytes);
                if (answer.equals(OK)) {
                  partitions.add(partition);
                }
                return answer;
              });
      WorkloadReport saves = result.saves();
      // A commit that is refused after a resend is UNKNOWN, because its first send might apply.
      run.addFinding(
          Set.of(OK, DISK_FULL, "UNKNOWN").containsAll(result.answers().elementSet())
              && saves.failedSaves() == saves.refusals() + saves.unknowns(),
          "filling with values of %d bytes, round %d: answers %s; %d saves committed and %d were"
              + " refused, of %d failures; worst p99 of a second before that %.0f ms; %s%% left",
          valueBytes,
          round,
          result.answers(),
          saves.committed(),
          saves.refusals(),
          saves.failedSaves(),
          saves.series().stream()
              .takeWhile(second -> second.failed() == 0)
              .mapToDouble(WorkloadReport.Second::commitP99Ms)
              .max()
              .orElse(0),
          listAvailablePercents());
      if (!result.answers().contains(OK)) {
        cluster.waitUntil(_ -> true, LocalCluster.START_TIMEOUT); // Throws if a node has exited.
        return partitions;
      }
    }
  }

  private static String writeItems(CompetingClients clients, String partition, int valueBytes) {
    return clients.commitSteps(
        createSteps(
            partition,
            valueBytes,
            key -> Steps.put(key, createRandomValue(valueBytes), Versions.ANY)));
  }

  private static List<Step> createSteps(
      String partition, int valueBytes, Function<Key, Step> stepFactory) {
    return IntStream.range(0, TRANSACTION_BYTES / valueBytes)
        .mapToObj(index -> stepFactory.apply(Steps.key(partition, Integer.toString(index))))
        .toList();
  }

  private boolean hasFreedSpace() {
    return listAvailablePercents().stream().allMatch(percent -> percent >= 20);
  }

  private List<Long> listAvailablePercents() {
    return IntStream.range(0, mountPoints.size()).mapToObj(this::getAvailablePercent).toList();
  }

  private long getAvailablePercent(int nodeId) {
    return (100 * mountPoints.get(nodeId).toFile().getUsableSpace() / DISK_MIB) >> 20;
  }
}
