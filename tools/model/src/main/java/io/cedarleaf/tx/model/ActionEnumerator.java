package io.cedarleaf.tx.model;

import static io.cedarleaf.tx.model.Encoding.ABSENT;
import static io.cedarleaf.tx.model.Encoding.READ_RETURNED;
import static io.cedarleaf.tx.model.Encoding.WAITING_FOR_TIMESTAMP;
import static io.cedarleaf.tx.model.ProtocolModel.isEnabled;

import java.util.List;

/** Lists the actions that are enabled in a state. */
final class ActionEnumerator {
  private final State state;
  private final Scenario scenario;
  private final Guards guards;

  ActionEnumerator(State state) {
    this.state = state;
    scenario = state.scenario;
    guards = new Guards(state);
  }

  void listActions(List<Action> actions) {
    actions.clear();
    for (Leader[] group : state.leaders)
      for (Leader leader : group) listLeaderActions(leader, actions);
    for (int reader = 0; reader < state.readTimestamp.length; reader++) {
      if (state.readTimestamp[reader] == 0)
        actions.add(new Action(ActionKind.START_READER, 0, 0, reader, 0, null));
      if (state.readTimestamp[reader] != WAITING_FOR_TIMESTAMP) continue;
      for (int shared = 0;
          shared <= (state.sharedTimestampMask >> scenario.transactionCount + reader & 1);
          shared++)
        actions.add(new Action(ActionKind.FETCH_READ_TIMESTAMP, 0, 0, reader, shared, null));
    }
  }

  private static void addAction(
      List<Action> actions, ActionKind kind, Leader leader, int id, int argument, Message message) {
    actions.add(new Action(kind, leader.shard, leader.term, id, argument, message));
  }

  private void listLeaderActions(Leader leader, List<Action> actions) {
    if (leader.isCurrent()) {
      if (!leader.proposed.isEmpty())
        addAction(actions, ActionKind.APPLY_ENTRY, leader, 0, 0, null);
      else if (!leader.serving) addAction(actions, ActionKind.START_SERVING, leader, 0, 0, null);
      for (int retainedEntryCount = 0;
          state.remainingElectionCount > 0 && retainedEntryCount <= leader.proposed.size();
          retainedEntryCount++)
        addAction(actions, ActionKind.ELECT_LEADER, leader, 0, retainedEntryCount, null);
    } else if (leader.retainedEntryCount > 0 && state.leaders[leader.shard][leader.term].serving) {
      addAction(actions, ActionKind.APPLY_ENTRY, leader, 0, 0, null);
    }
    if (!leader.serving) return;
    for (int id = 0; id < scenario.transactionCount; id++) {
      if (scenario.home[id] == leader.shard) listCoordinatorActions(leader, id, actions);
      else if (leader.intents[id] != null) listSettleActions(leader, id, actions);
    }
    for (Message message : state.network) {
      if (message.shard() != leader.shard) continue;
      if ((message.kind() == Kind.STAGE || message.kind() == Kind.VALIDATE)
          && guards.canReceive(leader, message)) {
        addAction(actions, ActionKind.DELIVER, leader, message.id(), 0, message);
        if (state.remainingDuplicateCount > 0)
          addAction(actions, ActionKind.DELIVER_AND_DUPLICATE, leader, message.id(), 0, message);
      } else if (message.kind().isResolution()
          && leader.isCurrent()
          && !leader.proposed.contains(message)
          && Guards.isTarget(message, leader.intents[message.id()])) {
        addAction(actions, ActionKind.PROPOSE_RESOLUTION, leader, message.id(), 0, message);
      }
    }
    for (int reader = 0; reader < state.readTimestamp.length; reader++)
      for (int key = 0; key < scenario.keyCount && state.readTimestamp[reader] > 0; key++) {
        int term = state.readTerm[state.getSlot(reader, key)];
        if (scenario.keyShard[key] != leader.shard
            || scenario.readers[reader].charAt(key) != 'R'
            || term == READ_RETURNED) continue;
        if (term != leader.term)
          addAction(actions, ActionKind.RECEIVE_READ, leader, reader, key, null);
        else if (guards.evaluateRead(leader, key, state.readTimestamp[reader]) != null)
          addAction(actions, ActionKind.RETURN_READ, leader, reader, key, null);
      }
  }

  private void listCoordinatorActions(Leader leader, int id, List<Action> actions) {
    if (leader.outcome[id] != ABSENT) {
      if (leader.isCurrent()
          && leader.outcome[id] > 0
          && leader.participantIndexes[id] > 0
          && !leader.hasProposed(Kind.SHRINK, id)
          && guards.canShrink(leader, id))
        addAction(actions, ActionKind.PROPOSE_SHRINK, leader, id, 0, null);
      return;
    }
    if (state.remainingFenceCount > 0 && leader.isCurrent())
      addAction(actions, ActionKind.GET_STATUS, leader, id, 0, null);
    if (leader.liveAttempt[id] == 0) {
      if ((state.attemptCount[id] == 0 || state.remainingRetryCount > 0)
          && isStagingComplete(id)
          && !leader.hasProposed(Kind.COMMIT_RECORD, id)
          && !leader.hasProposed(Kind.ABORT, id))
        addAction(actions, ActionKind.BEGIN_ATTEMPT, leader, id, 0, null);
      return;
    }
    // An attempt may end at any time: this covers a timeout and both results of a writer's settle
    // request.
    addAction(actions, ActionKind.END_ATTEMPT, leader, id, 0, null);
    if (!leader.isCurrent()) return;
    for (Message message : state.network)
      if (message.kind() == Kind.CONFLICT
          && message.id() == id
          && message.attempt() == leader.liveAttempt[id])
        addAction(actions, ActionKind.ABORT_ON_CONFLICT, leader, id, 0, message);
    boolean needsTimestamp = leader.attemptTimestamp[id] == 0;
    Message firstCommitRecord = guards.buildCommitRecord(leader, id, false);
    for (int variant = 0; variant < 2 && firstCommitRecord != null; variant++) {
      Message commitRecord =
          variant == 0 ? firstCommitRecord : guards.buildCommitRecord(leader, id, true);
      if (variant == 1 && commitRecord.equals(firstCommitRecord)) break;
      // The offset may be relative to any issued oracle timestamp. Refetching whenever the
      // timestamp is
      // beyond the attempt's own oracle timestamp is also allowed, so both interpretations of the
      // overflow
      // rule are explored.
      boolean overflows =
          commitRecord.timestamp() % scenario.timestampGap == 0
              && commitRecord.timestamp() != leader.attemptTimestamp[id];
      needsTimestamp |=
          commitRecord.timestamp() >= leader.attemptTimestamp[id] + scenario.timestampGap;
      if (!(overflows && isEnabled(Rule.OVERFLOW_REFETCH)) && !guards.isObstructed(leader, id))
        addAction(actions, ActionKind.PROPOSE_COMMIT_RECORD, leader, id, variant, commitRecord);
    }
    if (needsTimestamp) addAction(actions, ActionKind.FETCH_TIMESTAMP, leader, id, 0, null);
    if (leader.attemptTimestamp[id] == 0 && (state.sharedTimestampMask >> id & 1) == 1)
      addAction(actions, ActionKind.FETCH_TIMESTAMP, leader, id, 1, null);
  }

  private boolean isStagingComplete(int id) {
    for (int shard = 0; shard < scenario.shardCount && scenario.staged[id]; shard++)
      if (scenario.isParticipant(id, shard) && (state.stagedShardMask[id] >> shard & 1) == 0)
        return false;
    return true;
  }

  /**
   * Any intent may be settled at any time: this covers readers, writers, the sweeper and lazy
   * resolution.
   */
  private void listSettleActions(Leader asker, int id, List<Action> actions) {
    Intent intent = asker.intents[id];
    for (Leader home : state.leaders[scenario.home[id]]) {
      Kind kind = guards.getSettleAnswer(home, id, asker.shard, intent);
      if (kind == null) continue;
      if (kind != Kind.PUSHED) {
        var answer =
            new Message(
                kind,
                id,
                intent.attempt(),
                asker.shard,
                intent.index(),
                kind == Kind.COMMIT_INTENT ? home.outcome[id] : 0);
        if (!state.network.contains(answer))
          addAction(actions, ActionKind.SETTLE, home, id, 0, answer);
        continue;
      }
      for (int reader = 0; reader < state.readTimestamp.length; reader++)
        for (int key = 0; key < scenario.keyCount; key++) {
          if (scenario.keyShard[key] != asker.shard
              || state.readTerm[state.getSlot(reader, key)] != asker.term
              || !guards.isReadObstructed(asker, id, key, state.readTimestamp[reader])) continue;
          var answer =
              new Message(
                  kind,
                  id,
                  intent.attempt(),
                  asker.shard,
                  intent.index(),
                  state.readTimestamp[reader]);
          if (!state.network.contains(answer))
            addAction(actions, ActionKind.PUSH, home, id, reader, answer);
        }
    }
  }
}
