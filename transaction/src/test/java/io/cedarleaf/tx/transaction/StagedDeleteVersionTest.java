package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;

import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

/** A staged condition whose expected version is the commit timestamp of a deletion. */
class StagedDeleteVersionTest extends Scenario {
  @Test
  @DetectsMutation(
      name = "condition-deletion-registration",
      rule = "A staged condition on a deletion's version retains its tombstone.")
  void staysCheckableUntilTransactionEnds() {
    commit(HOME, put(KEY, OLD, ANY));
    long deleteTimestamp = commit(HOME, delete(KEY, ANY));
    Step reference = stage(0, put(KEY, NEW, ofTimestamp(deleteTimestamp)));
    cluster.advanceMillis(60_000);
    // Like a restart, this removes the tombstone from the record index.
    participant.getLeader().store.invalidateHeads();

    PendingResponse write = startCommit(id, reference);

    write.awaitCommit();
  }

  @Test
  void stagesAConditionOnAnOldValueThatADeletingTransactionWrote() {
    commit(HOME, put(OTHER_KEY, OLD, ANY));
    long version = commit(HOME, put(KEY, OLD, ANY), delete(OTHER_KEY, ANY));
    cluster.advanceMillis(60_000);

    startCommit(id, stage(0, put(KEY, NEW, ofTimestamp(version)))).awaitCommit();
  }
}
