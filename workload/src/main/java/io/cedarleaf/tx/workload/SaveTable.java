package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** Every save that one generator sent, by save index, with its outcome. Thread-safe. */
final class SaveTable {
  private static final int MAX_SAVE_COUNT = 1_000_000_000;
  private static final int USER_AND_COUNTER = 0;
  private static final int ID_HIGH = 1;
  private static final int ID_LOW = 2;
  private static final int COMMIT_TIMESTAMP = 3;

  private final LongTable saves = new LongTable(4, MAX_SAVE_COUNT);
  private final AtomicLongArray preloadVersions;
  private final AtomicLongArray noteVersions;
  private final AtomicLong highestCommitTimestamp = new AtomicLong();

  SaveTable(int userCount) {
    preloadVersions = new AtomicLongArray(userCount);
    noteVersions = new AtomicLongArray(userCount);
  }

  void recordPreload(int[] userIndexes, long commitTimestamp) {
    for (int userIndex : userIndexes) {
      preloadVersions.set(userIndex, commitTimestamp);
      recordNoteVersion(userIndex, commitTimestamp);
    }
  }

  /** Returns the index of the new save. */
  int addSave(int userIndex, int counterIndex, TransactionId id) {
    return saves.appendRow(
        (long) userIndex << Integer.SIZE | counterIndex, id.getHigh(), id.getLow());
  }

  void recordCommit(int saveIndex, long commitTimestamp) {
    saves.setValue(saveIndex, COMMIT_TIMESTAMP, commitTimestamp);
    recordNoteVersion(getUserIndex(saveIndex), commitTimestamp);
  }

  /** Returns the highest commit timestamp acknowledged so far. */
  long getHighestCommitTimestamp() {
    return highestCommitTimestamp.get();
  }

  /** Returns the version of the last acknowledged write, or 0 if there is none. */
  long getNoteVersion(int userIndex) {
    return noteVersions.get(userIndex);
  }

  /** Returns 0 if the note was not preloaded. */
  long getPreloadVersion(int userIndex) {
    return preloadVersions.get(userIndex);
  }

  int getSaveCount() {
    return saves.getRowCount();
  }

  int getUserIndex(int saveIndex) {
    return (int) (saves.getValue(saveIndex, USER_AND_COUNTER) >> Integer.SIZE);
  }

  int getCounterIndex(int saveIndex) {
    return (int) saves.getValue(saveIndex, USER_AND_COUNTER);
  }

  TransactionId getTransactionId(int saveIndex) {
    return TransactionIds.createId(
        saves.getValue(saveIndex, ID_HIGH), saves.getValue(saveIndex, ID_LOW));
  }

  /** Returns 0 unless the save committed. */
  long getCommitTimestamp(int saveIndex) {
    return saves.getValue(saveIndex, COMMIT_TIMESTAMP);
  }

  private void recordNoteVersion(int userIndex, long commitTimestamp) {
    noteVersions.set(userIndex, commitTimestamp);
    highestCommitTimestamp.accumulateAndGet(commitTimestamp, Math::max);
  }
}
