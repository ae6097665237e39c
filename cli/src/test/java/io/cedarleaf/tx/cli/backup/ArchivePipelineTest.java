package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.cli.backup.InterceptedTarget.Operation;
import io.cedarleaf.tx.testing.Conditions;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stages that write and read change files beside the requests to a cluster. */
class ArchivePipelineTest {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(1);
  private static final List<byte[]> PAGES =
      List.of(ChangeFile.encodePage(List.of(FeedTransaction.getDefaultInstance())));

  @TempDir Path directory;
  private Archive archive;

  @BeforeEach
  void createArchive() throws IOException {
    archive = Archive.openForWriting(new DirectoryTarget(directory), "cluster");
  }

  @Test
  @DetectsMutation(
      name = "archive-published-end",
      rule = "A change file is acknowledged only after its publication.")
  void fileCountsOnlyAfterItsPublication() throws Exception {
    var release = new CountDownLatch(1);
    var view = new ArchiveView(_ -> {});
    Archive blocked =
        interceptArchive(
            (operation, _) -> {
              if (operation == Operation.PUBLISH) {
                assertThat(Uninterruptibles.awaitUninterruptibly(release, WAIT_TIMEOUT)).isTrue();
              }
            });
    try (var publisher = new ChangeFilePublisher(blocked, view, _ -> {}, null, 100)) {
      try {
        publisher.submitFile(110, PAGES);
        publisher.setDurableTimestamp(120);

        assertThat(publisher.getPublishedEnd()).isEqualTo(100);
        assertThat(requireNonNull(view.getPosition()).endTimestamp()).isEqualTo(100);
      } finally {
        release.countDown();
      }
      Conditions.waitUntil(WAIT_TIMEOUT, () -> publisher.getPublishedEnd() == 110);
      assertThat(archive.listContent().getChangeEnd()).isEqualTo(110);
    }
  }

  @Test
  @DetectsMutation(
      name = "archive-publication-order",
      rule = "A change file is published only after its predecessor.")
  void filesAreWrittenAtOnceAndNoneFollowsAFailedOne() throws Exception {
    String firstName = new ChangeFile(100, 110).formatName();
    var confirmations = new CountDownLatch(ChangeFilePublisher.MAX_PENDING_FILE_COUNT);
    var discards = new CountDownLatch(ChangeFilePublisher.MAX_PENDING_FILE_COUNT);
    Archive failing =
        interceptArchive(
            (operation, name) -> {
              if (operation == Operation.PUBLISH && name.equals(firstName)) {
                assertThat(Uninterruptibles.awaitUninterruptibly(confirmations, WAIT_TIMEOUT))
                    .isTrue();
                throw new IOException("an injected error");
              }
              if (operation == Operation.DISCARD && name.endsWith(ChangeFile.SUFFIX)) {
                discards.countDown();
              }
            });
    try (var publisher =
        new ChangeFilePublisher(
            failing, new ArchiveView(_ -> {}), _ -> confirmations.countDown(), null, 100)) {
      for (int count = 0; count < ChangeFilePublisher.MAX_PENDING_FILE_COUNT; count++) {
        publisher.submitFile(110 + count, PAGES);
      }

      assertThatThrownBy(() -> publisher.submitFile(200, PAGES)).hasMessage("an injected error");
      assertThat(discards.await(1, MINUTES)).isTrue();
    }
    assertThat(archive.listContent().getChangeFiles()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "archive-confirmation",
      rule = "A change file is published only if the cluster still has its changes.")
  void fileWithoutAConfirmationIsDiscarded() throws Exception {
    ChangeFilePublisher.ChangeConfirmer confirmer =
        _ -> {
          throw new IOException("an injected error");
        };
    try (var publisher =
        new ChangeFilePublisher(archive, new ArchiveView(_ -> {}), confirmer, null, 100)) {
      assertThatThrownBy(
              () -> {
                for (int count = 0; count <= ChangeFilePublisher.MAX_PENDING_FILE_COUNT; count++) {
                  publisher.submitFile(110 + count, PAGES);
                }
              })
          .hasMessage("an injected error");
    }
    assertThat(archive.target().listFiles()).containsExactly(Archive.FILE_NAME);
  }

  @Test
  void followerReadsANewFileWhileThePreviousWindowIsApplied() throws Exception {
    var hasOpenedSecondFile = new CountDownLatch(1);
    Archive observed =
        interceptArchive(
            (operation, name) -> {
              if (operation == Operation.OPEN
                  && name.equals(new ChangeFile(110, 120).formatName())) {
                hasOpenedSecondFile.countDown();
              }
            });
    publishFile(100, 110);
    // The second file arrives only after the first one has been selected.
    WindowReader.FileSelector selector =
        (start, end) -> {
          publishFile(110, 120);
          return List.of(new ChangeFile(start, end));
        };
    var errors = new PrintWriter(Writer.nullWriter());
    try (var reader =
        new WindowReader(observed, ShardMap.createInitial(1), selector, Long.MAX_VALUE, errors)) {
      assertThat(requireNonNull(reader.takeWindow(100)).getEndTimestamp()).isEqualTo(110);

      assertThat(hasOpenedSecondFile.await(1, MINUTES)).isTrue();
      assertThat(requireNonNull(reader.takeWindow(110)).getEndTimestamp()).isEqualTo(120);
    }
  }

  /** A listing that inspects the link fails, since that leads to its own directory. */
  @Test
  void listingOfTheNewestFilesInspectsNoOlderOne() throws Exception {
    publishFile(100, 110);
    publishFile(110, 120);
    archive.target().writeFile(Archive.FULL_DIRECTORY + "1/file", "");
    Path oldFile = directory.resolve(new ChangeFile(90, 100).formatName());
    Files.createSymbolicLink(oldFile, directory.resolve(ChangeFile.DIRECTORY));

    assertThat(archive.target().listFilesAfter(new ChangeFile(100, 110).formatName()))
        .containsExactly(new ChangeFile(110, 120).formatName(), Archive.FULL_DIRECTORY + "1/file");
  }

  @Test
  void fullBackupCopiesDistantShardsAtOnce() {
    List<Integer> shards = FullBackupWriter.orderShards(60, 8);

    assertThat(shards).startsWith(0, 8, 16, 24, 32, 40, 48, 56, 1, 9);
    assertThat(shards).hasSize(60).doesNotHaveDuplicates();
  }

  private Archive interceptArchive(InterceptedTarget.Interceptor interceptor) throws IOException {
    return Archive.openArchive(new InterceptedTarget(archive.target(), interceptor));
  }

  private void publishFile(long start, long end) throws IOException {
    try (var writer = new ChangeFile.Writer(archive, new ChangeFile(start, end))) {
      writer.publishFile();
    }
    archive.writeNewestFile(new ChangeFile(start, end));
  }
}
