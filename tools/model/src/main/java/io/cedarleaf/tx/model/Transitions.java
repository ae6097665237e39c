package io.cedarleaf.tx.model;

import static io.cedarleaf.tx.model.Encoding.ABORTED;
import static io.cedarleaf.tx.model.Encoding.ABSENT;
import static io.cedarleaf.tx.model.Encoding.ATTEMPTS_PER_TERM;
import static io.cedarleaf.tx.model.Encoding.READ_RETURNED;
import static io.cedarleaf.tx.model.Encoding.SHRUNK;
import static io.cedarleaf.tx.model.Encoding.STAGED;
import static io.cedarleaf.tx.model.Encoding.WAITING_FOR_TIMESTAMP;
import static io.cedarleaf.tx.model.ProtocolModel.isEnabled;

import java.util.Arrays;

/** Applies actions to a state, and has the invariants checked. */
final class Transitions {
  private final State state;
  private final Scenario scenario;
  private final Guards guards;
  private final Invariants invariants;

  Transitions(State state) {
    this.state = state;
    scenario = state.scenario;
    guards = new Guards(state);
    invariants = new Invariants(state);
  }

  void applyAction(Action action) {
    int id = action.id();
    if (state.trace != null)
      state.trace.add(
          (action.term() == 0
                  ? "client        "
                  : "shard=%d term=%d".formatted(action.shard(), action.term()))
              + " "
              + action.kind()
              + switch (action.kind()) {
                case APPLY_ENTRY, START_SERVING -> "";
                case ELECT_LEADER -> " surviving_entries=" + action.argument();
                case START_READER, FETCH_READ_TIMESTAMP -> " R" + id;
                case RECEIVE_READ, RETURN_READ -> " R" + id + " key=" + action.argument();
                default -> " T" + id;
              });
    Leader leader =
        action.term() == 0 ? null : state.getMutableLeader(action.shard(), action.term());
    switch (action.kind()) {
      case BEGIN_ATTEMPT -> beginAttempt(leader, id);
      case END_ATTEMPT -> leader.endAttempt(id);
      case FETCH_TIMESTAMP ->
          leader.attemptTimestamp[id] = state.fetchTimestamp(action.argument() == 1);
      case DELIVER -> {
        state.network.remove(action.message());
        receiveRequest(leader, action.message());
      }
      case DELIVER_AND_DUPLICATE -> {
        state.remainingDuplicateCount--;
        receiveRequest(leader, action.message());
      }
      case PROPOSE_COMMIT_RECORD -> {
        int key = guards.findConflictingKey(leader, id);
        if (key >= 0)
          abortOnConflict(
              leader,
              id,
              key,
              state.getVersion(leader.appliedTimestamp, key, Integer.MAX_VALUE, -1));
        else {
          leader.endAttempt(id);
          state.propose(leader, action.message());
        }
      }
      case ABORT_ON_CONFLICT ->
          abortOnConflict(leader, id, action.message().index(), action.message().timestamp());
      case GET_STATUS -> {
        state.remainingFenceCount--;
        leader.endAttempt(id);
        state.propose(leader, new Message(Kind.ABORT, id, 0, leader.shard, 0, 0));
      }
      case APPLY_ENTRY -> {
        if (!leader.isCurrent()) leader.retainedEntryCount--;
        applyEntry(leader, leader.proposed.removeFirst());
        invariants.checkDurability();
      }
      case SETTLE -> state.send(action.message());
      case PUSH -> {
        if (isEnabled(Rule.PUSH_RAISES_FLOOR))
          leader.floor = Math.max(leader.floor, action.message().timestamp());
        state.send(action.message());
      }
      case PROPOSE_RESOLUTION -> state.propose(leader, action.message());
      case PROPOSE_SHRINK ->
          state.propose(leader, new Message(Kind.SHRINK, id, 0, leader.shard, 0, 0));
      case ELECT_LEADER -> electLeader(leader, action.argument());
      case START_SERVING -> {
        leader.floor =
            isEnabled(Rule.NEW_LEADER_FLOOR)
                ? state.fetchTimestamp(false)
                : leader.maxAppliedTimestamp;
        leader.serving = true;
      }
      case START_READER -> {
        state.timestampBeforeStart[scenario.transactionCount + id] = state.maxAcknowledgedTimestamp;
        state.sharedTimestampMask &= ~(1 << scenario.transactionCount + id);
        state.readTimestamp[id] = WAITING_FOR_TIMESTAMP;
        if (!scenario.sharesTimestamps) fetchReadTimestamp(id, false);
      }
      case FETCH_READ_TIMESTAMP -> fetchReadTimestamp(id, action.argument() == 1);
      case RECEIVE_READ -> {
        leader.floor = Math.max(leader.floor, state.readTimestamp[id]);
        state.readTerm[state.getSlot(id, action.argument())] = leader.term;
      }
      case RETURN_READ -> {
        invariants.checkRead(
            id,
            action.argument(),
            guards.evaluateRead(leader, action.argument(), state.readTimestamp[id]));
        state.readTerm[state.getSlot(id, action.argument())] = READ_RETURNED;
        state.maxAcknowledgedTimestamp =
            Math.max(state.maxAcknowledgedTimestamp, state.readTimestamp[id]);
      }
    }
    state.network.removeIf(this::isObsolete);
  }

  private void receiveRequest(Leader leader, Message request) {
    int id = request.id();
    int key = request.kind() == Kind.VALIDATE ? guards.findConflictingKey(leader, id) : -1;
    if (key >= 0)
      state.send(
          new Message(
              Kind.CONFLICT,
              id,
              request.attempt(),
              leader.shard,
              key,
              state.getVersion(leader.appliedTimestamp, key, Integer.MAX_VALUE, -1)));
    else
      state.propose(
          leader,
          new Message(
              request.kind(),
              id,
              request.attempt(),
              leader.shard,
              0,
              request.kind() == Kind.VALIDATE ? leader.floor + 1 : 0));
  }

  private void abortOnConflict(Leader leader, int id, int key, int currentVersion) {
    int expected = state.expectedVersion[state.getSlot(id, key)];
    if (state.getVersion(state.finalOutcome, key, Integer.MAX_VALUE, -1) == expected)
      throw new Violation(
          "false conflict",
          "T%d key=%d expected_version=%d is current, reported current_version=%d",
          id,
          key,
          expected,
          currentVersion);
    leader.endAttempt(id);
    state.propose(leader, new Message(Kind.ABORT, id, 0, leader.shard, 0, 0));
  }

  /**
   * Returns whether message can never enable an action again. Removing it reduces the state count.
   */
  private boolean isObsolete(Message message) {
    if (message.kind() == Kind.STAGE || message.kind() == Kind.VALIDATE) return false;
    if (message.kind() == Kind.VALIDATED || message.kind() == Kind.CONFLICT)
      return state.getCurrentLeader(scenario.home[message.id()]).liveAttempt[message.id()]
          != message.attempt();
    if (!isEnabled(Rule.RESOLUTION_LOG_INDEX)) return false;
    for (Leader leader : state.leaders[message.shard()])
      if (Guards.isTarget(message, leader.intents[message.id()])) return false;
    return true;
  }

  private void beginAttempt(Leader leader, int id) {
    if (state.attemptCount[id]++ > 0) state.remainingRetryCount--;
    else {
      state.timestampBeforeStart[id] = state.maxAcknowledgedTimestamp;
      for (int key = 0; key < scenario.keyCount; key++)
        if (scenario.hasExpectedVersion(id, key))
          state.expectedVersion[state.getSlot(id, key)] =
              state.getVersion(state.finalOutcome, key, Integer.MAX_VALUE, -1);
    }
    state.sharedTimestampMask &= ~(1 << id);
    leader.liveAttempt[id] = leader.term * ATTEMPTS_PER_TERM + state.attemptCount[id];
    for (int shard = 0; shard < scenario.shardCount; shard++)
      if (scenario.isParticipant(id, shard))
        state.send(new Message(Kind.VALIDATE, id, leader.liveAttempt[id], shard, 0, 0));
  }

  private void fetchReadTimestamp(int reader, boolean shared) {
    state.readTimestamp[reader] = state.fetchTimestamp(shared);
    int acknowledged = state.timestampBeforeStart[scenario.transactionCount + reader];
    state.timestampBeforeStart[scenario.transactionCount + reader] = 0;
    if (state.readTimestamp[reader] < acknowledged)
      throw new Violation(
          "real-time order",
          "R%d timestamp=%d started after acknowledgment of timestamp=%d",
          reader,
          state.readTimestamp[reader],
          acknowledged);
  }

  private void electLeader(Leader deposed, int retainedEntryCount) {
    state.remainingElectionCount--;
    Leader elected = deposed.createCopy();
    deposed.confirmedTimestamp = state.latestTimestamp;
    deposed.retainedEntryCount = retainedEntryCount;
    elected.term++;
    elected.serving = false;
    elected.floor = 0;
    elected.proposed.subList(retainedEntryCount, elected.proposed.size()).clear();
    for (int id = 0; id < scenario.transactionCount; id++) elected.endAttempt(id);
    state.leaders[elected.shard] = Arrays.copyOf(state.leaders[elected.shard], elected.term);
    state.leaders[elected.shard][elected.term - 1] = elected;
  }

  private void applyEntry(Leader leader, Message entry) {
    state.appendTrace("", entry);
    int id = entry.id();
    Intent intent = leader.intents[id];
    switch (entry.kind()) {
      case STAGE -> {
        if (intent == null || !isEnabled(Rule.STAGE_KEEPS_VALIDATED))
          leader.intents[id] = new Intent(STAGED, 0, 0);
        state.stagedShardMask[id] |= 1 << leader.shard;
      }
      case VALIDATE -> {
        if (scenario.staged[id] && intent == null) return;
        if (intent == null
            || intent.attempt() < entry.attempt()
            || !isEnabled(
                intent.attempt() == entry.attempt()
                    ? Rule.IDEMPOTENT_VALIDATION
                    : Rule.ATTEMPT_ORDER))
          intent =
              leader.intents[id] =
                  new Intent(entry.attempt(), ++leader.appliedIndex, entry.timestamp());
        if (leader.serving && intent.attempt() == entry.attempt())
          state.send(
              new Message(
                  Kind.VALIDATED,
                  id,
                  intent.attempt(),
                  leader.shard,
                  intent.index(),
                  intent.minCommitTimestamp()));
      }
      case COMMIT_RECORD, ABORT -> {
        if (leader.outcome[id] != ABSENT && isEnabled(Rule.FIRST_OUTCOME_WINS)) return;
        leader.outcome[id] = entry.kind() == Kind.COMMIT_RECORD ? entry.timestamp() : ABORTED;
        leader.participantIndexes[id] = entry.index();
        invariants.acknowledgeOutcome(id, leader.outcome[id]);
        if (entry.kind() == Kind.COMMIT_RECORD) applySteps(leader, id, entry.timestamp());
      }
      case SHRINK -> leader.participantIndexes[id] = SHRUNK;
      default -> {
        if (!Guards.isTarget(entry, intent)) return;
        leader.intents[id] =
            entry.kind() == Kind.DEAD_ATTEMPT && scenario.staged[id]
                ? new Intent(STAGED, 0, 0)
                : null;
        if (entry.kind() == Kind.COMMIT_INTENT) applySteps(leader, id, entry.timestamp());
      }
    }
  }

  private void applySteps(Leader leader, int id, int timestamp) {
    boolean writes = false;
    for (int key = 0; key < scenario.keyCount; key++)
      writes |= scenario.keyShard[key] == leader.shard && scenario.isWrite(id, key);
    if (state.finalOutcome[id] != timestamp)
      throw new Violation(
          "outcome and data differ",
          "T%d applied at timestamp=%d, outcome=%d",
          id,
          timestamp,
          state.finalOutcome[id]);
    if (writes && leader.appliedTimestamp[id] != 0)
      throw new Violation("applied twice", "T%d shard=%d", id, leader.shard);
    leader.appliedTimestamp[id] = timestamp;
    if (!writes && !isEnabled(Rule.CHECK_RAISES_FLOOR)) return;
    leader.maxAppliedTimestamp = Math.max(leader.maxAppliedTimestamp, timestamp);
    leader.floor = Math.max(leader.floor, timestamp);
  }
}
