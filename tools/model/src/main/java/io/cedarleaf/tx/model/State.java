package io.cedarleaf.tx.model;

import static io.cedarleaf.tx.model.Encoding.STAGED;
import static io.cedarleaf.tx.model.Encoding.mixHash;

import java.util.ArrayList;
import java.util.List;

/** One state of the whole system. */
final class State implements Cloneable {
  final Scenario scenario;

  /**
   * Indexed by shard and term - 1. Leaders are shared between states and copied before a change.
   */
  Leader[][] leaders;

  /** A set of messages. A lost message is one that is never delivered. */
  ArrayList<Message> network = new ArrayList<>();

  int latestTimestamp,
      remainingElectionCount,
      remainingDuplicateCount,
      remainingRetryCount,
      remainingFenceCount;

  /**
   * One bit per transaction, then per reader: latestTimestamp was issued after it began to wait.
   */
  int sharedTimestampMask;

  int[] attemptCount, expectedVersion, readTimestamp, readTerm;
  // History variables, used by the invariants.
  int[] finalOutcome, timestampBeforeStart, stagedShardMask;
  int maxAcknowledgedTimestamp;
  List<String> trace;

  State(Scenario scenario) {
    this.scenario = scenario;
    int count = scenario.transactionCount;
    leaders = new Leader[scenario.shardCount][1];
    for (int shard = 0; shard < scenario.shardCount; shard++) {
      Leader leader = leaders[shard][0] = new Leader();
      leader.shard = shard;
      leader.outcome = new int[count];
      leader.participantIndexes = new int[count];
      leader.appliedTimestamp = new int[count];
      leader.intents = new Intent[count];
      leader.liveAttempt = new int[count];
      leader.attemptTimestamp = new int[count];
      for (int id = 0; id < count; id++)
        if (scenario.staged[id] && scenario.isParticipant(id, shard))
          send(new Message(Kind.STAGE, id, STAGED, shard, 0, 0));
    }
    attemptCount = new int[count];
    expectedVersion = new int[count * scenario.keyCount];
    readTimestamp = new int[scenario.readers.length];
    readTerm = new int[scenario.readers.length * scenario.keyCount];
    finalOutcome = new int[count];
    timestampBeforeStart = new int[count + scenario.readers.length];
    stagedShardMask = new int[count];
    remainingElectionCount = scenario.maxElectionCount;
    remainingDuplicateCount = scenario.maxDuplicateCount;
    remainingRetryCount = scenario.maxRetryCount;
    remainingFenceCount = scenario.maxFenceCount;
  }

  State createCopy() {
    try {
      State copy = (State) clone();
      copy.leaders = leaders.clone();
      copy.network = new ArrayList<>(network);
      copy.attemptCount = attemptCount.clone();
      copy.expectedVersion = expectedVersion.clone();
      copy.readTimestamp = readTimestamp.clone();
      copy.readTerm = readTerm.clone();
      copy.finalOutcome = finalOutcome.clone();
      copy.timestampBeforeStart = timestampBeforeStart.clone();
      copy.stagedShardMask = stagedShardMask.clone();
      return copy;
    } catch (CloneNotSupportedException exception) {
      throw new AssertionError(exception);
    }
  }

  long computeHash() {
    long hash =
        mixHash(
            2,
            new int[] {
              latestTimestamp,
              remainingElectionCount,
              remainingDuplicateCount,
              remainingRetryCount,
              remainingFenceCount,
              sharedTimestampMask,
              maxAcknowledgedTimestamp
            });
    for (int[] values :
        new int[][] {
          attemptCount,
          expectedVersion,
          readTimestamp,
          readTerm,
          finalOutcome,
          timestampBeforeStart,
          stagedShardMask
        }) hash = mixHash(hash, values);
    for (Leader[] group : leaders)
      for (Leader leader : group) hash = mixHash(hash, leader.computeHash());
    long networkHash = 0;
    for (Message message : network) networkHash += message.computeHash();
    return mixHash(hash, networkHash);
  }

  Leader getCurrentLeader(int shard) {
    return leaders[shard][leaders[shard].length - 1];
  }

  Leader getMutableLeader(int shard, int term) {
    leaders[shard] = leaders[shard].clone();
    return leaders[shard][term - 1] = leaders[shard][term - 1].createCopy();
  }

  int getSlot(int id, int key) {
    return id * scenario.keyCount + key;
  }

  void appendTrace(String label, Object value) {
    if (trace != null) trace.add(trace.removeLast() + " " + label + value);
  }

  void send(Message message) {
    if (!network.contains(message)) network.add(message);
    appendTrace("sends ", message);
  }

  void propose(Leader leader, Message entry) {
    leader.proposed.add(entry);
    appendTrace("proposes ", entry);
  }

  int fetchTimestamp(boolean shared) {
    if (!shared) {
      latestTimestamp += scenario.timestampGap;
      if (scenario.sharesTimestamps) sharedTimestampMask = -1;
    }
    appendTrace("oracleTimestamp=", latestTimestamp);
    return latestTimestamp;
  }

  /**
   * Returns the highest of timestamps, at most limit, among the writers of key other than
   * excludedId.
   */
  int getVersion(int[] timestamps, int key, int limit, int excludedId) {
    int version = 0;
    for (int id = 0; id < timestamps.length; id++)
      if (id != excludedId && scenario.isWrite(id, key) && timestamps[id] <= limit)
        version = Math.max(version, timestamps[id]);
    return version;
  }
}
