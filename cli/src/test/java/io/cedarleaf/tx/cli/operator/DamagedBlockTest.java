package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.TestCluster.formatPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(180)
class DamagedBlockTest {
  private static final int NOTE_COUNT = 600;
  private static final int SHARD_COUNT = 12;
  private static final int SMALL_NOTE_SHARD = 10;

  /** The only note that is in a table file, and not in a blob file. */
  private static final int SMALL_NOTE_INDEX = findNote(SMALL_NOTE_SHARD);

  @TempDir Path directory;
  private TestCluster cluster;
  private int restartCount;

  @AfterEach
  void killCluster() throws Exception {
    cluster.processes.kill();
  }

  @BeforeEach
  void saveAndFlushNotes() throws Exception {
    cluster = new TestCluster(directory, 3, SHARD_COUNT);
    cluster.start();
    String[] puts =
        IntStream.range(0, NOTE_COUNT)
            .mapToObj(index -> formatPut("note/" + index, createValue(index), "absent"))
            .toArray(String[]::new);
    assertThat(cluster.commit(0, "save", puts).status()).isEqualTo(200);

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      getFiles(nodeId).waitForFlushOfValues(0);
    }
  }

  @Test
  void repairsABlobWithin15PercentOfTheDiskAndThenATableBlockAndLostBlobFiles() throws Exception {
    ClusterStatus status = cluster.processes.fetchStatus();
    int leaderId = status.shards().getFirst().leaderId();
    long initialBytes = getBlobBytes(leaderId);
    getFiles(leaderId).damageText(".values", createValue(findNote(0)));
    waitForRepair();
    assertThat(getBlobBytes(leaderId)).isLessThan(initialBytes * 100 / 85);
    assertThat(readLog(leaderId)).contains("group 0 is damaged");

    repairTableBlock(status.shards().get(SMALL_NOTE_SHARD).nodeIds().getFirst());
    repairLostBlobFilesOfEachNode();
  }

  @Test
  void repairsABlobOnEveryNodeWithoutAnExitAndThenTheFilesOfRocksDb() throws Exception {
    // Loop 0 holds the even shards. Each node gets another one, if possible one that it leads.
    ClusterStatus status = cluster.processes.fetchStatus();
    int firstLeaderId = status.shards().getFirst().leaderId();
    long blobBytes = getBlobBytes(firstLeaderId);
    var nodeIds = new ArrayList<>(List.of(0, 1, 2));
    for (int shard = 0; !nodeIds.isEmpty(); shard += 2) {
      int nodeId =
          nodeIds.remove(
              /* index */ Math.max(0, nodeIds.indexOf(status.shards().get(shard).leaderId())));
      getFiles(nodeId).damageText(".values", createValue(findNote(shard)));
    }
    waitForRepair();
    // A disk that was 85% full has not run out of space.
    assertThat(85 * getBlobBytes(firstLeaderId)).isLessThan(100 * blobBytes);
    assertThat(readLog(firstLeaderId)).contains("group 0 is damaged");
    assertThat(restartCount).isZero();

    cluster.processes.kill();
    getFiles(1).damageText("CURRENT", "MANIFEST");
    waitForRepair();
    assertThat(cluster.send(0, "POST", "/v1/transactions/save/status", "").text())
        .contains("COMMITTED");
  }

  /** Only a leader serves reads, so nodeId must lead both to find the damage and afterward. */
  private void repairTableBlock(int nodeId) throws Exception {
    cluster.processes.getNode(nodeId).kill();
    getFiles(nodeId).damageText(".sst", createValue(SMALL_NOTE_INDEX).substring(8, 20));
    while (!readLog(nodeId).contains("group " + SMALL_NOTE_SHARD + " is damaged")) {
      assertNotesAreIntact();
    }
    waitForRepair();
    cluster.processes.waitUntil(
        status -> Objects.equals(status.shards().get(SMALL_NOTE_SHARD).leaderId(), nodeId),
        LocalCluster.START_TIMEOUT);
    assertNotesAreIntact();
    assertThat(restartCount).isOne();
  }

  /** Reads nothing until the last node's turn is over, since a read would find the damage too. */
  private void repairLostBlobFilesOfEachNode() throws Exception {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.processes.getNode(nodeId).kill();
      for (Path file : getFiles(nodeId).listFiles(".values")) {
        if (nodeId == 1) {
          try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(channel.size() / 100);
          }
        } else {
          Files.delete(file);
        }
      }
      cluster.processes.startNode(nodeId);
      cluster.processes.waitUntil(
          status -> status.problems().isEmpty(), LocalCluster.START_TIMEOUT);
    }
    waitForRepair();
  }

  private String readLog(int nodeId) throws IOException {
    return Files.readString(cluster.processes.getNode(nodeId).getLogFile());
  }

  private void waitForRepair() throws Exception {
    long deadlineNanos = System.nanoTime() + LocalCluster.START_TIMEOUT.toNanos();
    do {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout of the repair").isNegative();
      assertNotesAreIntact();
    } while (!cluster.processes.fetchStatus().problems().isEmpty());
    assertNotesAreIntact();
  }

  private void assertNotesAreIntact() throws Exception {
    String body =
        IntStream.range(0, NOTE_COUNT)
            .mapToObj(index -> "{\"partition\": \"note/" + index + "\"}")
            .collect(Collectors.joining(",", "{\"keys\": [", "]}"));
    TestCluster.Reply reply = null;
    while (reply == null || reply.status() == 503) {
      restartExitedNodes();
      try {
        reply = cluster.send(2, "POST", "/v1/read", body);
      } catch (IOException nodeIsDown) {
        Thread.sleep(100);
      }
    }
    JsonNode records = reply.parseJson().get("records");
    for (int index = 0; index < NOTE_COUNT; index++) {
      assertThat(records.get(index).path("value").asString("")).isEqualTo(createValue(index));
    }
  }

  private void restartExitedNodes() throws IOException {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      if (!cluster.processes.getNode(nodeId).isRunning()) {
        cluster.processes.startNode(nodeId);
        restartCount++;
      }
    }
  }

  private long getBlobBytes(int nodeId) throws IOException {
    return getFiles(nodeId).listFiles(".values").stream().mapToLong(f -> f.toFile().length()).sum();
  }

  private NodeFiles getFiles(int nodeId) {
    return new NodeFiles(cluster.processes.getNode(nodeId));
  }

  private static int findNote(int shard) {
    return IntStream.range(0, NOTE_COUNT)
        .filter(index -> ShardMap.createInitial(SHARD_COUNT).getShard("note/" + index) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static String createValue(int index) {
    return Hashing.sha512().hashInt(index).toString().repeat(index == SMALL_NOTE_INDEX ? 1 : 16);
  }
}
