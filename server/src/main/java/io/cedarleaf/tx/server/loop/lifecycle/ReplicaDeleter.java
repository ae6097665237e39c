package io.cedarleaf.tx.server.loop.lifecycle;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;
import io.cedarleaf.tx.storage.mvcc.ReplicaStore;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** Deletes the rows, the log and the marks of the replicas that one loop no longer holds. */
final class ReplicaDeleter {
  private final LoopContext context;
  private final LoopDisk disk;
  private final IntPredicate isStoreInUse;
  private final IntConsumer deletionListener;
  private final Set<Integer> deletingGroups = new TreeSet<>();

  /** The stores of deletingGroups that still have their rows. */
  private final Map<Integer, ReplicaStore> obsoleteStores = new TreeMap<>();

  private boolean flushing;

  /** deletionListener gets each group once its deletion is durable. */
  ReplicaDeleter(
      LoopContext context, LoopDisk disk, IntPredicate isStoreInUse, IntConsumer deletionListener) {
    this.context = context;
    this.disk = disk;
    this.isStoreInUse = isStoreInUse;
    this.deletionListener = deletionListener;
  }

  Set<Integer> getGroups() {
    return Collections.unmodifiableSet(deletingGroups);
  }

  void deleteLater(int group, ReplicaStore store) {
    deletingGroups.add(group);
    obsoleteStores.put(group, store);
  }

  /**
   * Deletes rows, and once that is durable the log, whose presence marks an unfinished deletion.
   */
  void deleteObsoleteStores() {
    if (flushing || obsoleteStores.isEmpty()) {
      return;
    }
    List<Integer> groups =
        obsoleteStores.keySet().stream().filter(g -> !isStoreInUse.test(g)).toList();
    if (groups.isEmpty()) {
      return;
    }
    groups.forEach(group -> requireNonNull(obsoleteStores.remove(group)).deleteAllRows());
    flushing = true;
    disk.getStore()
        .flush(
            () -> {
              flushing = false;
              groups.forEach(disk.getLog()::removeGroup);
              disk.getLog().sync(() -> groups.forEach(this::finishDeletion));
            });
  }

  private void finishDeletion(int group) {
    deletingGroups.remove(group);
    for (Kind kind : Kind.values()) {
      // A newer map may already have added the replica again.
      if (kind != Kind.ADDED) {
        disk.getMarks().removeMark(group, kind);
      }
    }
    context.countEvent(LoopEvent.REPLICA_DELETED);
    deletionListener.accept(group);
  }
}
