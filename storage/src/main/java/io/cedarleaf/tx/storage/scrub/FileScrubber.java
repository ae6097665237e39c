package io.cedarleaf.tx.storage.scrub;

import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.file.IoBudget;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all files of one loop again and again, one step at a time and at a limited rate, so that
 * damage is repaired while the other replicas are intact. Call all methods but close on the loop.
 */
public final class FileScrubber implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(FileScrubber.class);
  private static final int MAX_OPEN_ATTEMPT_COUNT = 3;

  /** Lists some of the files of a pass. */
  public interface FileSource {
    void listFileChecks(Consumer<List<FileCheck>> callback);
  }

  /** fraction is 1 between passes. ageNanos starts at the end of the last pass, or at the start. */
  public record Progress(double fraction, long ageNanos) {}

  private final ScrubOptions options;
  private final IoBudget ioBudget;
  private final StorageEnvironment environment;
  private final RandomGenerator random;
  private final List<FileSource> sources;
  private final BackgroundTasks backgroundTasks;
  private final List<FileCheck> remainingChecks = new ArrayList<>();
  private final ByteBuffer stepBuffer;
  private int failedOpenCount;
  private boolean hasSkippedFile;
  private long passBytes;
  private long passEndNanos;
  private long passCount;
  private long verifiedBytes;
  private long damagedFileCount;

  public FileScrubber(
      ScrubOptions options,
      IoBudget ioBudget,
      StorageEnvironment environment,
      RandomGenerator random,
      List<FileSource> sources) {
    this.options = options;
    this.ioBudget = ioBudget;
    this.environment = environment;
    this.random = random;
    this.sources = sources;
    stepBuffer = ByteBuffer.allocate(options.stepBytes());
    backgroundTasks = new BackgroundTasks(environment);
    passEndNanos = environment.getNowNanos();
  }

  public void start() {
    schedulePass(options.getRetryDelayNanos());
  }

  public Progress getProgress() {
    return new Progress(
        1 - (double) sumRemainingBytes() / Math.max(1, passBytes),
        environment.getNowNanos() - passEndNanos);
  }

  public void addEventCounts(Map<String, Long> counts) {
    counts.merge("scrub_pass_finished", passCount, Long::sum);
    counts.merge("scrub_damage_found", damagedFileCount, Long::sum);
    counts.merge("byte_scrubbed", verifiedBytes, Long::sum);
  }

  /** Waits for a running step. Call it before the files are closed. */
  @Override
  public void close() {
    backgroundTasks.close();
  }

  private void schedulePass(long delayNanos) {
    environment.schedule(delayNanos, () -> listFiles(0));
  }

  private void listFiles(int sourceIndex) {
    passBytes = sumRemainingBytes();
    if (sourceIndex < sources.size()) {
      sources
          .get(sourceIndex)
          .listFileChecks(
              checks -> {
                remainingChecks.addAll(checks);
                listFiles(sourceIndex + 1);
              });
      return;
    }
    // No position is stored, so frequent restarts would otherwise starve the same files.
    Collections.shuffle(remainingChecks, random);
    startStep(0);
  }

  private void startStep(long offset) {
    if (remainingChecks.isEmpty()) {
      // An incomplete pass does not count, so the age of the last one reveals the skipped file.
      if (!hasSkippedFile) {
        passCount++;
        passEndNanos = environment.getNowNanos();
      }
      hasSkippedFile = false;
      schedulePass(options.interval().toNanos());
    } else {
      FileCheck check = remainingChecks.getLast();
      backgroundTasks.submitTask(() -> environment.execute(runStep(check, offset)));
    }
  }

  /** Runs on a background thread, and returns the continuation for the loop. */
  private Runnable runStep(FileCheck check, long offset) {
    try {
      long nextOffset = check.verifier().verifyBytes(offset, stepBuffer);
      long readBytes = nextOffset == FileCheck.FILE_DELETED ? 0 : nextOffset - offset;
      return () -> {
        verifiedBytes += readBytes;
        finishStep(check, nextOffset, readBytes);
      };
    } catch (FileSystemException error) {
      logger.warn("The scrubber cannot open {}: {}", check.name(), error.toString());
      return () -> retryOrSkipFile(check, offset);
    } catch (IOException error) {
      return () -> {
        if (check.repair().getAsBoolean()) {
          damagedFileCount++;
          logger.error("The scrubber found damage in {}: {}", check.name(), error.getMessage());
        }
        finishStep(check, check.sizeBytes(), options.stepBytes());
      };
    }
  }

  private void retryOrSkipFile(FileCheck check, long offset) {
    if (++failedOpenCount < MAX_OPEN_ATTEMPT_COUNT) {
      environment.schedule(options.getRetryDelayNanos(), () -> startStep(offset));
    } else {
      hasSkippedFile = true;
      finishStep(check, check.sizeBytes(), /* readBytes= */ 0);
    }
  }

  private void finishStep(FileCheck check, long nextOffset, long readBytes) {
    failedOpenCount = 0;
    boolean isAtEnd = nextOffset >= check.sizeBytes();
    if (isAtEnd) {
      remainingChecks.removeLast();
    }
    long delayNanos = Math.max(options.getDelayNanos(readBytes), ioBudget.chargeBytes(readBytes));
    environment.schedule(delayNanos, () -> startStep(isAtEnd ? 0 : nextOffset));
  }

  private long sumRemainingBytes() {
    return remainingChecks.stream().mapToLong(FileCheck::sizeBytes).sum();
  }
}
