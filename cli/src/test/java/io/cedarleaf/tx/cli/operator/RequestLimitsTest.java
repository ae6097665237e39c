package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.api.Limits.MAX_KEY_BYTES;
import static io.cedarleaf.tx.api.Limits.MAX_STEP_COUNT;
import static io.cedarleaf.tx.api.Limits.MAX_TRANSACTION_BYTES;
import static io.cedarleaf.tx.api.Limits.MAX_VALUE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.ClusterIdHeader;
import io.cedarleaf.tx.client.Credentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends each shard every kind of request at its limits, on the smallest heap of docs/sizing.md. One
 * process leads all shards, which is the worst case for the memory that a shard retains.
 */
class RequestLimitsTest {
  private static final int SHARD_COUNT = 60;
  private static final int STORE_MEMORY_MIB = 256;

  /** The heap of an idle node with one loop, as docs/sizing.md computes it. */
  private static final long IDLE_HEAP_BUDGET_BYTES =
      (32L + 48 + SHARD_COUNT / 2 + STORE_MEMORY_MIB / 3 + STORE_MEMORY_MIB / 4) << 20;

  private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[MAX_VALUE_BYTES]);

  private static final List<String> PARTITIONS =
      IntStream.range(0, SHARD_COUNT)
          .mapToObj(shard -> ShardMap.createInitial(SHARD_COUNT).findPartition("notes", shard))
          .toList();

  private final Random random = new Random(1);
  @TempDir Path directory;
  private LocalCluster cluster;
  private ManagedChannel channel;
  private @Nullable String clusterId;

  @AfterEach
  void killProcess() throws Exception {
    if (channel != null) {
      channel.shutdownNow();
    }
    cluster.kill();
  }

  @Test
  @Timeout(value = 15, unit = MINUTES)
  void returnsToTheIdleHeapBudgetAfterRequestsAtEveryLimit() throws Exception {
    cluster =
        new LocalCluster(
            directory,
            new LocalCluster.Settings(
                1,
                SHARD_COUNT,
                LocalCluster.Settings.findFreeBasePort(1),
                List.of("-Xmx1g"),
                List.of("--loops=1", "--store-memory-mib=" + STORE_MEMORY_MIB)));
    cluster.start(LocalCluster.START_TIMEOUT);
    channel =
        Credentials.NONE
            .createChannelBuilder(cluster.getEndpoints().getFirst())
            .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
            .build();
    var mapRequest = Request.newBuilder().setGetClusterMap(ClusterMapRequest.getDefaultInstance());
    clusterId = execute(mapRequest).getClusterMap().getClusterId();

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      commitEveryOperation(shard);
      commitStagedStep(shard);
      readRecords(shard);
      readBackupPage(shard);
    }

    assertThat(measureLiveHeapBytes()).isLessThan(IDLE_HEAP_BUDGET_BYTES * 11 / 10);
  }

  /** Commits the most steps and bytes, with the longest keys and values, through another home. */
  private void commitEveryOperation(int shard) {
    long snapshot = read(List.of(createKey(shard, ""))).getSnapshot();
    List<Step> steps = new ArrayList<>();
    steps.add(Steps.append(createKey(shard, "log"), LARGE_VALUE));
    steps.add(Steps.checkRange(getPartition(shard), createLongKey(shard, -1).getItem(), snapshot));
    for (int index = 0; steps.size() < MAX_STEP_COUNT - 1; index++) {
      Key key = index < 4_100 ? createLongKey(shard, index) : createKey(shard, "short" + index);
      steps.add(
          switch (index % 5) {
            case 0 -> Steps.put(key, ByteString.EMPTY, Versions.ABSENT);
            case 1 -> Steps.add(key, 1);
            case 2 -> Steps.append(key, ByteString.EMPTY);
            case 3 -> Steps.delete(key, Versions.ANY);
            default -> Steps.check(key, Versions.ABSENT);
          });
    }
    steps.add(createFillingPut(createKey(shard, "filler"), steps));
    commit(createId((shard + 1) % SHARD_COUNT), steps);
  }

  /** Stages the longest value, and commits it with the most bytes, on the home shard. */
  private void commitStagedStep(int shard) {
    TransactionId id = createId(shard);
    Step put = Steps.put(createKey(shard, "note"), LARGE_VALUE, Versions.ANY);
    ByteString digest =
        execute(Request.newBuilder().setStage(StageRequest.newBuilder().setId(id).setStep(put)))
            .getDigest();
    Response inspection =
        execute(
            Request.newBuilder()
                .setInspect(InspectRequest.newBuilder().setId(id).setIncludeSteps(true)));
    assertThat(inspection.getOutcome().getStagedSteps(0).getStep().getValue().size())
        .isEqualTo(MAX_VALUE_BYTES);
    // The steps replace each other, which keeps the disk use of this test low.
    Step filler = createFillingPut(put.getKey(), List.of(put, put, put));
    commit(id, List.of(Steps.staged(digest), filler, put, put));
    for (var request :
        List.of(Request.newBuilder().setGetStatus(id), Request.newBuilder().setAbort(id))) {
      assertThat(execute(request).getOutcome().getStatus()).isEqualTo(TransactionStatus.COMMITTED);
    }
  }

  /** Reads the most keys from one shard, nearly the most bytes from two, and scans a full value. */
  private void readRecords(int shard) {
    List<Key> keys =
        IntStream.range(0, Limits.MAX_READ_KEY_COUNT)
            .mapToObj(
                index ->
                    index < 8_000 ? createLongKey(shard, index) : createKey(shard, "short" + index))
            .toList();
    assertThat(read(keys).getRecordsCount()).isEqualTo(keys.size());

    Key note = createKey(shard, "note");
    Key otherKey = createKey((shard + 1) % SHARD_COUNT, "");
    ReadResult values =
        read(List.of(note, note, createKey(shard, "log"), createKey(shard, "filler"), otherKey));
    assertThat(values.getSerializedSize()).isGreaterThan(Limits.MAX_RESULT_BYTES * 9 / 10);

    var scan = ScanRequest.newBuilder().setPartition(getPartition(shard)).setPrefix("note");
    assertThat(execute(Request.newBuilder().setScan(scan)).getReadResult().getSerializedSize())
        .isGreaterThan(MAX_VALUE_BYTES);
  }

  private void readBackupPage(int shard) {
    var pin =
        PinRequest.newBuilder()
            .setPinId(createId(shard))
            .setSnapshot(read(List.of(createKey(shard, ""))).getSnapshot())
            .setLifetimeSeconds(60);
    var page =
        PageRequest.newBuilder()
            .setPinId(pin.getPinId())
            .setSizeBytes(Limits.MAX_BACKUP_PAGE_BYTES);
    var maintenance = MaintenanceRequest.newBuilder().setShard(shard);
    execute(Request.newBuilder().setMaintenance(maintenance.setPin(pin)));
    Response response = execute(Request.newBuilder().setMaintenance(maintenance.setReadPage(page)));
    assertThat(response.getBackupPage().getSerializedSize())
        .isGreaterThan(Limits.MAX_BACKUP_PAGE_BYTES / 2);
  }

  /** Returns the put with which otherSteps reach the limit of a transaction exactly. */
  private static Step createFillingPut(Key key, List<Step> otherSteps) {
    int usedBytes =
        Steps.getSizeBytes(key) + otherSteps.stream().mapToInt(Steps::getSizeBytes).sum();
    return Steps.put(
        key, LARGE_VALUE.substring(0, MAX_TRANSACTION_BYTES - usedBytes), Versions.ANY);
  }

  private void commit(TransactionId id, List<Step> steps) {
    Response response =
        execute(
            Request.newBuilder()
                .setCommit(CommitRequest.newBuilder().setId(id).addAllSteps(steps)));
    assertThat(response.getOutcome().getStatus())
        .as("%s", response)
        .isEqualTo(TransactionStatus.COMMITTED);
  }

  private ReadResult read(List<Key> keys) {
    return execute(Request.newBuilder().setRead(ReadRequest.newBuilder().addAllKeys(keys)))
        .getReadResult();
  }

  private Response execute(Request.Builder request) {
    Response response =
        CedartxGrpc.newBlockingStub(ClusterIdHeader.attachHeader(channel, clusterId))
            .withDeadlineAfter(2, MINUTES)
            .execute(request.setTimeoutMillis(Limits.MAX_TIMEOUT_MILLIS).build());
    assertThat(response.hasRefusal()).as("%s", response.getRefusal()).isFalse();
    return response;
  }

  /** The histogram follows a full collection, and ends with the total size. */
  private long measureLiveHeapBytes() throws IOException {
    String processId = Long.toString(cluster.getNode(0).findProcess().orElseThrow().pid());
    Path command = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process histogram =
        new ProcessBuilder(command.toString(), processId, "GC.class_histogram").start();
    String text = new String(histogram.getInputStream().readAllBytes(), UTF_8).strip();
    return Long.parseLong(text.substring(text.lastIndexOf(' ') + 1));
  }

  private TransactionId createId(int homeShard) {
    return TransactionIds.generateId(getPartition(homeShard), System.currentTimeMillis(), random);
  }

  private static String getPartition(int shard) {
    return PARTITIONS.get(shard);
  }

  private static Key createKey(int shard, String item) {
    return Steps.key(getPartition(shard), item);
  }

  private static Key createLongKey(int shard, int index) {
    String prefix = "wide" + index;
    return createKey(
        shard, prefix + "k".repeat(MAX_KEY_BYTES - getPartition(shard).length() - prefix.length()));
  }
}
