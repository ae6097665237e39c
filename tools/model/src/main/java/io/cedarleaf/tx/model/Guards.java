package io.cedarleaf.tx.model;

import static io.cedarleaf.tx.model.Encoding.ABSENT;
import static io.cedarleaf.tx.model.Encoding.ATTEMPTS_PER_TERM;
import static io.cedarleaf.tx.model.Encoding.SHRUNK;
import static io.cedarleaf.tx.model.Encoding.STAGED;
import static io.cedarleaf.tx.model.ProtocolModel.isEnabled;

/**
 * The conditions under which a leader may validate, commit record, settle and read. Changes no
 * state.
 */
final class Guards {
  private final State state;
  private final Scenario scenario;

  Guards(State state) {
    this.state = state;
    scenario = state.scenario;
  }

  boolean isObstructed(Leader leader, int id) {
    boolean countsChecks = isEnabled(Rule.CHECK_INTENTS);
    for (int holder = 0; holder < scenario.transactionCount; holder++) {
      Intent intent = leader.intents[holder];
      if (intent != null
          && intent.attempt() != STAGED
          && scenario.isIncompatible(holder, id, leader.shard, countsChecks)) return true;
    }
    for (Message entry : leader.proposed) {
      if (entry.kind() == Kind.VALIDATE
          && isEnabled(Rule.VALIDATION_COUNTS_PROPOSED)
          && scenario.isIncompatible(entry.id(), id, leader.shard, countsChecks)) return true;
      if (entry.kind() == Kind.COMMIT_RECORD
          && isEnabled(Rule.VALIDATION_COUNTS_COMMIT_RECORDS)
          && scenario.isIncompatible(entry.id(), id, leader.shard, true)) return true;
    }
    return false;
  }

  /** Returns a key on leader's shard whose version differs from the expected version, or -1. */
  int findConflictingKey(Leader leader, int id) {
    for (int key = 0; key < scenario.keyCount; key++)
      if (scenario.keyShard[key] == leader.shard
          && scenario.hasExpectedVersion(id, key)
          && state.getVersion(leader.appliedTimestamp, key, Integer.MAX_VALUE, -1)
              != state.expectedVersion[state.getSlot(id, key)]) return key;
    return -1;
  }

  boolean canReceive(Leader leader, Message request) {
    if (request.kind() == Kind.STAGE) return leader.isCurrent();
    if (isObstructed(leader, request.id())) return false;
    // A deposed leader cannot commit an entry, so its only possible reply is a conflict.
    return leader.isCurrent()
        || !isEnabled(Rule.CONFLICT_CONFIRMATION) && findConflictingKey(leader, request.id()) >= 0;
  }

  /**
   * Returns the COMMIT_RECORD entry for the live attempt of id, or null while a reply or the oracle
   * timestamp is missing.
   */
  Message buildCommitRecord(Leader leader, int id, boolean usesLastReply) {
    if (leader.attemptTimestamp[id] == 0) return null;
    int timestamp = Math.max(leader.attemptTimestamp[id], leader.floor + 1), indexes = 0;
    for (int shard = 0; shard < scenario.shardCount; shard++) {
      if (!scenario.isParticipant(id, shard)) continue;
      Message reply = null;
      for (Message message : state.network)
        if (message.kind() == Kind.VALIDATED
            && message.id() == id
            && message.shard() == shard
            && message.attempt() == leader.liveAttempt[id]
            && (reply == null || message.index() > reply.index() == usesLastReply)) reply = message;
      if (reply == null) return null;
      timestamp = Math.max(timestamp, reply.timestamp());
      indexes |= (isEnabled(Rule.RECORD_LOG_INDEX) ? reply.index() : reply.attempt()) << 8 * shard;
    }
    return new Message(
        Kind.COMMIT_RECORD, id, leader.liveAttempt[id], leader.shard, indexes, timestamp);
  }

  private static int getNamedIndex(Leader home, int id, int shard) {
    return home.participantIndexes[id] >> 8 * shard & 0xFF;
  }

  static boolean isNamed(Leader home, int id, int shard, Intent intent) {
    return intent != null
        && intent.attempt() != STAGED
        && home.participantIndexes[id] != SHRUNK
        && getNamedIndex(home, id, shard)
            == (isEnabled(Rule.RECORD_LOG_INDEX) ? intent.index() : intent.attempt());
  }

  /**
   * Returns home's answer about intent, PUSHED for a live attempt, or null if it gives no answer
   * yet.
   */
  Kind getSettleAnswer(Leader home, int id, int shard, Intent intent) {
    if (!home.serving && isEnabled(Rule.SETTLE_SERVING_RULE)) return null;
    if (home.term < intent.attempt() / ATTEMPTS_PER_TERM && isEnabled(Rule.SETTLE_TERM_RULE))
      return null;
    if (intent.attempt() == STAGED) return home.outcome[id] == ABSENT ? null : Kind.DROP_STAGED;
    if (home.outcome[id] > 0 && isNamed(home, id, shard, intent)) return Kind.COMMIT_INTENT;
    if (home.outcome[id] > 0 && home.participantIndexes[id] == SHRUNK)
      return Kind.DROP_AFTER_SHRINK;
    if (home.outcome[id] != ABSENT) return Kind.DROP_INTENT;
    // A leader that is not serving yet does not track the entries of earlier terms.
    if (home.serving && home.hasProposed(Kind.COMMIT_RECORD, id))
      return isEnabled(Rule.SETTLE_WAITS_FOR_COMMIT_RECORD) ? null : Kind.PUSHED;
    return home.liveAttempt[id] == intent.attempt() ? Kind.PUSHED : Kind.DEAD_ATTEMPT;
  }

  static boolean isTarget(Message resolution, Intent intent) {
    if (intent == null) return false;
    if (resolution.kind() == Kind.DROP_STAGED)
      return intent.attempt() == STAGED || !isEnabled(Rule.SWEEP_ONLY_STAGED);
    return intent.attempt() == resolution.attempt()
        && (intent.index() == resolution.index() || !isEnabled(Rule.RESOLUTION_LOG_INDEX));
  }

  /** Returns whether, for every participant of id, some leader can acknowledge the resolution. */
  boolean canShrink(Leader home, int id) {
    for (int shard = 0; shard < scenario.shardCount; shard++) {
      if (!scenario.isParticipant(id, shard)) continue;
      boolean acknowledged = false, checksIndex = isEnabled(Rule.ACKNOWLEDGE_APPLIED_INDEX);
      for (Leader leader : state.leaders[shard]) {
        boolean applied =
            isEnabled(Rule.RECORD_LOG_INDEX)
                ? leader.appliedIndex >= getNamedIndex(home, id, shard)
                : leader.isCurrent();
        acknowledged |=
            leader.serving
                && (applied || !checksIndex)
                && !isNamed(home, id, shard, leader.intents[id]);
      }
      if (!acknowledged) return false;
    }
    return true;
  }

  /**
   * Returns the commit timestamps that a read of key at timestamp finds, or null if it must wait.
   */
  int[] evaluateRead(Leader leader, int key, int timestamp) {
    if (timestamp > leader.confirmedTimestamp && isEnabled(Rule.READ_CONFIRMATION)) return null;
    for (Message entry : leader.proposed)
      if (scenario.isWrite(entry.id(), key)
          && entry.timestamp() <= timestamp
          && (entry.kind() == Kind.COMMIT_RECORD && isEnabled(Rule.READ_WAITS_FOR_COMMIT_RECORD)
              || entry.kind() == Kind.VALIDATE && isEnabled(Rule.READ_WAITS_FOR_VALIDATION)))
        return null;
    int[] found = leader.appliedTimestamp.clone();
    for (int id = 0; id < scenario.transactionCount; id++) {
      if (!isReadObstructed(leader, id, key, timestamp)) continue;
      boolean skipped = false, committed = false;
      for (Message answer : state.network) {
        if (answer.id() != id
            || answer.shard() != leader.shard
            || !isTarget(answer, leader.intents[id])) continue;
        switch (answer.kind()) {
          case PUSHED -> skipped |= answer.timestamp() >= timestamp;
          case DROP_INTENT, DEAD_ATTEMPT -> skipped = true;
          case DROP_AFTER_SHRINK -> skipped |= !isEnabled(Rule.SHRUNK_RECORD_WAIT);
          case COMMIT_INTENT -> {
            committed = true;
            found[id] = answer.timestamp();
          }
          default -> {}
        }
      }
      if (!skipped && !committed) return null;
      // If both answers are in flight, the one that skips the intent is the one that can violate
      // an invariant.
      if (skipped) found[id] = leader.appliedTimestamp[id];
    }
    return found;
  }

  boolean isReadObstructed(Leader leader, int id, int key, int timestamp) {
    Intent intent = leader.intents[id];
    return intent != null
        && intent.attempt() != STAGED
        && scenario.isWrite(id, key)
        && intent.minCommitTimestamp() <= timestamp;
  }
}
