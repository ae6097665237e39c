package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.TestCluster.formatPut;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DamagedBlockTest {
  private static final int NOTE_COUNT = 24;
  private static final int LOOP_COUNT = 2;

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void killCluster() throws Exception {
    cluster.processes.kill();
  }

  @Test
  @Timeout(180)
  void rebuildsTheLoopAtTheStartAfterTheHalt() throws Exception {
    cluster = new TestCluster(directory, 3, 6);
    cluster.start();
    for (int index = 0; index < NOTE_COUNT; index++) {
      String put = formatPut("note/" + index, createValue(index), "absent");
      assertThat(cluster.commit(0, "save-" + index, put).status()).isEqualTo(200);
    }
    assertNotesAreIntact();
    NodeProcess node = cluster.processes.getNode(1);
    // The first flush starts after 30 s, and a stop waits for its end.
    for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
      while (listTableFiles(node.getDataDirectory().resolve("loop-" + loopIndex)).isEmpty()) {
        Thread.sleep(100);
      }
    }
    node.requestStop();
    node.waitForStop();
    for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
      assertThat(damageValues(node.getDataDirectory().resolve("loop-" + loopIndex))).isPositive();
    }

    // The node reads the values once it leads their shards again.
    cluster.processes.startNode(1);
    while (node.isRunning()) {
      assertNotesAreIntact();
    }
    assertThat(node.getLogFile()).content().contains("has a damaged block", "Halting the node");

    // Each loop finds its own damage, so the node may halt once more.
    node.kill();
    cluster.processes.startNode(1);
    while (countRebuilds(node) < LOOP_COUNT) {
      assertNotesAreIntact();
      if (!node.isRunning()) {
        cluster.processes.startNode(1);
      }
    }
    cluster.processes.waitUntil(
        status -> status.problems().isEmpty() && status.nodes().get(1).leaderCount() >= 2,
        LocalCluster.START_TIMEOUT);
    assertNotesAreIntact();
    assertThat(node.isRunning()).isTrue();
  }

  private void assertNotesAreIntact() throws Exception {
    for (int index = 0; index < NOTE_COUNT; index++) {
      String body = "{\"keys\": [{\"partition\": \"note/" + index + "\"}]}";
      TestCluster.Reply reply;
      do {
        reply = cluster.send(0, "POST", "/v1/read", body);
      } while (reply.status() == 503);
      assertThat(reply.getField("/records/0/value")).isEqualTo(createValue(index));
    }
  }

  private static long countRebuilds(NodeProcess node) throws IOException {
    return Files.readAllLines(node.getLogFile()).stream()
        .filter(line -> line.contains("rebuilding it from the peers"))
        .count();
  }

  /** Returns text that compression leaves as it is. */
  private static String createValue(int index) {
    return Hashing.sha512().hashInt(index).toString();
  }

  private static List<Path> listTableFiles(Path loopDirectory) throws IOException {
    try (var files = Files.list(loopDirectory.resolve("store"))) {
      return files.filter(file -> file.toString().matches(".*[.](sst|values)")).toList();
    }
  }

  /** Flips a bit in each stored value, and returns their count. */
  private static int damageValues(Path loopDirectory) throws IOException {
    int damagedCount = 0;
    for (Path file : listTableFiles(loopDirectory)) {
      byte[] bytes = Files.readAllBytes(file);
      String text = new String(bytes, ISO_8859_1);
      for (int index = 0; index < NOTE_COUNT; index++) {
        int offset = text.indexOf(createValue(index).substring(8, 20));
        if (offset >= 0) {
          bytes[offset] ^= 1;
          damagedCount++;
        }
      }
      Files.write(file, bytes);
    }
    return damagedCount;
  }
}
