package io.cedarleaf.tx.model;

import static io.cedarleaf.tx.model.Encoding.ABORTED;
import static io.cedarleaf.tx.model.Encoding.ABSENT;
import static io.cedarleaf.tx.model.Encoding.PUT;
import static io.cedarleaf.tx.model.Encoding.READ_RETURNED;

/** Checks the safety properties against the history variables, and throws a Violation. */
final class Invariants {
  private final State state;
  private final Scenario scenario;

  Invariants(State state) {
    this.state = state;
    scenario = state.scenario;
  }

  /** Acknowledges at the commit point, the earliest possible time, and checks the history. */
  void acknowledgeOutcome(int id, int outcome) {
    if (state.finalOutcome[id] == outcome)
      return; // A deposed leader applied a committed entry late.
    if (state.finalOutcome[id] != ABSENT)
      throw new Violation(
          "outcome changed", "T%d from %d to %d", id, state.finalOutcome[id], outcome);
    state.finalOutcome[id] = outcome;
    int acknowledged = state.timestampBeforeStart[id];
    state.timestampBeforeStart[id] = 0;
    if (outcome == ABORTED) return;
    state.maxAcknowledgedTimestamp = Math.max(state.maxAcknowledgedTimestamp, outcome);
    if (outcome <= acknowledged)
      throw new Violation(
          "real-time order",
          "T%d timestamp=%d started after acknowledgment of timestamp=%d",
          id,
          outcome,
          acknowledged);
    for (int key = 0; key < scenario.keyCount; key++) {
      for (int other = 0; other < scenario.transactionCount; other++) {
        if (state.finalOutcome[other] <= 0 || !scenario.hasExpectedVersion(other, key)) continue;
        int expected = state.expectedVersion[state.getSlot(other, key)];
        if (other != id
            && scenario.steps[id][key] == PUT
            && scenario.steps[other][key] == PUT
            && expected == state.expectedVersion[state.getSlot(id, key)])
          throw new Violation(
              "shared predecessor",
              "T%d and T%d replace key=%d version=%d",
              id,
              other,
              key,
              expected);
        int actual = state.getVersion(state.finalOutcome, key, state.finalOutcome[other], other);
        if (actual != expected || actual == state.finalOutcome[other])
          throw new Violation(
              "stale check",
              "T%d timestamp=%d key=%d expected_version=%d version=%d",
              other,
              state.finalOutcome[other],
              key,
              expected,
              actual);
      }
      for (int reader = 0; reader < state.readTimestamp.length; reader++)
        if (scenario.isWrite(id, key)
            && state.readTerm[state.getSlot(reader, key)] == READ_RETURNED
            && outcome <= state.readTimestamp[reader])
          throw new Violation(
              "wrong snapshot",
              "T%d commits at timestamp=%d after R%d read key=%d at timestamp=%d",
              id,
              outcome,
              reader,
              key,
              state.readTimestamp[reader]);
    }
  }

  void checkRead(int reader, int key, int[] found) {
    int timestamp = state.readTimestamp[reader];
    for (int id = 0; id < scenario.transactionCount; id++) {
      if (!scenario.isWrite(id, key)) continue;
      boolean expected = state.finalOutcome[id] > 0 && state.finalOutcome[id] <= timestamp;
      if (expected != (found[id] > 0 && found[id] <= timestamp))
        throw new Violation(
            "wrong snapshot",
            "R%d key=%d timestamp=%d %s T%d with outcome=%d",
            reader,
            key,
            timestamp,
            expected ? "omits" : "includes",
            id,
            state.finalOutcome[id]);
    }
  }

  /**
   * Every committed write is applied or still has its named intent; no open transaction loses a
   * staged intent.
   */
  void checkDurability() {
    for (int id = 0; id < scenario.transactionCount; id++)
      for (int key = 0; key < scenario.keyCount; key++) {
        Leader leader = state.getCurrentLeader(scenario.keyShard[key]);
        if (state.finalOutcome[id] == ABSENT
            && (state.stagedShardMask[id] >> leader.shard & 1) == 1
            && leader.intents[id] == null)
          throw new Violation("lost staged intent", "T%d shard=%d", id, leader.shard);
        if (state.finalOutcome[id] > 0
            && scenario.isWrite(id, key)
            && leader.appliedTimestamp[id] == 0
            && !Guards.isNamed(
                state.getCurrentLeader(scenario.home[id]), id, leader.shard, leader.intents[id]))
          throw new Violation(
              "lost write",
              "T%d committed, but key=%d has neither its write nor the named intent",
              id,
              key);
      }
  }
}
