package io.cedarleaf.tx.model;

import static io.cedarleaf.tx.model.Encoding.NOT_DEPOSED;
import static io.cedarleaf.tx.model.Encoding.mixHash;
import static io.cedarleaf.tx.model.ProtocolModel.isEnabled;

import java.util.ArrayList;

/**
 * The leader of one shard in one term. The current leader's applied state is the shard's committed
 * state.
 */
final class Leader {
  // Replicated state.
  int[] outcome, participantIndexes, appliedTimestamp;
  Intent[] intents;
  int appliedIndex, maxAppliedTimestamp;
  // Volatile state.
  int shard, term = 1, floor;
  boolean serving = true;

  /**
   * The oracle's latest timestamp when this leader was deposed: the highest that it can have
   * confirmed.
   */
  int confirmedTimestamp = NOT_DEPOSED;

  /** How many of a deposed leader's proposed entries its successor kept. It may apply them late. */
  int retainedEntryCount;

  int[] liveAttempt, attemptTimestamp;
  ArrayList<Message> proposed = new ArrayList<>();
  long cachedHash;

  boolean isCurrent() {
    return confirmedTimestamp == NOT_DEPOSED;
  }

  boolean hasProposed(Kind kind, int id) {
    for (Message entry : proposed) if (entry.kind() == kind && entry.id() == id) return true;
    return false;
  }

  void endAttempt(int id) {
    liveAttempt[id] = attemptTimestamp[id] = 0;
  }

  Leader createCopy() {
    var copy = new Leader();
    copy.outcome = outcome.clone();
    copy.participantIndexes = participantIndexes.clone();
    copy.appliedTimestamp = appliedTimestamp.clone();
    copy.intents = intents.clone();
    copy.appliedIndex = appliedIndex;
    copy.maxAppliedTimestamp = maxAppliedTimestamp;
    copy.shard = shard;
    copy.term = term;
    copy.floor = floor;
    copy.serving = serving;
    copy.confirmedTimestamp = confirmedTimestamp;
    copy.retainedEntryCount = retainedEntryCount;
    copy.liveAttempt = liveAttempt.clone();
    copy.attemptTimestamp = attemptTimestamp.clone();
    copy.proposed.addAll(proposed);
    return copy;
  }

  long computeHash() {
    if (cachedHash != 0) return cachedHash;
    long hash =
        mixHash(
            1,
            new int[] {
              shard,
              term,
              floor,
              serving ? 1 : 0,
              confirmedTimestamp,
              retainedEntryCount,
              appliedIndex,
              isEnabled(Rule.NEW_LEADER_FLOOR) ? 0 : maxAppliedTimestamp
            });
    for (int[] values :
        new int[][] {outcome, participantIndexes, appliedTimestamp, liveAttempt, attemptTimestamp})
      hash = mixHash(hash, values);
    for (Intent intent : intents)
      hash =
          mixHash(
              hash,
              intent == null
                  ? -1
                  : intent.attempt() << 20 | intent.index() << 12 | intent.minCommitTimestamp());
    for (Message entry : proposed) hash = mixHash(hash, entry.computeHash());
    return cachedHash = hash;
  }
}
