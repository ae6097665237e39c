package io.cedarleaf.tx.server.loop.disk;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.WorkerGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers across restarts which replicas of one loop have lost data. A mark is an empty file
 * outside the loop's directory, so it needs no disk space, and has no content that could be
 * damaged. The OUTDATED marks of an old log are in that log's directory.
 */
public final class ReplicaMarks {
  /** What a replica has lost. */
  public enum Kind {
    /** Nothing, although it is empty: its node or its group is new. Ends before its first start. */
    NEW,
    /** Nothing, although it is empty: a move has added it. Ends before its first start. */
    ADDED,
    /** Log entries or votes. Ends when the replica is readmitted. */
    LOST,
    /** Possibly the same: the data directory or the log is an old copy. Ends like LOST. */
    OUTDATED,
    /**
     * Possibly the same: no outside counter has shown that the directory is current. Ends when the
     * replica is admitted.
     */
    UNVERIFIED,
    /** Accompanies UNVERIFIED if the directory has left its outside counter or its machine. */
    RELOCATED,
    /** Accompanies OUTDATED until the replica votes or knows a leader. */
    DORMANT,
    /** Rows of the store. Ends when a snapshot has replaced them. */
    DAMAGED,
    /** Rows, on purpose, for an install. A crash during an install must not count as damage. */
    ERASED,

    /** Its independence of a snapshot's source. {@code CopyVerification} owns this mark. */
    COPIED,
    /** Possibly correct rows. {@code Quarantine} adds and removes this mark. */
    QUARANTINED,
    /** Accompanies QUARANTINED while no majority of the group agrees. */
    INCONSISTENT;

    /** Returns the first cluster version whose releases all know this mark. */
    public int getMinVersion() {
      return this == RELOCATED || this == DORMANT ? 2 : 1;
    }
  }

  /** The state of a running replica that ends its marks. */
  public interface MarkedReplica {
    RaftReplica getRaft();

    boolean isDamaged();
  }

  /** The directory may have replaced a lost one, and its map may predate that one's replicas. */
  private static final String UNCONFIRMED_MAP_FILE = "map.unconfirmed";

  private final LoopContext context;
  private final LogDirectory directory;
  private final LogDirectory logDirectory;
  private final BackgroundTasks backgroundTasks;
  private final WorkerGroup writer;

  /** The files that exist once the writer is idle. */
  private final Set<String> fileNames;

  /** Like fileNames, in logDirectory. */
  private final Set<String> logFileNames;

  private final boolean startedWithUnconfirmedMap;

  /** With the value of catchUpBytes, the name of this loop's mark of its allowance. */
  private final String catchUpPrefix;

  private long catchUpBytes;

  /** The loops of a node share directory. Blocks while it is listed. */
  ReplicaMarks(LoopContext context, LogDirectory directory, LogDirectory logDirectory)
      throws IOException {
    this.context = context;
    this.directory = directory;
    this.logDirectory = logDirectory;
    logFileNames = new HashSet<>(logDirectory.listFiles());
    logFileNames.removeIf(name -> !name.endsWith(formatSuffix(Kind.OUTDATED)));
    backgroundTasks = new BackgroundTasks(context);
    writer = new WorkerGroup(backgroundTasks, 1);
    fileNames = new HashSet<>(directory.listFiles());
    // This loop would not see their removal, and would search its marks in every tick.
    fileNames.removeIf(this::isSiblingMark);
    catchUpPrefix = "loop-%d.catch-up-".formatted(context.getIdentity().loopIndex());
    for (String name : Sets.filter(fileNames, each -> each.startsWith(catchUpPrefix))) {
      Long markedBytes = Longs.tryParse(name.substring(catchUpPrefix.length()));
      catchUpBytes = Math.max(catchUpBytes, requireNonNullElse(markedBytes, 0L));
    }
    // mutation membership-unconfirmed-map: replace `fileNames.contains(UNCONFIRMED_MAP_FILE)` with
    // `false`
    // mutation repair-lost-mark-read: insert `fileNames.removeIf(name -> name.endsWith(".lost"));`
    startedWithUnconfirmedMap = fileNames.contains(UNCONFIRMED_MAP_FILE);
  }

  /** Must precede the first map of an empty data directory. Blocks until the mark is durable. */
  public static void markUnconfirmedMap(LogDirectory directory) throws IOException {
    directory.openFile(UNCONFIRMED_MAP_FILE).close();
    directory.sync();
  }

  /** Returns whether the mark of {@link #markUnconfirmedMap} exists. Lists directory. */
  public static boolean hasUnconfirmedMap(LogDirectory directory) throws IOException {
    return directory.listFiles().contains(UNCONFIRMED_MAP_FILE);
  }

  /** Call it once the stored map has been current. */
  public void removeUnconfirmedMapMark() {
    removeFile(UNCONFIRMED_MAP_FILE);
  }

  /**
   * Permits the replicas of nodeId in firstMap to start empty, once. Only for a data directory that
   * is its node's first, and on which no loop has started. Blocks until that is durable.
   */
  public static void markNewReplicas(LogDirectory directory, ClusterMap firstMap, int nodeId)
      throws IOException {
    createMarks(directory, firstMap, nodeId, Kind.NEW, _ -> true);
    if (hasUnconfirmedMap(directory)) {
      directory.deleteFile(UNCONFIRMED_MAP_FILE);
    }
    directory.sync();
  }

  /**
   * Marks the replicas of nodeId in map before any loop starts. The map of an old copy may predate
   * other replicas that the node has held. Blocks until the marks are durable.
   */
  public static void markOutdatedReplicas(LogDirectory directory, ClusterMap map, int nodeId)
      throws IOException {
    markOutdatedReplicas(directory, directory, map, nodeId, _ -> true);
  }

  /**
   * Like the other markOutdatedReplicas, for the groups that satisfy isOutdated. Their marks go to
   * target.
   */
  public static void markOutdatedReplicas(
      LogDirectory directory,
      LogDirectory target,
      ClusterMap map,
      int nodeId,
      IntPredicate isOutdated)
      throws IOException {
    createMarks(target, map, nodeId, Kind.OUTDATED, isOutdated);
    target.sync();
    List<String> names = directory.listFiles();
    for (int group = 0; group < ShardMap.of(map).getGroupCount(); group++) {
      // This mark precedes the map that lists its replica, which may have voted since.
      // mutation rollback-added-mark: replace condition with `false`
      if (names.contains(formatName(group, Kind.ADDED))) {
        directory.deleteFile(formatName(group, Kind.ADDED));
      }
    }
    // So do the marks of the groups that a later map has.
    for (String name : names) {
      Integer group = parseGroup(name);
      if (group != null && !ShardMap.of(map).hasGroup(group)) {
        directory.deleteFile(name);
      }
    }
    markUnconfirmedMap(directory);
  }

  /** Marks the replicas of nodeId in map before any loop starts. Blocks until that is durable. */
  public static void markUnverifiedReplicas(LogDirectory directory, ClusterMap map, int nodeId)
      throws IOException {
    createMarks(directory, map, nodeId, Kind.UNVERIFIED, _ -> true);
    directory.sync();
  }

  /** Like markUnverifiedReplicas, with kind, for the groups that satisfy groupFilter. */
  public static void markReplicas(
      LogDirectory directory, ClusterMap map, int nodeId, Kind kind, IntPredicate groupFilter)
      throws IOException {
    // Release 0.8.0 removes no later mark. RELOCATED ends with UNVERIFIED, which it does remove.
    // mutation rollback-relocated-version: delete `kind == Kind.RELOCATED ||`
    if (kind == Kind.RELOCATED || Upgrades.getActiveVersion(map) >= kind.getMinVersion()) {
      createMarks(directory, map, nodeId, kind, groupFilter);
      directory.sync();
    }
  }

  /** Returns whether map gives nodeId a replica in groupFilter without an OUTDATED mark. */
  public static boolean hasCurrentReplica(
      Set<String> markNames, ClusterMap map, int nodeId, IntPredicate groupFilter) {
    // mutation rollback-partly-recovered: replace statement with `return
    // markNames.stream().noneMatch(name -> name.endsWith(".outdated"));`
    return streamGroups(map, nodeId)
        .filter(groupFilter)
        .anyMatch(group -> !markNames.contains(formatName(group, Kind.OUTDATED)));
  }

  private static void createMarks(
      LogDirectory directory, ClusterMap map, int nodeId, Kind kind, IntPredicate groupFilter)
      throws IOException {
    for (int group : streamGroups(map, nodeId).filter(groupFilter).toArray()) {
      directory.openFile(formatName(group, kind)).close();
    }
  }

  /** Returns the groups of which map gives nodeId a replica. */
  public static IntStream streamGroups(ClusterMap map, int nodeId) {
    return ShardMap.of(map)
        .listGroups()
        .filter(group -> Sharding.getReplicaNodes(map, group).contains(nodeId));
  }

  /**
   * Marks the replicas that newMap adds, on all loops, and then runs storeMap. Otherwise a start
   * from newMap could not tell them from those of a wiped disk.
   */
  public void markAddedReplicas(ClusterMap newMap, Runnable storeMap) {
    List<String> names = new ArrayList<>();
    for (int group : ShardMap.of(newMap).listGroups().toArray()) {
      if (isAdded(group, context.getMap(), newMap)) {
        names.add(formatName(group, Kind.ADDED));
      } else if (isFounded(group, context.getMap(), newMap)) {
        names.add(formatName(group, Kind.NEW));
      }
    }
    if (names.isEmpty()) {
      storeMap.run();
    } else {
      createFiles(names, storeMap);
    }
  }

  /**
   * Returns whether a move in newMap adds this node to group, of which oldMap gives it no replica.
   * An unconfirmed oldMap proves nothing: the lost disk may already have held that replica.
   */
  public boolean isAdded(int group, ClusterMap oldMap, ClusterMap newMap) {
    int nodeId = context.getNodeId();
    return Sharding.getPlacement(newMap, group).getMove().getAddedNodeIdsList().contains(nodeId)
        && !(ShardMap.of(oldMap).hasGroup(group)
            && Sharding.getReplicaNodes(oldMap, group).contains(nodeId))
        && (!startedWithUnconfirmedMap || context.isCurrentSinceStart(oldMap));
  }

  /** Like isAdded, for a voter of a group that a split has created after oldMap. */
  public boolean isFounded(int group, ClusterMap oldMap, ClusterMap newMap) {
    return !ShardMap.of(oldMap).hasGroup(group)
        && Sharding.getPlacement(newMap, group).getNodeIdsList().contains(context.getNodeId())
        && (!startedWithUnconfirmedMap || context.isCurrentSinceStart(oldMap));
  }

  /** Returns the entries that this loop has stored on an exhausted disk, in any of its starts. */
  long getCatchUpBytes() {
    return catchUpBytes;
  }

  void setCatchUpBytes(long sizeBytes) {
    if (sizeBytes == catchUpBytes) {
      return;
    }
    catchUpBytes = sizeBytes;
    List<String> oldNames =
        fileNames.stream().filter(name -> name.startsWith(catchUpPrefix)).sorted().toList();
    if (sizeBytes > 0) {
      fileNames.add(catchUpPrefix + sizeBytes);
      createFiles(List.of(catchUpPrefix + sizeBytes), () -> {});
    }
    oldNames.forEach(this::removeFile);
  }

  public boolean hasMark(int group, Kind kind) {
    String name = formatName(group, kind);
    return fileNames.contains(name) || logFileNames.contains(name);
  }

  /** Runs callback on the loop once the mark is durable. */
  public void addMark(int group, Kind kind, Runnable callback) {
    String name = formatName(group, kind);
    fileNames.add(name);
    createFiles(List.of(name), callback);
  }

  private void createFiles(List<String> names, Runnable callback) {
    writer.submitTask(
        () -> {
          for (String name : names) {
            directory.openFile(name).close();
          }
          directory.sync();
          context.execute(callback);
        });
  }

  /** Removes the marks of the replicas that have recovered. */
  public void removeEndedMarks(Map<Integer, ? extends MarkedReplica> replicasByGroup) {
    if (fileNames.isEmpty() && logFileNames.isEmpty()) {
      return;
    }
    replicasByGroup.forEach(
        (group, replica) -> {
          for (Kind kind : Kind.values()) {
            // mutation rollback-dormant-mark: replace `!replica.getRaft().hasParticipated()` with
            // `true`
            boolean applies =
                switch (kind) {
                  case NEW, ADDED, COPIED, QUARANTINED, INCONSISTENT -> true;
                  case LOST, OUTDATED -> replica.getRaft().isLost();
                  case UNVERIFIED, RELOCATED -> replica.getRaft().isRecovering();
                  case DORMANT -> !replica.getRaft().hasParticipated();
                  case DAMAGED -> replica.isDamaged();
                  case ERASED -> replica.getRaft().getStoreState().isErased();
                };
            if (!applies && hasMark(group, kind)) {
              removeMark(group, kind);
              // The replica of a wiped directory has both LOST and OUTDATED, and counts once.
              if (kind == Kind.DAMAGED
                  || kind == Kind.OUTDATED
                  || (kind == Kind.LOST && !hasMark(group, Kind.OUTDATED))) {
                context.countEvent(LoopEvent.REPLICA_REPAIRED);
              }
            }
          }
        });
  }

  public void removeMark(int group, Kind kind) {
    removeFile(formatName(group, kind));
  }

  private void removeFile(String name) {
    removeFile(name, directory, fileNames);
    removeFile(name, logDirectory, logFileNames);
  }

  private void removeFile(String name, LogDirectory source, Set<String> sourceNames) {
    if (sourceNames.remove(name)) {
      writer.submitTask(
          () -> {
            source.deleteFile(name);
            source.sync();
          });
    }
  }

  /** Runs callback on the loop once all earlier changes are durable. */
  public void sync(Runnable callback) {
    writer.submitTask(() -> context.execute(callback));
  }

  /** Waits for a running write. */
  void close() {
    backgroundTasks.close();
  }

  private boolean isSiblingMark(String name) {
    Integer group = parseGroup(name);
    return group != null && !context.getIdentity().ownsGroup(group);
  }

  private static @Nullable Integer parseGroup(String name) {
    return Ints.tryParse(name.substring(0, Math.max(0, name.indexOf('.'))));
  }

  public static String formatName(int group, Kind kind) {
    return group + formatSuffix(kind);
  }

  private static String formatSuffix(Kind kind) {
    return "." + kind.name().toLowerCase(Locale.ROOT);
  }
}
