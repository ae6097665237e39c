package io.cedarleaf.tx.server.loop.disk;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.storage.file.DiskBudget;
import io.cedarleaf.tx.storage.file.DiskBudget.Use;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.WorkerGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files in one loop's log directory that hold what replicas had before a data loss. */
public final class ExportFiles {
  private static final Logger logger = LoggerFactory.getLogger(ExportFiles.class);

  /**
   * In the node's running time, since its wall clock can step. Stays within the 30 days of
   * docs/deletion.md.
   */
  private static final Duration LIFETIME = Duration.ofDays(14);

  /** A restart forgets at most this much of an export's age. */
  private static final long AGE_STEP_MINUTES = 10;

  private static final Pattern NAME_PATTERN =
      Pattern.compile("(discarded-\\d+-\\d{1,18}\\.jsonl)(\\.partial)?");

  /** An empty file, whose name stores the age of an export in minutes. */
  private static final Pattern AGE_PATTERN = Pattern.compile("age-(\\d{1,9})-(discarded-.*)");

  private static final String PARTIAL_SUFFIX = ".partial";

  private final LoopContext context;
  private final LogDirectory directory;
  private final BackgroundTasks backgroundTasks;
  private final WorkerGroup writer;

  /** The stored age of an export, and the monotonic time at which it had that age. */
  private record Age(long minutes, long nanos) {}

  /** Of each finished export, by its name without PARTIAL_SUFFIX. */
  private final Map<String, Age> agesByName = new TreeMap<>();

  /** Blocks while directory is listed. */
  ExportFiles(LoopContext context, LogDirectory directory) throws IOException {
    this.context = context;
    this.directory = directory;
    backgroundTasks = new BackgroundTasks(context);
    writer = new WorkerGroup(backgroundTasks, 1);
    for (String name : directory.listFiles()) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      if (matcher.matches()) {
        agesByName.putIfAbsent(matcher.group(1), new Age(0, context.getNowNanos()));
      }
      matcher = AGE_PATTERN.matcher(name);
      if (matcher.matches()) {
        agesByName.put(
            matcher.group(2), new Age(Long.parseLong(matcher.group(1)), context.getNowNanos()));
      }
    }
  }

  public Output createOutput(int group) {
    long epochSeconds = getEpochSeconds();
    // An export that a restart repeats must neither extend nor replace the earlier file.
    // mutation recovery-export-unique-name: delete statement
    while (agesByName.containsKey(formatName(group, epochSeconds))) {
      epochSeconds++;
    }
    return new Output(group, epochSeconds);
  }

  private static String formatName(int group, long epochSeconds) {
    return "discarded-" + group + "-" + epochSeconds + ".jsonl";
  }

  /** Stores the ages of the exports, and deletes those that have reached their lifetime. */
  public void deleteExpiredFiles() {
    if (agesByName.isEmpty()) {
      return;
    }
    new TreeMap<>(agesByName).forEach(this::updateAge);
  }

  private void updateAge(String name, Age age) {
    long elapsedMinutes = NANOSECONDS.toMinutes(context.getNowNanos() - age.nanos);
    long minutes = age.minutes + elapsedMinutes;
    String ageName = formatAgeName(name, age.minutes);
    // mutation recovery-export-lifetime: replace condition with `false`
    if (minutes >= LIFETIME.toMinutes()) {
      agesByName.remove(name);
      logger.warn("Deleting the export {}, which is {} days old", name, LIFETIME.toDays());
      writer.submitTask(() -> deleteFiles(name, name + PARTIAL_SUFFIX, ageName));
    } else if (elapsedMinutes >= AGE_STEP_MINUTES) {
      agesByName.put(name, new Age(minutes, age.nanos + MINUTES.toNanos(elapsedMinutes)));
      writer.submitTask(() -> storeAge(ageName, formatAgeName(name, minutes)));
    }
  }

  private static String formatAgeName(String name, long minutes) {
    return "age-" + minutes + "-" + name;
  }

  /** A failure only prolongs the export's life, so it must not halt the node. */
  private void storeAge(String oldName, String newName) {
    try {
      if (directory.hasFile(oldName)) {
        directory.renameFile(oldName, newName);
      } else {
        directory.openFile(newName).close();
      }
      directory.sync();
    } catch (IOException error) {
      logger.warn("Cannot create {}: {}", newName, error.toString());
    }
  }

  /** Waits for a running write. */
  void close() {
    backgroundTasks.close();
  }

  private void deleteFiles(String... names) throws IOException {
    for (String name : names) {
      // The operator may have moved it.
      if (directory.hasFile(name)) {
        directory.deleteFile(name);
      }
    }
    directory.sync();
  }

  private long getEpochSeconds() {
    return MICROSECONDS.toSeconds(context.getEpochMicros());
  }

  /** One export. Its file has PARTIAL_SUFFIX unless it is complete. */
  public final class Output {
    private final String name;

    private Output(int group, long epochSeconds) {
      name = formatName(group, epochSeconds);
    }

    /** Runs encoder in the background. callback learns whether its result has been appended. */
    public void appendBytes(Supplier<byte[]> encoder, Consumer<Boolean> callback) {
      runTask(
          () -> {
            byte[] bytes = encoder.get();
            long minBytes = Use.SLACK.computeFloorBytes(DiskBudget.computeReserveBytes(directory));
            // mutation recovery-export-reserve: replace condition with `false`
            if (directory.getAvailableBytes() - bytes.length < minBytes) {
              throw new IOException("less than " + minBytes + " bytes would remain on the disk");
            }
            try (LogFile file = directory.openFile(name + PARTIAL_SUFFIX)) {
              file.write(file.getSize(), ByteBuffer.wrap(bytes));
              file.sync();
            }
          },
          callback);
    }

    public void finishFile(boolean isComplete, Runnable callback) {
      runTask(
          () -> {
            if (isComplete) {
              directory.renameFile(name + PARTIAL_SUFFIX, name);
            }
            directory.sync();
          },
          isDurable -> {
            logger.warn(
                "A data loss has replaced a replica. Its writes stay for {} days in {}, in the log directory of loop {}",
                LIFETIME.toDays(),
                isComplete && isDurable ? name : name + PARTIAL_SUFFIX,
                context.getIdentity().loopIndex());
            agesByName.put(name, new Age(0, context.getNowNanos()));
            callback.run();
          });
    }

    /** The operator has accepted the loss of this data, so a failure must not halt the node. */
    private void runTask(BackgroundTasks.Task task, Consumer<Boolean> callback) {
      writer.submitTask(
          () -> {
            try {
              task.run();
              context.execute(() -> callback.accept(true));
            } catch (IOException | RuntimeException error) {
              logger.warn("The export {} is incomplete: {}", name, error.toString());
              context.execute(() -> callback.accept(false));
            }
          });
    }
  }
}
