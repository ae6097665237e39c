package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.storage.BackgroundTasks;
import io.cedarleaf.tx.storage.WorkerGroup;
import io.cedarleaf.tx.storage.wal.LogDirectory;
import java.io.IOException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Remembers across restarts which replicas of one loop have lost data. A mark is an empty file
 * outside the loop's directory, so it needs no disk space, and has no content that could be
 * damaged.
 */
final class ReplicaMarks {
  /** What a replica has lost. */
  enum Kind {
    /** Log entries or votes. Ends when the replica is readmitted. */
    LOST,
    /** Rows of the store. Ends when a snapshot has replaced them. */
    DAMAGED,
    /** Rows, on purpose, for an install. A crash during an install must not count as damage. */
    ERASED
  }

  private final LoopContext context;
  private final LogDirectory directory;
  private final BackgroundTasks backgroundTasks;
  private final WorkerGroup writer;

  /** The files that exist once the writer is idle. */
  private final Set<String> fileNames;

  /** The loops of a node share directory. Blocks while it is listed. */
  ReplicaMarks(LoopContext context, LogDirectory directory) throws IOException {
    this.context = context;
    this.directory = directory;
    backgroundTasks = new BackgroundTasks(context);
    writer = new WorkerGroup(backgroundTasks, 1);
    fileNames = new HashSet<>(directory.listFiles());
  }

  boolean hasMark(int group, Kind kind) {
    return fileNames.contains(formatName(group, kind));
  }

  /** Runs callback on the loop once the mark is durable. */
  void addMark(int group, Kind kind, Runnable callback) {
    String name = formatName(group, kind);
    fileNames.add(name);
    writer.submitTask(
        () -> {
          directory.openFile(name).close();
          directory.sync();
          context.execute(callback);
        });
  }

  /** Removes the marks of the replicas that have recovered. */
  void removeEndedMarks(Map<Integer, ReplicaDriver> replicasByGroup) {
    if (fileNames.isEmpty()) {
      return;
    }
    replicasByGroup.forEach(
        (group, replica) -> {
          for (Kind kind : Kind.values()) {
            boolean applies =
                switch (kind) {
                  case LOST -> replica.getRaft().isLost();
                  case DAMAGED -> replica.isDamaged();
                  case ERASED -> replica.isErased();
                };
            if (!applies && hasMark(group, kind)) {
              removeMark(group, kind);
              if (kind != Kind.ERASED) {
                context.countEvent(LoopEvent.REPLICA_REPAIRED);
              }
            }
          }
        });
  }

  void removeMark(int group, Kind kind) {
    String name = formatName(group, kind);
    if (fileNames.remove(name)) {
      writer.submitTask(
          () -> {
            directory.deleteFile(name);
            directory.sync();
          });
    }
  }

  /** Waits for a running write. */
  void close() {
    backgroundTasks.close();
  }

  private static String formatName(int group, Kind kind) {
    return group + "." + kind.name().toLowerCase(Locale.ROOT);
  }
}
