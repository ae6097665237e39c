package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.TestCluster.formatPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.api.Sharding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(180)
class DamagedBlockTest {
  private static final int NOTE_COUNT = 600;
  private static final int SHARD_COUNT = 12;

  @TempDir Path directory;
  private TestCluster cluster;
  private int restartCount;

  @AfterEach
  void killCluster() throws Exception {
    cluster.processes.kill();
  }

  @Test
  void repairsABlobOnEveryNodeWithoutAnExitAndThenTheFilesOfRocksDb() throws Exception {
    cluster = new TestCluster(directory, 3, SHARD_COUNT);
    cluster.start();
    String[] puts =
        IntStream.range(0, NOTE_COUNT)
            .mapToObj(index -> formatPut("note/" + index, createValue(index), "absent"))
            .toArray(String[]::new);
    assertThat(cluster.commit(0, "save", puts).status()).isEqualTo(200);

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      getFiles(nodeId).waitForFlush(0);
    }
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
    assertThat(cluster.processes.getNode(firstLeaderId).getLogFile())
        .content()
        .contains("group 0 is damaged");
    assertThat(restartCount).isZero();

    cluster.processes.kill();
    getFiles(1).damageText("CURRENT", "MANIFEST");
    waitForRepair();
    assertThat(cluster.send(0, "POST", "/v1/transactions/save/status", "").text())
        .contains("COMMITTED");
  }

  private void waitForRepair() throws Exception {
    assertNotesAreIntact();
    cluster.processes.waitUntil(status -> status.problems().isEmpty(), LocalCluster.START_TIMEOUT);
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
        .filter(index -> Sharding.getShard("note/" + index, SHARD_COUNT) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static String createValue(int index) {
    return Hashing.sha512().hashInt(index).toString().repeat(16);
  }
}
