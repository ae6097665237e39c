package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Disks of a few megabytes, on which the log and the blob files take space. */
class SmallDiskTest extends ScriptedTest {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[4_000]);
  private static final int SEGMENT_BYTES = 64 << 10;

  /** No shard has more than half a reserve, and the load adds almost no data. */
  @Test
  void refusesNoSaveWhileAReturningNodeInstallsSnapshots() {
    int shardCount = 24;
    startWithNotes(shardCount, /* notesPerShard= */ 25);
    // The node flushes its rows, and is then down until the logs are truncated.
    cluster.runFor(Duration.ofSeconds(65));
    SimulatedNode node = cluster.getNode(2);
    node.cutPower();
    writeNotes(/* notesPerShard= */ 3);
    cluster.runFor(Duration.ofMinutes(3));
    // Each disk has about 1.6 reserves available: enough for new data, but no spare space.
    limitCapacity(SharedFileSystem.sumUsedBytes(cluster.getNode(0)) * 100 / 84);
    cluster.runFor(SECOND.multipliedBy(2));

    node.setDiskDelay(Duration.ofMillis(40));
    node.start();
    List<CompletableFuture<Response>> commits = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      commits.add(client.execute(createAdd(index % shardCount)));
      cluster.runFor(Duration.ofMillis(50));
    }
    cluster.waitUntilReady();

    Set<RefusalCode> codes = collectRefusalCodes(commits);
    KnownBug.expectFailure("H730", "DISK_FULL", () -> assertThat(codes).isEmpty());
  }

  /** The live data, and so the backup's snapshot, takes under 2% of the disk. */
  @Test
  void keepsThePinOfAFullBackupForFourMinutesOfOverwrites() {
    int notesPerSecond = 24;
    startWithNotes(/* shardCount= */ 1, notesPerSecond);
    limitCapacity(24_000_000);
    TransactionId pinId = pinSnapshot();

    assertThat(overwriteNotes(notesPerSecond, /* seconds= */ 240)).isEmpty();

    Response response = readPage(pinId);
    KnownBug.expectFailure(
        "H332",
        "SNAPSHOT_EXPIRED",
        () -> assertThat(response.hasBackupPage()).as("%s", response).isTrue());
  }

  /** The loop writes about 16 KB a second, which its pacers count as idle. */
  @Test
  void refusesNoSaveOfALightLoadBesideAnOldPin() {
    int notesPerSecond = 4;
    startWithNotes(/* shardCount= */ 1, notesPerSecond);
    limitCapacity(4_000_000);
    var _ = pinSnapshot();

    assertThat(overwriteNotes(notesPerSecond, /* seconds= */ 300)).isEmpty();
  }

  /** The log entries of an idle cluster count as writes too, but stay far below the limit. */
  @Test
  void keepsAnOldPinOnAnIdleLowDisk() {
    startWithNotes(/* shardCount= */ 1, /* notesPerShard= */ 800);
    // The write rate lags behind the writes by a second.
    cluster.runFor(SECOND.multipliedBy(5));
    limitCapacity(SharedFileSystem.sumUsedBytes(cluster.getNode(0)) * 100 / 84);
    TransactionId pinId = pinSnapshot();

    cluster.runFor(Duration.ofMinutes(9));

    Response response = readPage(pinId);
    assertThat(response.hasBackupPage()).as("%s", response).isTrue();
  }

  private void startWithNotes(int shardCount, int notesPerShard) {
    LoopOptions options = LoopOptions.DEFAULT;
    startCluster(
        ClusterConfig.create(3, shardCount)
            .withOptions(
                new LoopOptions(
                    options.transactions(),
                    options.raft(),
                    new WriteAheadLog.Options(SEGMENT_BYTES),
                    options.retention(),
                    options.maxStoreBacklogBytes(),
                    options.snapshotChunkBytes(),
                    options.batching(),
                    options.scrub())));
    writeNotes(notesPerShard);
  }

  private void writeNotes(int notesPerShard) {
    for (int index = 0; index < notesPerShard; index++) {
      for (int shard = 0; shard < cluster.getConfig().shardCount(); shard++) {
        assertCommitted(execute(createPut(shard, index)));
      }
    }
  }

  /** Writes the first notesPerSecond notes of shard 0 once a second, and returns the refusals. */
  private Set<RefusalCode> overwriteNotes(int notesPerSecond, int seconds) {
    List<CompletableFuture<Response>> commits = new ArrayList<>();
    for (int count = 0; count < notesPerSecond * seconds; count++) {
      commits.add(client.execute(createPut(0, count % notesPerSecond)));
      cluster.runFor(SECOND.dividedBy(notesPerSecond));
    }
    return collectRefusalCodes(commits);
  }

  private Set<RefusalCode> collectRefusalCodes(List<CompletableFuture<Response>> commits) {
    Set<RefusalCode> codes = EnumSet.noneOf(RefusalCode.class);
    for (CompletableFuture<Response> commit : commits) {
      Response response = cluster.waitFor(commit);
      if (response.hasRefusal()) {
        codes.add(response.getRefusal().getCode());
      } else {
        assertCommitted(response);
      }
    }
    return codes;
  }

  private Request createPut(int shard, int index) {
    return createCommit(shard, Steps.put(getKey(shard, "note" + index), VALUE, Versions.ANY));
  }

  private TransactionId pinSnapshot() {
    var maintenance = new MaintenanceClient(cluster);
    PinRequest.Builder pin =
        PinRequest.newBuilder()
            .setPinId(maintenance.generateId())
            .setSnapshot(cluster.waitFor(maintenance.fetchTimestamp()))
            .setLifetimeSeconds(600);
    MaintenanceClient.requireAccepted(
        cluster.waitFor(maintenance.sendToShard(0, MaintenanceRequest.newBuilder().setPin(pin))));
    return pin.getPinId();
  }

  private Response readPage(TransactionId pinId) {
    var page =
        MaintenanceRequest.newBuilder()
            .setReadPage(PageRequest.newBuilder().setPinId(pinId).setSizeBytes(1));
    return cluster.waitFor(new MaintenanceClient(cluster).sendToShard(0, page));
  }

  private void limitCapacity(long capacityBytes) {
    cluster
        .getNodes()
        .forEach(node -> SharedFileSystem.limitCapacity(cluster.getEvents(), node, capacityBytes));
  }
}
