package io.cedarleaf.tx.model;

import static io.cedarleaf.tx.model.Encoding.ABORTED;
import static io.cedarleaf.tx.model.Encoding.ABSENT;
import static io.cedarleaf.tx.model.Encoding.ATTEMPTS_PER_TERM;
import static io.cedarleaf.tx.model.Encoding.PUT;
import static io.cedarleaf.tx.model.Encoding.READ_RETURNED;
import static io.cedarleaf.tx.model.Encoding.SHRUNK;
import static io.cedarleaf.tx.model.Encoding.STAGED;
import static io.cedarleaf.tx.model.Encoding.WAITING_FOR_TICK;
import static io.cedarleaf.tx.model.Encoding.mixHash;
import static io.cedarleaf.tx.model.ProtocolModel.isEnabled;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One state of the whole system, with its transitions and invariants. */
final class State implements Cloneable {
  final Scenario scenario;

  /**
   * Indexed by shard and term - 1. Leaders are shared between states and copied before a change.
   */
  Leader[][] leaders;

  /** A set of messages. A lost message is one that is never delivered. */
  ArrayList<Message> network = new ArrayList<>();

  int latestTick, elections, duplicates, retries, fences;

  /** One bit per transaction, then per reader: latestTick was issued after it began to wait. */
  int sharedTickMask;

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
      leader.attemptTick = new int[count];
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
    elections = scenario.elections;
    duplicates = scenario.duplicates;
    retries = scenario.retries;
    fences = scenario.fences;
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
              latestTick,
              elections,
              duplicates,
              retries,
              fences,
              sharedTickMask,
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

  int fetchTick(boolean shared) {
    if (!shared) {
      latestTick += scenario.tickGap;
      if (scenario.sharesTicks) sharedTickMask = -1;
    }
    appendTrace("tick=", latestTick);
    return latestTick;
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

  // Validation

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
      if (entry.kind() == Kind.FLIP
          && isEnabled(Rule.VALIDATION_COUNTS_FLIPS)
          && scenario.isIncompatible(entry.id(), id, leader.shard, true)) return true;
    }
    return false;
  }

  /** Returns a key on leader's shard whose version differs from the expected version, or -1. */
  int findConflictingKey(Leader leader, int id) {
    for (int key = 0; key < scenario.keyCount; key++)
      if (scenario.keyShard[key] == leader.shard
          && scenario.hasExpectedVersion(id, key)
          && getVersion(leader.appliedTimestamp, key, Integer.MAX_VALUE, -1)
              != expectedVersion[getSlot(id, key)]) return key;
    return -1;
  }

  boolean canReceive(Leader leader, Message request) {
    if (request.kind() == Kind.STAGE) return leader.isCurrent();
    if (isObstructed(leader, request.id())) return false;
    // A deposed leader cannot commit an entry, so its only possible reply is a conflict.
    return leader.isCurrent()
        || !isEnabled(Rule.CONFLICT_CONFIRMATION) && findConflictingKey(leader, request.id()) >= 0;
  }

  void receiveRequest(Leader leader, Message request) {
    int id = request.id();
    int key = request.kind() == Kind.VALIDATE ? findConflictingKey(leader, id) : -1;
    if (key >= 0)
      send(
          new Message(
              Kind.CONFLICT,
              id,
              request.attempt(),
              leader.shard,
              key,
              getVersion(leader.appliedTimestamp, key, Integer.MAX_VALUE, -1)));
    else
      propose(
          leader,
          new Message(
              request.kind(),
              id,
              request.attempt(),
              leader.shard,
              0,
              request.kind() == Kind.VALIDATE ? leader.floor + 1 : 0));
  }

  /**
   * Returns the FLIP entry for the live attempt of id, or null while a reply or the tick is
   * missing.
   */
  Message buildFlip(Leader leader, int id, boolean usesLastReply) {
    if (leader.attemptTick[id] == 0) return null;
    int timestamp = Math.max(leader.attemptTick[id], leader.floor + 1), indexes = 0;
    for (int shard = 0; shard < scenario.shardCount; shard++) {
      if (!scenario.isParticipant(id, shard)) continue;
      Message reply = null;
      for (Message message : network)
        if (message.kind() == Kind.VALIDATED
            && message.id() == id
            && message.shard() == shard
            && message.attempt() == leader.liveAttempt[id]
            && (reply == null || message.index() > reply.index() == usesLastReply)) reply = message;
      if (reply == null) return null;
      timestamp = Math.max(timestamp, reply.timestamp());
      indexes |= (isEnabled(Rule.RECORD_LOG_INDEX) ? reply.index() : reply.attempt()) << 8 * shard;
    }
    return new Message(Kind.FLIP, id, leader.liveAttempt[id], leader.shard, indexes, timestamp);
  }

  void abortOnConflict(Leader leader, int id, int key, int currentVersion) {
    int expected = expectedVersion[getSlot(id, key)];
    if (getVersion(finalOutcome, key, Integer.MAX_VALUE, -1) == expected)
      throw new Violation(
          "false conflict",
          "T%d key=%d expected_version=%d is current, reported current_version=%d",
          id,
          key,
          expected,
          currentVersion);
    leader.endAttempt(id);
    propose(leader, new Message(Kind.ABORT, id, 0, leader.shard, 0, 0));
  }

  // Settling

  static int getNamedIndex(Leader home, int id, int shard) {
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
    if (home.serving && home.hasProposed(Kind.FLIP, id))
      return isEnabled(Rule.SETTLE_WAITS_FOR_FLIP) ? null : Kind.PUSHED;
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
      for (Leader leader : leaders[shard]) {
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

  // Reads

  /**
   * Returns the commit timestamps that a read of key at timestamp finds, or null if it must wait.
   */
  int[] evaluateRead(Leader leader, int key, int timestamp) {
    if (timestamp > leader.confirmedTick && isEnabled(Rule.READ_CONFIRMATION)) return null;
    for (Message entry : leader.proposed)
      if (scenario.isWrite(entry.id(), key)
          && entry.timestamp() <= timestamp
          && (entry.kind() == Kind.FLIP && isEnabled(Rule.READ_WAITS_FOR_FLIP)
              || entry.kind() == Kind.VALIDATE && isEnabled(Rule.READ_WAITS_FOR_VALIDATION)))
        return null;
    int[] found = leader.appliedTimestamp.clone();
    for (int id = 0; id < scenario.transactionCount; id++) {
      if (!isReadObstructed(leader, id, key, timestamp)) continue;
      boolean skipped = false, committed = false;
      for (Message answer : network) {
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

  // Enabled actions

  void listActions(List<Action> actions) {
    actions.clear();
    for (Leader[] group : leaders) for (Leader leader : group) listLeaderActions(leader, actions);
    for (int reader = 0; reader < readTimestamp.length; reader++) {
      if (readTimestamp[reader] == 0)
        actions.add(new Action(ActionKind.START_READER, 0, 0, reader, 0, null));
      if (readTimestamp[reader] != WAITING_FOR_TICK) continue;
      for (int shared = 0;
          shared <= (sharedTickMask >> scenario.transactionCount + reader & 1);
          shared++) actions.add(new Action(ActionKind.FETCH_READ_TICK, 0, 0, reader, shared, null));
    }
  }

  static void addAction(
      List<Action> actions, ActionKind kind, Leader leader, int id, int argument, Message message) {
    actions.add(new Action(kind, leader.shard, leader.term, id, argument, message));
  }

  void listLeaderActions(Leader leader, List<Action> actions) {
    if (leader.isCurrent()) {
      if (!leader.proposed.isEmpty())
        addAction(actions, ActionKind.APPLY_ENTRY, leader, 0, 0, null);
      else if (!leader.serving) addAction(actions, ActionKind.START_SERVING, leader, 0, 0, null);
      for (int retainedEntryCount = 0;
          elections > 0 && retainedEntryCount <= leader.proposed.size();
          retainedEntryCount++)
        addAction(actions, ActionKind.ELECT_LEADER, leader, 0, retainedEntryCount, null);
    } else if (leader.retainedEntryCount > 0 && leaders[leader.shard][leader.term].serving) {
      addAction(actions, ActionKind.APPLY_ENTRY, leader, 0, 0, null);
    }
    if (!leader.serving) return;
    for (int id = 0; id < scenario.transactionCount; id++) {
      if (scenario.home[id] == leader.shard) listCoordinatorActions(leader, id, actions);
      else if (leader.intents[id] != null) listSettleActions(leader, id, actions);
    }
    for (Message message : network) {
      if (message.shard() != leader.shard) continue;
      if ((message.kind() == Kind.STAGE || message.kind() == Kind.VALIDATE)
          && canReceive(leader, message)) {
        addAction(actions, ActionKind.DELIVER, leader, message.id(), 0, message);
        if (duplicates > 0)
          addAction(actions, ActionKind.DELIVER_AND_DUPLICATE, leader, message.id(), 0, message);
      } else if (message.kind().isResolution()
          && leader.isCurrent()
          && !leader.proposed.contains(message)
          && isTarget(message, leader.intents[message.id()])) {
        addAction(actions, ActionKind.PROPOSE_RESOLUTION, leader, message.id(), 0, message);
      }
    }
    for (int reader = 0; reader < readTimestamp.length; reader++)
      for (int key = 0; key < scenario.keyCount && readTimestamp[reader] > 0; key++) {
        int term = readTerm[getSlot(reader, key)];
        if (scenario.keyShard[key] != leader.shard
            || scenario.readers[reader].charAt(key) != 'R'
            || term == READ_RETURNED) continue;
        if (term != leader.term)
          addAction(actions, ActionKind.RECEIVE_READ, leader, reader, key, null);
        else if (evaluateRead(leader, key, readTimestamp[reader]) != null)
          addAction(actions, ActionKind.RETURN_READ, leader, reader, key, null);
      }
  }

  void listCoordinatorActions(Leader leader, int id, List<Action> actions) {
    if (leader.outcome[id] != ABSENT) {
      if (leader.isCurrent()
          && leader.outcome[id] > 0
          && leader.participantIndexes[id] > 0
          && !leader.hasProposed(Kind.SHRINK, id)
          && canShrink(leader, id))
        addAction(actions, ActionKind.PROPOSE_SHRINK, leader, id, 0, null);
      return;
    }
    if (fences > 0 && leader.isCurrent())
      addAction(actions, ActionKind.GET_STATUS, leader, id, 0, null);
    if (leader.liveAttempt[id] == 0) {
      if ((attemptCount[id] == 0 || retries > 0)
          && isStagingComplete(id)
          && !leader.hasProposed(Kind.FLIP, id)
          && !leader.hasProposed(Kind.ABORT, id))
        addAction(actions, ActionKind.BEGIN_ATTEMPT, leader, id, 0, null);
      return;
    }
    // An attempt may end at any time: this covers a timeout and both results of a writer's settle
    // request.
    addAction(actions, ActionKind.END_ATTEMPT, leader, id, 0, null);
    if (!leader.isCurrent()) return;
    for (Message message : network)
      if (message.kind() == Kind.CONFLICT
          && message.id() == id
          && message.attempt() == leader.liveAttempt[id])
        addAction(actions, ActionKind.ABORT_ON_CONFLICT, leader, id, 0, message);
    boolean needsTick = leader.attemptTick[id] == 0;
    Message firstFlip = buildFlip(leader, id, false);
    for (int variant = 0; variant < 2 && firstFlip != null; variant++) {
      Message flip = variant == 0 ? firstFlip : buildFlip(leader, id, true);
      if (variant == 1 && flip.equals(firstFlip)) break;
      // The offset may be relative to any issued tick. Refetching whenever the timestamp is
      // beyond the
      // attempt's own tick is also allowed, so both interpretations of the overflow rule are
      // explored.
      boolean overflows =
          flip.timestamp() % scenario.tickGap == 0 && flip.timestamp() != leader.attemptTick[id];
      needsTick |= flip.timestamp() >= leader.attemptTick[id] + scenario.tickGap;
      if (!(overflows && isEnabled(Rule.OVERFLOW_REFETCH)) && !isObstructed(leader, id))
        addAction(actions, ActionKind.PROPOSE_FLIP, leader, id, variant, flip);
    }
    if (needsTick) addAction(actions, ActionKind.FETCH_TICK, leader, id, 0, null);
    if (leader.attemptTick[id] == 0 && (sharedTickMask >> id & 1) == 1)
      addAction(actions, ActionKind.FETCH_TICK, leader, id, 1, null);
  }

  boolean isStagingComplete(int id) {
    for (int shard = 0; shard < scenario.shardCount && scenario.staged[id]; shard++)
      if (scenario.isParticipant(id, shard) && (stagedShardMask[id] >> shard & 1) == 0)
        return false;
    return true;
  }

  /**
   * Any intent may be settled at any time: this covers readers, writers, the sweeper and lazy
   * resolution.
   */
  void listSettleActions(Leader asker, int id, List<Action> actions) {
    Intent intent = asker.intents[id];
    for (Leader home : leaders[scenario.home[id]]) {
      Kind kind = getSettleAnswer(home, id, asker.shard, intent);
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
        if (!network.contains(answer)) addAction(actions, ActionKind.SETTLE, home, id, 0, answer);
        continue;
      }
      for (int reader = 0; reader < readTimestamp.length; reader++)
        for (int key = 0; key < scenario.keyCount; key++) {
          if (scenario.keyShard[key] != asker.shard
              || readTerm[getSlot(reader, key)] != asker.term
              || !isReadObstructed(asker, id, key, readTimestamp[reader])) continue;
          var answer =
              new Message(
                  kind, id, intent.attempt(), asker.shard, intent.index(), readTimestamp[reader]);
          if (!network.contains(answer))
            addAction(actions, ActionKind.PUSH, home, id, reader, answer);
        }
    }
  }

  // Transitions

  void applyAction(Action action) {
    int id = action.id();
    if (trace != null)
      trace.add(
          (action.term() == 0
                  ? "client        "
                  : "shard=%d term=%d".formatted(action.shard(), action.term()))
              + " "
              + action.kind()
              + switch (action.kind()) {
                case APPLY_ENTRY, START_SERVING -> "";
                case ELECT_LEADER -> " surviving_entries=" + action.argument();
                case START_READER, FETCH_READ_TICK -> " R" + id;
                case RECEIVE_READ, RETURN_READ -> " R" + id + " key=" + action.argument();
                default -> " T" + id;
              });
    Leader leader = action.term() == 0 ? null : getMutableLeader(action.shard(), action.term());
    switch (action.kind()) {
      case BEGIN_ATTEMPT -> beginAttempt(leader, id);
      case END_ATTEMPT -> leader.endAttempt(id);
      case FETCH_TICK -> leader.attemptTick[id] = fetchTick(action.argument() == 1);
      case DELIVER -> {
        network.remove(action.message());
        receiveRequest(leader, action.message());
      }
      case DELIVER_AND_DUPLICATE -> {
        duplicates--;
        receiveRequest(leader, action.message());
      }
      case PROPOSE_FLIP -> {
        int key = findConflictingKey(leader, id);
        if (key >= 0)
          abortOnConflict(
              leader, id, key, getVersion(leader.appliedTimestamp, key, Integer.MAX_VALUE, -1));
        else {
          leader.endAttempt(id);
          propose(leader, action.message());
        }
      }
      case ABORT_ON_CONFLICT ->
          abortOnConflict(leader, id, action.message().index(), action.message().timestamp());
      case GET_STATUS -> {
        fences--;
        leader.endAttempt(id);
        propose(leader, new Message(Kind.ABORT, id, 0, leader.shard, 0, 0));
      }
      case APPLY_ENTRY -> {
        if (!leader.isCurrent()) leader.retainedEntryCount--;
        applyEntry(leader, leader.proposed.removeFirst());
        checkDurability();
      }
      case SETTLE -> send(action.message());
      case PUSH -> {
        if (isEnabled(Rule.PUSH_RAISES_FLOOR))
          leader.floor = Math.max(leader.floor, action.message().timestamp());
        send(action.message());
      }
      case PROPOSE_RESOLUTION -> propose(leader, action.message());
      case PROPOSE_SHRINK -> propose(leader, new Message(Kind.SHRINK, id, 0, leader.shard, 0, 0));
      case ELECT_LEADER -> electLeader(leader, action.argument());
      case START_SERVING -> {
        leader.floor =
            isEnabled(Rule.NEW_LEADER_FLOOR) ? fetchTick(false) : leader.maxAppliedTimestamp;
        leader.serving = true;
      }
      case START_READER -> {
        timestampBeforeStart[scenario.transactionCount + id] = maxAcknowledgedTimestamp;
        sharedTickMask &= ~(1 << scenario.transactionCount + id);
        readTimestamp[id] = WAITING_FOR_TICK;
        if (!scenario.sharesTicks) fetchReadTick(id, false);
      }
      case FETCH_READ_TICK -> fetchReadTick(id, action.argument() == 1);
      case RECEIVE_READ -> {
        leader.floor = Math.max(leader.floor, readTimestamp[id]);
        readTerm[getSlot(id, action.argument())] = leader.term;
      }
      case RETURN_READ -> {
        checkRead(
            id, action.argument(), evaluateRead(leader, action.argument(), readTimestamp[id]));
        readTerm[getSlot(id, action.argument())] = READ_RETURNED;
        maxAcknowledgedTimestamp = Math.max(maxAcknowledgedTimestamp, readTimestamp[id]);
      }
    }
    network.removeIf(this::isObsolete);
  }

  /**
   * Returns whether message can never enable an action again. Removing it reduces the state count.
   */
  boolean isObsolete(Message message) {
    if (message.kind() == Kind.STAGE || message.kind() == Kind.VALIDATE) return false;
    if (message.kind() == Kind.VALIDATED || message.kind() == Kind.CONFLICT)
      return getCurrentLeader(scenario.home[message.id()]).liveAttempt[message.id()]
          != message.attempt();
    if (!isEnabled(Rule.RESOLUTION_LOG_INDEX)) return false;
    for (Leader leader : leaders[message.shard()])
      if (isTarget(message, leader.intents[message.id()])) return false;
    return true;
  }

  void beginAttempt(Leader leader, int id) {
    if (attemptCount[id]++ > 0) retries--;
    else {
      timestampBeforeStart[id] = maxAcknowledgedTimestamp;
      for (int key = 0; key < scenario.keyCount; key++)
        if (scenario.hasExpectedVersion(id, key))
          expectedVersion[getSlot(id, key)] = getVersion(finalOutcome, key, Integer.MAX_VALUE, -1);
    }
    sharedTickMask &= ~(1 << id);
    leader.liveAttempt[id] = leader.term * ATTEMPTS_PER_TERM + attemptCount[id];
    for (int shard = 0; shard < scenario.shardCount; shard++)
      if (scenario.isParticipant(id, shard))
        send(new Message(Kind.VALIDATE, id, leader.liveAttempt[id], shard, 0, 0));
  }

  void fetchReadTick(int reader, boolean shared) {
    readTimestamp[reader] = fetchTick(shared);
    int acknowledged = timestampBeforeStart[scenario.transactionCount + reader];
    timestampBeforeStart[scenario.transactionCount + reader] = 0;
    if (readTimestamp[reader] < acknowledged)
      throw new Violation(
          "real-time order",
          "R%d timestamp=%d started after acknowledgment of timestamp=%d",
          reader,
          readTimestamp[reader],
          acknowledged);
  }

  void electLeader(Leader deposed, int retainedEntryCount) {
    elections--;
    Leader elected = deposed.createCopy();
    deposed.confirmedTick = latestTick;
    deposed.retainedEntryCount = retainedEntryCount;
    elected.term++;
    elected.serving = false;
    elected.floor = 0;
    elected.proposed.subList(retainedEntryCount, elected.proposed.size()).clear();
    for (int id = 0; id < scenario.transactionCount; id++) elected.endAttempt(id);
    leaders[elected.shard] = Arrays.copyOf(leaders[elected.shard], elected.term);
    leaders[elected.shard][elected.term - 1] = elected;
  }

  void applyEntry(Leader leader, Message entry) {
    appendTrace("", entry);
    int id = entry.id();
    Intent intent = leader.intents[id];
    switch (entry.kind()) {
      case STAGE -> {
        if (intent == null || !isEnabled(Rule.STAGE_KEEPS_VALIDATED))
          leader.intents[id] = new Intent(STAGED, 0, 0);
        stagedShardMask[id] |= 1 << leader.shard;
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
          send(
              new Message(
                  Kind.VALIDATED,
                  id,
                  intent.attempt(),
                  leader.shard,
                  intent.index(),
                  intent.minCommitTimestamp()));
      }
      case FLIP, ABORT -> {
        if (leader.outcome[id] != ABSENT && isEnabled(Rule.FIRST_OUTCOME_WINS)) return;
        leader.outcome[id] = entry.kind() == Kind.FLIP ? entry.timestamp() : ABORTED;
        leader.participantIndexes[id] = entry.index();
        acknowledgeOutcome(id, leader.outcome[id]);
        if (entry.kind() == Kind.FLIP) applySteps(leader, id, entry.timestamp());
      }
      case SHRINK -> leader.participantIndexes[id] = SHRUNK;
      default -> {
        if (!isTarget(entry, intent)) return;
        leader.intents[id] =
            entry.kind() == Kind.DEAD_ATTEMPT && scenario.staged[id]
                ? new Intent(STAGED, 0, 0)
                : null;
        if (entry.kind() == Kind.COMMIT_INTENT) applySteps(leader, id, entry.timestamp());
      }
    }
  }

  void applySteps(Leader leader, int id, int timestamp) {
    boolean writes = false;
    for (int key = 0; key < scenario.keyCount; key++)
      writes |= scenario.keyShard[key] == leader.shard && scenario.isWrite(id, key);
    if (finalOutcome[id] != timestamp)
      throw new Violation(
          "outcome and data differ",
          "T%d applied at timestamp=%d, outcome=%d",
          id,
          timestamp,
          finalOutcome[id]);
    if (writes && leader.appliedTimestamp[id] != 0)
      throw new Violation("applied twice", "T%d shard=%d", id, leader.shard);
    leader.appliedTimestamp[id] = timestamp;
    if (!writes && !isEnabled(Rule.CHECK_RAISES_FLOOR)) return;
    leader.maxAppliedTimestamp = Math.max(leader.maxAppliedTimestamp, timestamp);
    leader.floor = Math.max(leader.floor, timestamp);
  }

  // Invariants

  /** Acknowledges at the commit point, the earliest possible time, and checks the history. */
  void acknowledgeOutcome(int id, int outcome) {
    if (finalOutcome[id] == outcome) return; // A deposed leader applied a committed entry late.
    if (finalOutcome[id] != ABSENT)
      throw new Violation("outcome changed", "T%d from %d to %d", id, finalOutcome[id], outcome);
    finalOutcome[id] = outcome;
    int acknowledged = timestampBeforeStart[id];
    timestampBeforeStart[id] = 0;
    if (outcome == ABORTED) return;
    maxAcknowledgedTimestamp = Math.max(maxAcknowledgedTimestamp, outcome);
    if (outcome <= acknowledged)
      throw new Violation(
          "real-time order",
          "T%d timestamp=%d started after acknowledgment of timestamp=%d",
          id,
          outcome,
          acknowledged);
    for (int key = 0; key < scenario.keyCount; key++) {
      for (int other = 0; other < scenario.transactionCount; other++) {
        if (finalOutcome[other] <= 0 || !scenario.hasExpectedVersion(other, key)) continue;
        int expected = expectedVersion[getSlot(other, key)];
        if (other != id
            && scenario.steps[id][key] == PUT
            && scenario.steps[other][key] == PUT
            && expected == expectedVersion[getSlot(id, key)])
          throw new Violation(
              "shared predecessor",
              "T%d and T%d replace key=%d version=%d",
              id,
              other,
              key,
              expected);
        int actual = getVersion(finalOutcome, key, finalOutcome[other], other);
        if (actual != expected || actual == finalOutcome[other])
          throw new Violation(
              "stale check",
              "T%d timestamp=%d key=%d expected_version=%d version=%d",
              other,
              finalOutcome[other],
              key,
              expected,
              actual);
      }
      for (int reader = 0; reader < readTimestamp.length; reader++)
        if (scenario.isWrite(id, key)
            && readTerm[getSlot(reader, key)] == READ_RETURNED
            && outcome <= readTimestamp[reader])
          throw new Violation(
              "wrong snapshot",
              "T%d commits at timestamp=%d after R%d read key=%d at timestamp=%d",
              id,
              outcome,
              reader,
              key,
              readTimestamp[reader]);
    }
  }

  void checkRead(int reader, int key, int[] found) {
    int timestamp = readTimestamp[reader];
    for (int id = 0; id < scenario.transactionCount; id++) {
      if (!scenario.isWrite(id, key)) continue;
      boolean expected = finalOutcome[id] > 0 && finalOutcome[id] <= timestamp;
      if (expected != (found[id] > 0 && found[id] <= timestamp))
        throw new Violation(
            "wrong snapshot",
            "R%d key=%d timestamp=%d %s T%d with outcome=%d",
            reader,
            key,
            timestamp,
            expected ? "omits" : "includes",
            id,
            finalOutcome[id]);
    }
  }

  /**
   * Every committed write is applied or still has its named intent; no open transaction loses a
   * staged intent.
   */
  void checkDurability() {
    for (int id = 0; id < scenario.transactionCount; id++)
      for (int key = 0; key < scenario.keyCount; key++) {
        Leader leader = getCurrentLeader(scenario.keyShard[key]);
        if (finalOutcome[id] == ABSENT
            && (stagedShardMask[id] >> leader.shard & 1) == 1
            && leader.intents[id] == null)
          throw new Violation("lost staged intent", "T%d shard=%d", id, leader.shard);
        if (finalOutcome[id] > 0
            && scenario.isWrite(id, key)
            && leader.appliedTimestamp[id] == 0
            && !isNamed(getCurrentLeader(scenario.home[id]), id, leader.shard, leader.intents[id]))
          throw new Violation(
              "lost write",
              "T%d committed, but key=%d has neither its write nor the named intent",
              id,
              key);
      }
  }
}
