package io.cedarleaf.tx.storage.mvcc;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.SlotSet;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import java.io.IOException;
import java.util.Arrays;

/**
 * One paced pass of a replica over its rows, which deletes those of the slots that it has handed
 * over. A restart repeats an unfinished pass.
 */
final class MovedRowDeleter {
  private static final int STEP_BYTES = 128 << 10;
  private static final long STEP_DELAY_NANOS = 20_000_000;
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  final SlotSet ownedSlots;

  private final GroupKeys keys;
  private final AsyncStore store;
  private final StorageEnvironment environment;
  private final ByteString modulus;
  private final RowScan scan;
  private boolean isStopped;
  private boolean isRunning;
  private boolean hasUnreportedPass;

  MovedRowDeleter(
      GroupKeys keys, AsyncStore store, StorageEnvironment environment, SlotSet ownedSlots) {
    this.keys = keys;
    this.store = store;
    this.environment = environment;
    this.ownedSlots = ownedSlots;
    this.modulus = ByteString.copyFrom(Ints.toByteArray(ownedSlots.modulus()));
    this.scan = new RowScan(keys);
  }

  void start() {
    store.loadPoint(
        view ->
            Arrays.equals(
                view.getValue(Table.METADATA, keys.createCleanedModulusKey()),
                modulus.toByteArray()),
        isCleaned -> {
          if (!isCleaned) {
            isRunning = true;
            runStep();
          }
        });
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Returns true once after a pass has ended. */
  boolean pollFinishedPass() {
    boolean hasFinished = hasUnreportedPass;
    hasUnreportedPass = false;
    return hasFinished;
  }

  void stop() {
    isStopped = true;
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    if (store.getBacklogBytes() > MAX_BACKLOG_BYTES || !store.hasRoomForDeletions()) {
      environment.schedule(STEP_DELAY_NANOS, this::runStep);
    } else {
      store.loadOrdered(keys.createEnd(), this::findDeletes, this::finishStep);
    }
  }

  private WriteBatch findDeletes(View snapshot) throws IOException {
    var deletes = new WriteBatch();
    scan.visitRows(
        snapshot,
        STEP_BYTES,
        (table, key, _) -> {
          // mutation split-delete-moved-rows: delete statement
          if (!SlotView.includesRow(ownedSlots, table, key)) {
            deletes.addDelete(table, key);
          }
          return 0;
        });
    return deletes;
  }

  private void finishStep(WriteBatch deletes) {
    if (isStopped) {
      return;
    }
    store.openWrites().addWrites(deletes);
    if (scan.isFinished()) {
      isRunning = false;
      hasUnreportedPass = true;
      store.openWrites().addPut(Table.METADATA, keys.createCleanedModulusKey(), modulus);
    } else {
      environment.schedule(STEP_DELAY_NANOS, this::runStep);
    }
  }
}
