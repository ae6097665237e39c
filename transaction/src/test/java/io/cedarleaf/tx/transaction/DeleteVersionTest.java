package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_SNAPSHOT_EXPIRED;

import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commit timestamp of a delete as its key's version. */
class DeleteVersionTest extends Scenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsUntilNextWrite(boolean invalidatesHeads) {
    cluster.invalidatesHeads = invalidatesHeads;
    Version written = ofTimestamp(commit(HOME, put(KEY, OLD, ABSENT)));
    Version deleted = ofTimestamp(commit(HOME, delete(KEY, written)));

    startCommit(HOME, put(KEY, NEW, written)).awaitConflict();
    startCommit(HOME, put(OTHER_KEY, NEW, deleted)).awaitConflict();
    commit(HOME, put(KEY, NEW, deleted));
    commit(HOME, delete(KEY, ANY));
    startCommit(HOME, put(KEY, NEW, deleted)).awaitConflict();
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "condition-erased-deletion",
      rule = "The version of an erased deletion expires.")
  void expiresAfterTombstoneIsCollected(int homeShard) {
    for (int count = 0; count < 3; count++) {
      Version written = ofTimestamp(commit(homeShard, put(KEY, OLD, ABSENT)));
      Version deleted = ofTimestamp(commit(homeShard, delete(KEY, ANY)));
      collectTombstones();

      startCommit(HOME, put(KEY, NEW, deleted)).awaitAbort(ABORT_REASON_SNAPSHOT_EXPIRED);
      startCommit(HOME, put(KEY, NEW, written)).awaitConflict();
    }
  }

  @Test
  @DetectsMutation(
      name = "condition-participant-deletion",
      rule = "A participant's deletion makes the commit timestamp odd.")
  void expiresAfterTheTombstoneOfAStagedDeleteIsCollected() {
    commit(HOME, put(KEY, OLD, ABSENT));
    Version deleted = ofTimestamp(startCommit(id, stage(0, delete(KEY, ANY))).awaitCommit());
    collectTombstones();

    startCommit(HOME, put(KEY, NEW, deleted)).awaitAbort(ABORT_REASON_SNAPSHOT_EXPIRED);
    commit(HOME, put(KEY, NEW, ABSENT));
    startCommit(HOME, put(KEY, NEW, deleted)).awaitConflict();
  }

  @Test
  void staleEditOfAnErasedStagedValueConflicts() {
    Version written = ofTimestamp(startCommit(id, stage(0, put(KEY, OLD, ABSENT))).awaitCommit());
    commit(HOME, delete(KEY, ANY));
    collectTombstones();

    startCommit(HOME, put(KEY, NEW, written)).awaitConflict();
  }

  private void collectTombstones() {
    cluster.advanceMillis(60_000);
    participant.getLeader().store.invalidateHeads();
  }
}
