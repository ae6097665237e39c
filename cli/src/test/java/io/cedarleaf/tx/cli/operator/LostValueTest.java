package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.TestCluster.formatPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.cli.operator.TestCluster.Reply;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the runbook for values that are damaged on every replica, on real processes. */
@Timeout(180)
class LostValueTest {
  private static final int NODE_COUNT = 3;
  private static final int NOTE_COUNT = 10;
  private static final List<Integer> DAMAGED_NOTES = List.of(0, 1);

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void killCluster() throws Exception {
    cluster.processes.kill();
  }

  @Test
  @DetectsMutation(
      name = "repair-lost-value-backup",
      rule = "A backup omits a lost value only on request.")
  void costsOnlyTheDamagedKeys() throws Exception {
    loseNotes();
    checkLoss();
    restartAllNodes();
    checkLoss();

    Reply refusedBackup = runCommand("backup", directory.resolve("refused").toString());
    assertThat(refusedBackup.status()).isOne();
    assertThat(refusedBackup.text()).contains("VALUE_LOST");
    Reply backup =
        runCommand("backup", directory.resolve("backup").toString(), "--skip-lost-values");
    assertThat(backup.status()).isZero();
    assertThat(backup.text()).contains("\"note/0\"", "\"note/1\"", "8 records");
    assertThat(directory.resolve("backup/manifest.json")).content().contains("note/0", "note/1");
    assertThat(runCommand("backup", "--verify", directory.resolve("backup").toString()).text())
        .contains("omits 2 lost values", "8 records");

    String delete =
        "{\"op\": \"delete\", \"partition\": \"note/1\", \"expected_version\": \"any\"}";
    assertThat(cluster.commit(0, "repair", formatPut("note/0", "new", "any"), delete).status())
        .isEqualTo(200);
    cluster.processes.waitUntil(status -> status.problems().isEmpty(), LocalCluster.START_TIMEOUT);
    assertThat(cluster.readRecord(0, "note/0").path("value").asString()).isEqualTo("new");
    assertThat(cluster.readRecord(0, "note/1").has("value")).isFalse();
    assertThat(runCommand("backup", directory.resolve("complete").toString()).status()).isZero();
  }

  @Test
  void importOverwritesLostValues() throws Exception {
    loseNotes();
    checkLoss();
    String file =
        Files.write(
                directory.resolve("notes.jsonl"),
                IntStream.range(0, NOTE_COUNT)
                    .mapToObj(
                        index ->
                            "{\"partition\": \"note/%d\", \"value\": \"%s\"}"
                                .formatted(index, createValue(index)))
                    .toList())
            .toString();

    assertThat(runCommand("import", file).text()).contains("line 1", "is lost", "--if-different");
    assertThat(runCommand("import", file, "--if-different=skip").text())
        .contains("0 written, 8 already there, 2 skipped");
    assertThat(runCommand("import", file, "--if-different=overwrite").text())
        .contains("2 written, 8 already there");
    assertThat(cluster.readRecord(0, "note/1").path("value").asString()).isEqualTo(createValue(1));
  }

  @Test
  void feedsMarkLostValues() throws Exception {
    loseNotes();
    checkLoss();

    assertThat(runCommand("feed", "read", "changes").text())
        .contains("\"value_lost\":true", createValue(2))
        .doesNotContain(createValue(0), createValue(1));
    assertThat(runCommand("feed", "create", "snapshot", "--snapshot").status()).isZero();
    assertThat(runCommand("feed", "read", "snapshot").text())
        .contains("omits a lost value", "\"note/0\"", "\"note/1\"", createValue(2));
  }

  private void loseNotes() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"), NODE_COUNT, /* shardCount= */ 1);
    cluster.start();
    assertThat(runCommand("feed", "create", "changes").status()).isZero();
    damageNotesOnAllNodes();
    while (cluster.processes.fetchStatus().shards().getFirst().damagedNodeIds().size()
        < NODE_COUNT) {
      assertThat(readNote(0).status()).isEqualTo(503);
    }
    assertThat(readNote(0).text()).contains("no trustworthy replica");
    assertThat(runCommand("status").text()).contains("cluster recover --accept-data-loss");

    Reply reply = runCommand("cluster", "recover", "--accept-data-loss", "--yes");
    assertThat(reply.status()).as(reply.text()).isZero();
  }

  private void damageNotesOnAllNodes() throws Exception {
    String[] puts =
        IntStream.range(0, NOTE_COUNT)
            .mapToObj(index -> formatPut("note/" + index, createValue(index), "absent"))
            .toArray(String[]::new);
    assertThat(cluster.commit(0, "save", puts).status()).isEqualTo(200);
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      new NodeFiles(cluster.processes.getNode(nodeId)).waitForFlushOfValues(0);
    }
    cluster.processes.kill();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      for (int index : DAMAGED_NOTES) {
        new NodeFiles(cluster.processes.getNode(nodeId)).damageText(".values", createValue(index));
      }
    }
    cluster.start();
  }

  private void restartAllNodes() throws Exception {
    cluster.processes.kill();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      cluster.processes.startNode(nodeId);
    }
  }

  private void checkLoss() throws Exception {
    cluster.processes.waitUntil(
        status -> status.serving() && status.problems().size() == DAMAGED_NOTES.size(),
        LocalCluster.START_TIMEOUT);
    for (int index = 0; index < NOTE_COUNT; index++) {
      Reply reply = readNote(index);
      while (reply.status() == 503) {
        reply = readNote(index);
      }
      if (DAMAGED_NOTES.contains(index)) {
        assertThat(reply.status()).isEqualTo(410);
        assertThat(reply.text()).contains("VALUE_LOST", "note/" + index);
      } else {
        assertThat(reply.text()).contains(createValue(index));
      }
    }
    cluster.processes.waitUntil(
        status -> status.problems().stream().allMatch(line -> line.contains("nodes [0, 1, 2]")),
        LocalCluster.START_TIMEOUT);
    assertThat(runCommand("status").text()).contains("\"note/0\"", "\"note/1\"");
  }

  private Reply readNote(int index) throws Exception {
    String body = "{\"keys\": [{\"partition\": \"note/" + index + "\"}]}";
    return cluster.send(0, "POST", "/v1/read?timeout_millis=1000", body);
  }

  private Reply runCommand(String... arguments) {
    return TestCluster.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--endpoints", cluster.getEndpoint(0)))
            .toArray(String[]::new));
  }

  private static String createValue(int index) {
    return Hashing.sha512().hashInt(index).toString().repeat(16);
  }
}
