package io.cedarleaf.tx.cli.operator;

import static io.cedarleaf.tx.cli.operator.LocalCluster.START_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills three real nodes that have --trust-disk-after, and starts two of them. */
@Timeout(240)
class MissingMachineTest {
  private static final int NOTE_COUNT = 12;

  @TempDir private Path directory;
  private TestCluster cluster;
  private LocalCluster processes;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory, 3, 3, "--trust-disk-after=5s", "--warm-up=0s");
    processes = cluster.processes;
    cluster.start();
    cluster.commitNotes(0, NOTE_COUNT, "first");
  }

  @AfterEach
  void killNodes() throws Exception {
    processes.kill();
  }

  @Test
  void servesWithoutAnOperator() throws Exception {
    restartWithoutFirstNode();
    processes.waitUntil(ClusterStatus::serving, START_TIMEOUT);
    cluster.assertNotes(1, NOTE_COUNT, "first");
    cluster.commitNotes(2, NOTE_COUNT, "second");
    cluster.start();
    cluster.assertNotes(0, NOTE_COUNT, "second");
  }

  @Test
  void waitsBesideAnOldCopy() throws Exception {
    Path data = processes.getNode(1).getDataDirectory();
    Path copy = directory.resolve("copy");
    processes.getNode(1).kill();
    var copyCommand = new ProcessBuilder(List.of("cp", "-a", data.toString(), copy.toString()));
    assertThat(copyCommand.start().waitFor()).isZero();
    cluster.start();
    processes.waitUntil(status -> status.findUnsafeStopReason(2).isEmpty(), START_TIMEOUT);
    processes.getNode(2).kill();
    processes.waitUntil(ClusterStatus::serving, START_TIMEOUT);
    cluster.commitNotes(0, NOTE_COUNT, "second");
    processes.kill();
    MoreFiles.deleteRecursively(data, RecursiveDeleteOption.ALLOW_INSECURE);
    Files.move(copy, data);

    restartWithoutFirstNode();
    processes.waitUntil(
        status -> status.getNode(1).state() == ClusterStatus.NodeState.RECOVERING, START_TIMEOUT);
    assertThatThrownBy(
            () ->
                processes.waitUntil(
                    status -> status.listGroups().stream().anyMatch(g -> g.leaderId() != null),
                    Duration.ofSeconds(12)))
        .isInstanceOf(CommandException.class);
    cluster.start();
    cluster.assertNotes(1, NOTE_COUNT, "second");
  }

  private void restartWithoutFirstNode() throws Exception {
    processes.kill();
    processes.startNode(1);
    processes.startNode(2);
  }
}
