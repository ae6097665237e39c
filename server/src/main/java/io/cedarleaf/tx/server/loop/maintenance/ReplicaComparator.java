package io.cedarleaf.tx.server.loop.maintenance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.replica.PeerReports;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.loop.verification.ComparisonState;
import io.cedarleaf.tx.server.loop.verification.PromotionCheck;
import io.cedarleaf.tx.server.loop.verification.Quarantine.Reason;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.server.proto.ComparisonRound;
import io.cedarleaf.tx.server.proto.ComparisonVerdict;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.SliceDigest;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the replicas of each group slice by slice, and has one that differs from a majority
 * quarantined and repaired. A loop leads one round at a time. A round adds nothing to the log: one
 * that misses a voter's digest is repeated later.
 */
public final class ReplicaComparator implements LoopComponent {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaComparator.class);
  private static final long ROUND_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /**
   * Led rounds get this fraction of the rate: a loop also follows others, and rows cost more than
   * file bytes.
   */
  private static final int RATE_DIVISOR = 16;

  /**
   * A round waits for a commit and a load, so a check reaches its rate only if each round covers
   * about this much time at that rate.
   */
  private static final long CHECK_ROUND_NANOS = MILLISECONDS.toNanos(30);

  private static final int MAX_EXTRA_SLICE_COUNT = 15;

  private record LedRound(
      ReplicaDriver replica,
      ComparisonRound round,
      @Nullable PromotionCheck check,
      List<Integer> voterIds,
      boolean omitsDemotedVoter,
      Map<Integer, SliceDigest> digestsByNodeId,
      Set<Integer> trustedIds,
      Set<Integer> unverifiedCopyIds,
      long deadlineNanos) {
    /** Counts the replicas among nodeIds that cannot have a wrong row from the same source. */
    long countIndependentReplicas(Collection<Integer> nodeIds) {
      long count = nodeIds.stream().filter(id -> !unverifiedCopyIds.contains(id)).count();
      return nodeIds.isEmpty() ? 0 : Math.max(1, count);
    }

    /** Returns the digest of most independent replicas among nodeIds, or null. */
    @Nullable SliceDigest findMajorityDigest(Set<Integer> nodeIds) {
      Collection<List<Integer>> partitions =
          nodeIds.stream().collect(Collectors.groupingBy(digestsByNodeId::get)).values();
      long totalCount = partitions.stream().mapToLong(this::countIndependentReplicas).sum();
      return partitions.stream()
          .filter(ids -> 2 * countIndependentReplicas(ids) > totalCount)
          .findAny()
          .map(ids -> digestsByNodeId.get(ids.getFirst()))
          .orElse(null);
    }
  }

  private final LoopContext context;
  private final ScrubOptions options;
  private final FrameBatcher frameBatcher;
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private @Nullable LedRound ledRound;
  private long roundCount;
  private long nextRoundNanos;
  private long nextCheckRoundNanos;

  public ReplicaComparator(
      LoopContext context, FrameBatcher frameBatcher, Map<Integer, ReplicaDriver> replicasByGroup) {
    this.context = context;
    this.options = context.getOptions().scrub();
    this.frameBatcher = frameBatcher;
    this.replicasByGroup = replicasByGroup;
    nextRoundNanos = context.getNowNanos();
    nextCheckRoundNanos = nextRoundNanos;
  }

  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addListener(
        RecordKind.COMPARISON,
        ComparisonMessage.parser(),
        (originId, group, message) -> {
          ReplicaDriver replica = replicasByGroup.get(group);
          if (replica != null) {
            receiveMessage(replica, originId, message);
          }
        });
  }

  @Override
  public void tick(long tickNumber) {
    long nowNanos = context.getNowNanos();
    if (ledRound != null && nowNanos - ledRound.deadlineNanos() >= 0) {
      context.countEvent(LoopEvent.COMPARISON_TIMED_OUT);
      PromotionCheck check = ledRound.replica().getComparison().promotionCheck;
      check.reportTimeout(
          findMissingIds(ledRound), ledRound.deadlineNanos() - ROUND_TIMEOUT_NANOS, nowNanos);
      // mutation scrub-suspects-cleared: delete statement
      clearSuspectedMajority(ledRound);
      ledRound = null;
    }
    ReplicaDriver next = null;
    ReplicaDriver awaited = null;
    long dueNanos = nowNanos;
    for (ReplicaDriver replica : replicasByGroup.values()) {
      ComparisonState state = replica.getComparison();
      if (!replica.isRecovering()) {
        // The entry that ended the recovery was created after this process started.
        state.replayEndIndex = Math.min(state.replayEndIndex, replica.getRaft().getLastIndex());
      }
      if (tickNumber % PeerReports.REPORT_INTERVAL_TICKS == 0 && needsEarlyPass(replica)) {
        state.scheduleEarlyPass();
      }
      if (state.dueNanos - dueNanos <= 0 && replica.isRunning() && replica.getRaft().isLeader()) {
        next = replica;
        dueNanos = state.dueNanos;
      }
      if (awaitsPass(replica)
          && (awaited == null
              || state.promotionCheck.getLastRoundSequence()
                  < awaited.getComparison().promotionCheck.getLastRoundSequence())) {
        awaited = replica;
      }
    }
    if (awaited != null && ledRound == null && nowNanos - nextCheckRoundNanos >= 0) {
      startRound(awaited);
    } else if (next != null && ledRound == null && nowNanos - nextRoundNanos >= 0) {
      startRound(next);
    }
  }

  /** A follower sends its digest only after the leader, and is not missing before that. */
  private Set<Integer> findMissingIds(LedRound expired) {
    Set<Integer> answeredIds = expired.digestsByNodeId().keySet();
    return answeredIds.contains(context.getNodeId())
        ? Sets.difference(new TreeSet<>(expired.voterIds()), answeredIds)
        : Set.of(context.getNodeId());
  }

  /**
   * Ends the suspicion of a majority that has agreed with this leader in a round that timed out.
   * Such voters differed from an earlier leader, which may have failed before its verdict.
   */
  private void clearSuspectedMajority(LedRound expired) {
    ComparisonState state = expired.replica().getComparison();
    SliceDigest leaderDigest = expired.digestsByNodeId().get(context.getNodeId());
    if (state.quarantine.getReason() != Reason.SUSPECTED
        || leaderDigest == null
        || !expired.trustedIds().isEmpty()) {
      return;
    }
    Set<Integer> agreeingIds =
        Maps.filterValues(expired.digestsByNodeId(), leaderDigest::equals).keySet();
    Set<Integer> otherIds = Sets.difference(new TreeSet<>(expired.voterIds()), agreeingIds);
    // mutation scrub-suspects-need-majority: replace condition with `true`
    if (expired.countIndependentReplicas(agreeingIds) > otherIds.size()) {
      var verdict =
          ComparisonVerdict.newBuilder()
              .setNext(expired.round().getStart())
              .addAllDivergedIds(state.divergedIds)
              .addAllSuspectIds(otherIds);
      var message =
          ComparisonMessage.newBuilder().setRound(expired.round()).setVerdict(verdict).build();
      agreeingIds.forEach(nodeId -> sendMessage(expired.replica(), nodeId, message));
    }
  }

  /** Only a pass verifies a copy, or ends the quarantine of a voter that has missed a verdict. */
  private static boolean needsEarlyPass(ReplicaDriver replica) {
    if (!replica.getRaft().isLeader()) {
      return false;
    }
    return (hasUnverifiedVoter(replica) && !hasDemotedVoter(replica))
        || replica.getVoterIds().stream()
            .map(replica.getPeerReports()::getReport)
            .anyMatch(ReplicaReport::getQuarantined);
  }

  public static boolean hasUnverifiedVoter(ReplicaDriver replica) {
    return replica.getComparison().copyVerification.isPending()
        || replica.getVoterIds().stream()
            .map(replica.getPeerReports()::getReport)
            .anyMatch(ReplicaReport::getUnverifiedCopy);
  }

  private static boolean hasDemotedVoter(ReplicaDriver replica) {
    return replica.getRaft().getMembership().getDemotedIdsCount() > 0;
  }

  private boolean awaitsPass(ReplicaDriver replica) {
    PromotionCheck check = replica.getComparison().promotionCheck;
    return check.isPending(replica.getTerm())
        && check.belongsTo(
            replica.getTerm(),
            Sharding.getPlacement(context.getMap(), replica.getGroup()).getMove().getEpoch())
        && replica.isRunning()
        && replica.getRaft().isLeader();
  }

  private void receiveMessage(ReplicaDriver replica, int sourceId, ComparisonMessage message) {
    ComparisonRound round = message.getRound();
    if (message.getFromLeader()) {
      replica.getComparison().leaderDigest = message;
      sendFollowerDigest(replica, sourceId);
    } else if (message.hasDigest()) {
      collectDigest(replica, sourceId, message);
    } else if (message.hasVerdict()) {
      applyVerdict(replica, round, message.getVerdict());
    } else {
      receiveRequest(replica, sourceId, round);
    }
  }

  private void receiveRequest(ReplicaDriver replica, int leaderId, ComparisonRound round) {
    ComparisonState state = replica.getComparison();
    if (isCurrent(replica, round)) {
      state.copyVerification.reportRoundStarted(round);
    }
    state.waitForIndex(round.getIndex(), () -> sendDigest(replica, leaderId, round));
    state.reportApplied(replica.getRaft().getAppliedIndex());
  }

  private void startRound(ReplicaDriver replica) {
    ComparisonState state = replica.getComparison();
    state.scheduleRetry();
    PromotionCheck check = awaitsPass(replica) ? state.promotionCheck : null;
    if (check != null && !check.hasPassStarted()) {
      state.abandonCleanPass();
    }
    ComparisonRound round =
        ComparisonRound.newBuilder()
            .setGroup(replica.getGroup())
            .setTerm(replica.getTerm())
            .setSequence(++roundCount)
            .setIndex(replica.getRaft().getLastIndex())
            .setStart(state.position)
            .setExtraSliceCount(
                check != null && !check.needsSingleSlices() && state.isPassClean()
                    ? computeExtraSliceCount()
                    : 0)
            .build();
    List<Integer> voterIds = replica.getVoterIds();
    if (check != null) {
      check.reportRoundStarted(round);
    }
    ledRound =
        new LedRound(
            replica,
            round,
            check,
            voterIds,
            hasDemotedVoter(replica),
            new TreeMap<>(),
            new TreeSet<>(),
            new TreeSet<>(),
            context.getNowNanos() + ROUND_TIMEOUT_NANOS);
    ComparisonMessage request = ComparisonMessage.newBuilder().setRound(round).build();
    // mutation scrub-copy-learner-unverified: insert `sendToLearners(replica, request);`
    voterIds.forEach(nodeId -> sendMessage(replica, nodeId, request));
  }

  private void sendDigest(ReplicaDriver replica, int leaderId, ComparisonRound round) {
    ComparisonState state = replica.getComparison();
    // The snapshot of a later leader can hold writes that it had yet to replay.
    // mutation scrub-replay: delete `|| round.getIndex() < state.replayEndIndex`
    if (!isCurrent(replica, round) || round.getIndex() < state.replayEndIndex) {
      return;
    }
    if (replica.isLearner(context.getNodeId())) {
      return;
    }
    if (round.getStart().getTable() == Table.METADATA.getId()) {
      replica.writeCheckpoint();
    }
    Consumer<SliceDigest> callback =
        digest -> {
          state.answeredRound = round;
          ComparisonMessage reply =
              ComparisonMessage.newBuilder()
                  .setRound(round)
                  .setDigest(digest)
                  .setTrusted(state.isTrusted)
                  .setUnverifiedCopy(state.copyVerification.isPending())
                  .build();
          if (leaderId != context.getNodeId()) {
            state.unsentReply = reply;
            sendFollowerDigest(replica, leaderId);
            return;
          }
          for (int nodeId : replica.getVoterIds()) {
            sendMessage(
                replica, nodeId, reply.toBuilder().setFromLeader(nodeId != leaderId).build());
          }
        };
    long sliceCount = 1L + Math.clamp(round.getExtraSliceCount(), 0, MAX_EXTRA_SLICE_COUNT);
    replica.getStore().computeDigest(round.getStart(), sliceCount * options.stepBytes(), callback);
  }

  /** A follower learns of a mismatch before its leader does, so a lost verdict cannot hide it. */
  private void sendFollowerDigest(ReplicaDriver replica, int leaderId) {
    ComparisonState state = replica.getComparison();
    ComparisonMessage reply = state.unsentReply;
    if (reply == null
        || !reply.getRound().equals(state.leaderDigest.getRound())
        || !Objects.equals(reply.getRound(), state.answeredRound)) {
      return;
    }
    state.unsentReply = null;
    if (!reply.getDigest().equals(state.leaderDigest.getDigest()) && replica.isRunning()) {
      // mutation scrub-quarantine-before-reply: delete statement
      state.reportMismatch(reply.getRound());
      replica.markRaftChanged();
    }
    sendMessage(replica, leaderId, reply);
  }

  private void collectDigest(ReplicaDriver replica, int sourceId, ComparisonMessage reply) {
    LedRound current = ledRound;
    if (current == null || !current.round().equals(reply.getRound())) {
      return;
    }
    current.digestsByNodeId().put(sourceId, reply.getDigest());
    if (reply.getTrusted()) {
      current.trustedIds().add(sourceId);
    }
    // mutation scrub-copy-not-counted: replace condition with `false`
    if (reply.getUnverifiedCopy()) {
      current.unverifiedCopyIds().add(sourceId);
    }
    if (current.digestsByNodeId().keySet().containsAll(current.voterIds())) {
      ledRound = null;
      long delayNanos = options.getDelayNanos(reply.getDigest().getSizeBytes());
      nextRoundNanos = context.getNowNanos() + RATE_DIVISOR * delayNanos;
      nextCheckRoundNanos = paceChecks(current, reply.getDigest().getSizeBytes());
      PromotionCheck check = replica.getComparison().promotionCheck;
      check.restartTimeout(context.getNowNanos());
      if (current.round().getExtraSliceCount() > 0
          && Set.copyOf(current.digestsByNodeId().values()).size() > 1) {
        // A suspicion must refer to one slice, since the agreement on that slice ends it.
        check.reportMismatch();
        return;
      }
      context.countEvent(LoopEvent.SLICE_COMPARED);
      var message =
          ComparisonMessage.newBuilder()
              .setRound(current.round())
              .setVerdict(decideVerdict(replica.getComparison(), current))
              .build();
      if (current.check() != null) {
        current.check().reportVerdict(message.getVerdict());
      }
      current.voterIds().forEach(nodeId -> sendMessage(replica, nodeId, message));
      // mutation membership-promotion-recopies: delete statement
      sendToLearners(replica, message);
    }
  }

  private ComparisonVerdict.Builder decideVerdict(ComparisonState state, LedRound current) {
    ComparisonRound round = current.round();
    Map<Integer, SliceDigest> digests = current.digestsByNodeId();
    boolean followsTrust = !current.trustedIds().isEmpty();
    var verdict = ComparisonVerdict.newBuilder().setFollowsTrustedReplica(followsTrust);
    if (!Collections.disjoint(current.trustedIds(), state.divergedIds)) {
      // The earlier slices of this pass were judged against other rows than the trusted ones.
      return verdict.setNext(SlicePosition.getDefaultInstance());
    }
    Set<Integer> referenceIds = followsTrust ? current.trustedIds() : digests.keySet();
    SliceDigest majorityDigest = current.findMajorityDigest(referenceIds);
    Set<Integer> suspectIds = new TreeSet<>();
    digests.forEach(
        (nodeId, digest) -> {
          if (!Objects.equals(digest, majorityDigest)) {
            suspectIds.add(nodeId);
          } else if (digest.hasNext()) {
            verdict.setNext(digest.getNext());
          }
        });
    if (!suspectIds.isEmpty()) {
      context.countEvent(LoopEvent.REPLICA_MISMATCH_FOUND);
      logger.error(
          "The replicas of group {} on nodes {} match no majority at index={} in table={}",
          round.getGroup(),
          suspectIds,
          round.getIndex(),
          round.getStart().getTable());
      // A transient fault in one computation must not cost a replica.
      // mutation scrub-repeated-mismatch: replace condition with `false`
      if (!suspectIds.equals(Set.copyOf(state.suspectIds))) {
        return verdict
            .setNext(round.getStart())
            .addAllDivergedIds(state.divergedIds)
            .addAllSuspectIds(suspectIds);
      }
    }
    Set<Integer> divergedIds = new TreeSet<>(state.divergedIds);
    divergedIds.addAll(suspectIds);
    // The majorities of the earlier slices stand, even if some of their voters are demoted now.
    boolean keepsMajority = suspectIds.isEmpty() && !divergedIds.containsAll(referenceIds);
    if (!keepsMajority
        && current.countIndependentReplicas(Sets.intersection(referenceIds, divergedIds))
            >= current.countIndependentReplicas(Sets.difference(referenceIds, divergedIds))) {
      // mutation scrub-majority: delete statement
      return verdict.clear().setLacksMajority(true);
    }
    // mutation scrub-copy-needs-all-voters: delete `&& !current.omitsDemotedVoter()`
    return verdict
        .addAllDivergedIds(divergedIds)
        .setUnanimous(suspectIds.isEmpty() && !current.omitsDemotedVoter());
  }

  private void applyVerdict(
      ReplicaDriver replica, ComparisonRound round, ComparisonVerdict verdict) {
    ComparisonState state = replica.getComparison();
    state.copyVerification.reportVerdict(round, verdict);
    if (isCurrent(replica, round)
        && replica.isLearner(context.getNodeId())
        && endsPassWithDivergence(verdict)) {
      replica.getHealth().reportDamage("it may be a copy of a voter that differs from a majority");
      return;
    }
    if (!isCurrent(replica, round) || !Objects.equals(round, state.answeredRound)) {
      return;
    }
    state.applyVerdict(round, verdict);
    replica.markRaftChanged();
    // An earlier repair could copy the leader's own wrong rows, which would then have a majority.
    // mutation scrub-whole-pass: delete `!verdict.hasNext() &&`
    if (!verdict.hasNext() && verdict.getDivergedIdsList().contains(context.getNodeId())) {
      replica.getHealth().reportDamage("its data differs from that of a majority");
    }
  }

  /** Returns when a check may start the round after one that has compared sizeBytes. */
  private long paceChecks(LedRound ended, long sizeBytes) {
    long startNanos = ended.deadlineNanos() - ROUND_TIMEOUT_NANOS;
    long rateNanos =
        context.getNodeResources().checkRate().addWork(sizeBytes, getCheckRate(), startNanos);
    return rateNanos
        + Math.max(0, context.getBackgroundPacer().addWork(sizeBytes, startNanos) - rateNanos);
  }

  private int computeExtraSliceCount() {
    long sliceNanos = Math.max(1, SECONDS.toNanos(options.stepBytes()) / getCheckRate());
    return Math.clamp(CHECK_ROUND_NANOS / sliceNanos - 1, 0, MAX_EXTRA_SLICE_COUNT);
  }

  /**
   * Returns the node's rate. A move waits for two passes, which must keep up with the snapshots.
   */
  private long getCheckRate() {
    return Math.max(
        options.bytesPerSecond() * context.getIdentity().loopCount(),
        2 * context.getMap().getMoveSettings().getBytesPerSecond());
  }

  private static boolean endsPassWithDivergence(ComparisonVerdict verdict) {
    return !verdict.hasNext() && verdict.getDivergedIdsCount() > 0;
  }

  private static boolean isCurrent(ReplicaDriver replica, ComparisonRound round) {
    // mutation scrub-term: delete `&& replica.getTerm() == round.getTerm()`
    return replica.isRunning() && replica.getTerm() == round.getTerm();
  }

  /** A learner sends no digest, but must know if the source of its rows may have diverged. */
  private void sendToLearners(ReplicaDriver replica, ComparisonMessage message) {
    for (int nodeId : replica.getRaft().getMembership().getLearnerIdsList()) {
      sendMessage(replica, nodeId, message);
    }
  }

  private void sendMessage(ReplicaDriver replica, int nodeId, ComparisonMessage message) {
    if (nodeId == context.getNodeId()) {
      receiveMessage(replica, nodeId, message);
    } else {
      frameBatcher.sendMessage(
          nodeId, RecordKind.COMPARISON, message.getRound().getGroup(), message);
    }
  }
}
