package io.cedarleaf.tx.server.bootstrap;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.cedarleaf.tx.storage.wal.LogEnd;
import io.cedarleaf.tx.testing.Conditions;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogEndWitnessTest {
  private static final int LOOP_INDEX = 2;
  private static final long LOG_ID = 7;
  private static final long COUNTER_VALUE = 100;
  private static final LogEnd END = new LogEnd(3, 4096);

  private final AtomicInteger callbackCount = new AtomicInteger();

  private long nowNanos;
  private Duration readDuration = Duration.ZERO;
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          nowNanos += readDuration.toNanos();
          return nowNanos;
        }
      };

  @TempDir private Path directory;
  private Path file;
  private LogEndWitness witness;

  @BeforeEach
  void createWitness() {
    file = directory.resolve("node.log-ends");
    witness = new LogEndWitness(directory.resolve("node.counter"), LOOP_INDEX, ticker);
    witness.startIncrement(LOG_ID, COUNTER_VALUE);
  }

  @AfterEach
  void closeWitness() {
    witness.close();
  }

  @Test
  void storesTheEndBeforeTheCallback() {
    var storedEnds = new ArrayList<LogEnd>();
    witness.storeEnd(END, () -> storedEnds.add(readEnd(LOOP_INDEX, LOG_ID, COUNTER_VALUE)));
    assertThat(storedEnds).containsExactly(END);
  }

  @Test
  void appliesOnlyToItsLogAndToAdjacentIncrements() {
    witness.storeEnd(END, () -> {});
    assertThat(readEnd(LOOP_INDEX, LOG_ID, COUNTER_VALUE - 1)).isEqualTo(END);
    assertThat(readEnd(LOOP_INDEX, LOG_ID, COUNTER_VALUE + 1)).isEqualTo(END);
    assertThat(readEnd(LOOP_INDEX, LOG_ID, COUNTER_VALUE - 2)).isEqualTo(LogEnd.ZERO);
    assertThat(readEnd(LOOP_INDEX, LOG_ID, COUNTER_VALUE + 2)).isEqualTo(LogEnd.ZERO);
    assertThat(readEnd(LOOP_INDEX, LOG_ID + 1, COUNTER_VALUE)).isEqualTo(LogEnd.ZERO);
    assertThat(readEnd(LOOP_INDEX - 1, LOG_ID, COUNTER_VALUE)).isEqualTo(LogEnd.ZERO);
    assertThat(readEnd(LOOP_INDEX + 1, LOG_ID, COUNTER_VALUE)).isEqualTo(LogEnd.ZERO);
  }

  @Test
  void createsADeletedFileAgainOnlyAfterACheck() throws IOException {
    witness.storeEnd(END, () -> {});
    Files.delete(file);

    witness.startIncrement(LOG_ID, COUNTER_VALUE + 1);
    witness.storeEnd(END, () -> {});
    assertThat(file).as("the file before the check").doesNotExist();
    witness.checkForReplacement();
    witness.storeEnd(END, () -> {});

    assertThat(file).exists();
    assertThat(readEnd(LOOP_INDEX, LOG_ID, COUNTER_VALUE + 1)).isEqualTo(END);
  }

  @Test
  void suspendsItsWritesOnlyWhileAllAreSlow() {
    assertThat(countStoredEnds(15, Duration.ofMillis(100))).isEqualTo(15);
    assertThat(countStoredEnds(1, Duration.ZERO)).isEqualTo(1);
    assertThat(countStoredEnds(30, Duration.ofMillis(100))).isEqualTo(16);

    nowNanos += Duration.ofSeconds(60).toNanos();
    assertThat(countStoredEnds(30, Duration.ofMillis(100))).isEqualTo(1);
    nowNanos += Duration.ofSeconds(60).toNanos();
    assertThat(countStoredEnds(30, Duration.ZERO)).isEqualTo(30);
    assertThat(callbackCount).hasValue(106);
  }

  /** A directory cannot be opened for writing. */
  @Test
  void continuesAfterAFailureAndRetriesAtTheNextIncrement() throws IOException {
    Files.createDirectory(file);
    witness.storeEnd(END, callbackCount::incrementAndGet);
    Files.delete(file);
    witness.storeEnd(END, callbackCount::incrementAndGet);
    assertThat(file).doesNotExist();

    witness.startIncrement(LOG_ID, COUNTER_VALUE + 1);
    witness.storeEnd(END, callbackCount::incrementAndGet);

    assertThat(callbackCount).hasValue(3);
    assertThat(readEnd(LOOP_INDEX, LOG_ID, COUNTER_VALUE + 1)).isEqualTo(END);
  }

  /** An open of a named pipe blocks until its other end is opened. */
  @Test
  @DetectsMutation(
      name = "rollback-stalled-log-end",
      rule = "A stalled write of a log end does not stop the log.")
  void runsEachCallbackOnceWhileAWriteStalls() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    Thread writer =
        Thread.ofPlatform()
            .daemon()
            .start(() -> witness.storeEnd(END, callbackCount::incrementAndGet));
    Conditions.waitUntil(
        "the callback of the stalled write has run",
        Duration.ofSeconds(30),
        () -> {
          witness.checkForStall();
          return callbackCount.get() > 0;
        });
    assertThat(witness.isWriting()).isTrue();
    witness.storeEnd(END, callbackCount::incrementAndGet);
    witness.close();

    try (var _ = FileChannel.open(file, READ, WRITE)) {
      writer.join();
    }

    assertThat(witness.isWriting()).isFalse();
    assertThat(callbackCount).hasValue(2);
  }

  /** The file is a named pipe at first, so that its open blocks during the replacement. */
  @Test
  void followsAFileThatIsReplacedDuringItsOpen() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    Thread writer = Thread.ofPlatform().daemon().start(() -> witness.storeEnd(END, () -> {}));
    Conditions.waitUntil(
        "the writer is inside the open",
        Duration.ofSeconds(30),
        () ->
            Arrays.stream(writer.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("open0")));
    Path pipe = Files.move(file, directory.resolve("pipe"));
    Files.write(file, new byte[0]);
    try (var _ = FileChannel.open(pipe, READ, WRITE)) {
      writer.join();
    }

    witness.startIncrement(LOG_ID, COUNTER_VALUE + 1);
    witness.checkForReplacement();
    witness.storeEnd(END, () -> {});

    assertThat(readEnd(LOOP_INDEX, LOG_ID, COUNTER_VALUE + 1)).isEqualTo(END);
  }

  private int countStoredEnds(int frameCount, Duration writeDuration) {
    readDuration = writeDuration;
    int storedCount = 0;
    for (int index = 0; index < frameCount; index++) {
      var end = new LogEnd(3, callbackCount.get() + 1L);
      witness.storeEnd(end, callbackCount::incrementAndGet);
      storedCount += end.equals(readEnd(LOOP_INDEX, LOG_ID, COUNTER_VALUE)) ? 1 : 0;
    }
    return storedCount;
  }

  private LogEnd readEnd(int loopIndex, long logId, long counterValue) {
    try {
      return LogEndWitness.decodeEnd(Files.readAllBytes(file), loopIndex, logId, counterValue);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
