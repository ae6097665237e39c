package io.cedarleaf.tx.raft;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.GroupRecovery.Outcome;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.raft.DiskEvidence.Decision;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.RecoveryPlan;
import io.cedarleaf.tx.raft.proto.RecoveryReport;
import io.cedarleaf.tx.raft.proto.RecoveryReport.Placement;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives a recovery's plan from the reports of the replicas that answer: the source of the log,
 * whether that log may lack commits, and the next membership. It changes nothing.
 */
final class RecoveryPlanner {
  private final RecoveryCommand command;
  private final RecoveryRequest request;
  private final Map<Integer, RecoveryReport> reportsById = new TreeMap<>();
  private final long highestTerm;
  private final Placement placement;
  private final RecoveryReport source;
  private final Membership baseMembership;
  private final Set<Integer> expectedIds = new TreeSet<>();

  /** reports has at least one element, and at most one for each node. */
  RecoveryPlanner(RecoveryCommand command, List<RecoveryReport> reports) {
    this.command = command;
    request = command.request();
    reports.forEach(report -> reportsById.put(report.getNodeId(), report));
    highestTerm = reports.stream().mapToLong(RecoveryReport::getTerm).max().orElseThrow();
    placement =
        reports.stream()
            .map(RecoveryReport::getPlacement)
            .max(
                comparing(Placement::getCommittedPosition, RaftLog::comparePositions)
                    .thenComparingLong(Placement::getVersion))
            .orElseThrow();
    // Concurrent coordinators choose the same source.
    source =
        reports.stream()
            .max(
                comparing(this::canBeSource)
                    .thenComparing(RecoveryReport::getLogEnd, RaftLog::comparePositions)
                    .thenComparing(RecoveryReport::getStoreUsable)
                    .thenComparing(report -> !report.getLost())
                    .thenComparing(report -> isVoter(report.getMembership(), report))
                    .thenComparingInt(report -> -report.getNodeId()))
            .orElseThrow();
    expectedIds.addAll(placement.getVoterIdsList());
    expectedIds.addAll(placement.getAddedIdsList());
    if (lacksLastMove() && placement.getVoterIdsCount() > 0) {
      baseMembership = Membership.newBuilder().addAllVoterIds(placement.getVoterIdsList()).build();
    } else {
      baseMembership = source.getMembership();
      expectedIds.addAll(Memberships.getMemberIds(source.getElectionMembership()));
    }
  }

  /** Returns whether the source cannot campaign, because a later generation has begun. */
  boolean isSourceSuspended() {
    return Generations.isEarlier(source.getLogEnd().getTerm(), highestTerm);
  }

  /** The outcome is PLANNED if the command permits {@link #createPlan}. */
  GroupRecovery summarizePlan() {
    Set<Integer> missingIds = Sets.difference(expectedIds, reportsById.keySet());
    var summary =
        GroupRecovery.newBuilder()
            .addAllMissingNodeIds(missingIds)
            .addAllLostReplicaNodeIds(findNodeIds(RecoveryReport::getLost))
            .addAllDamagedNodeIds(findNodeIds(RecoveryReport::getDamaged));
    if (!canBeSource(source)) {
      boolean mayBeRepaired = !request.getAcceptDataLoss() && summary.getDamagedNodeIdsCount() > 0;
      return summary
          .setSourceNodeId(Memberships.NO_NODE)
          .setOutcome(mayBeRepaired ? Outcome.NEEDS_ACCEPTED_LOSS : Outcome.NO_SOURCE)
          .build();
    }
    summary
        .setOutcome(Outcome.PLANNED)
        .setSourceNodeId(source.getNodeId())
        .setSourceLastIndex(source.getLogEnd().getIndex())
        .setEarlierLossEpochSeconds(command.findLossEpochSeconds(source));
    if (mayLoseCommits(chooseNamedIds())) {
      // mutation recovery-newer-log: replace `this::hasNewerLog` with `_ -> false`
      Set<Integer> blockingIds = findNodeIds(this::hasNewerLog);
      // mutation recovery-silent-node: delete statement
      blockingIds.addAll(missingIds);
      blockingIds.removeIf(command::isListedAsLost);
      summary.setPossibleLoss(true).addAllBlockingNodeIds(blockingIds);
      // mutation repair-trust-needs-acceptance: replace condition with `false`
      if (!request.getAcceptDataLoss()) {
        summary.setOutcome(Outcome.NEEDS_ACCEPTED_LOSS);
      } else if (!blockingIds.isEmpty()) {
        summary.setOutcome(Outcome.NEEDS_LOST_NODES);
      }
    }
    return summary.build();
  }

  RecoveryPlan createPlan() {
    Set<Integer> namedIds = chooseNamedIds();
    int sourceRank = (int) expectedIds.stream().filter(id -> id < source.getNodeId()).count();
    // mutation recovery-lossless-generation: replace `mayLoseCommits(namedIds)` with `true`
    long term =
        mayLoseCommits(namedIds)
            ? Generations.chooseLossTerm(highestTerm, command.epochSeconds(), sourceRank)
            : Generations.chooseLosslessTerm(highestTerm);
    Membership.Builder membership = createMembership(namedIds).toBuilder();
    DataLoss previousLoss = source.getMembership().getLastLoss();
    if (mayLoseCommits(namedIds)) {
      membership.setLastLoss(
          DataLoss.newBuilder()
              .setTerm(term)
              .setEpochSeconds(command.epochSeconds())
              .setStoreAheadOfLog(source.getStoreAheadOfLog())
              .setLogEnd(source.getLogEnd())
              .setMinTimestamp(Math.max(request.getMinTimestamp(), previousLoss.getMinTimestamp()))
              .setOutcomeHorizonMillis(
                  Math.max(
                      request.getOutcomeHorizonMillis(), previousLoss.getOutcomeHorizonMillis()))
              .setFenceEpoch(Math.max(request.getFenceEpoch(), previousLoss.getFenceEpoch()))
              .addAllLostNodeIds(request.getLostNodeIdsList()));
    }
    return RecoveryPlan.newBuilder()
        .setTerm(term)
        .setLogEnd(source.getLogEnd())
        .setMembership(membership)
        .addAllUncountedIds(findNodeIds(this::hasNewerLog))
        .putAllReporterNonces(Maps.transformValues(reportsById, RecoveryReport::getNonce))
        .build();
  }

  /** The other voters keep vacant slots, unless namedIds are no majority with those slots. */
  private Membership createMembership(Set<Integer> namedIds) {
    Set<Integer> voterIds = getSlotIds(namedIds);
    Set<Integer> demotedIds = new LinkedHashSet<>(baseMembership.getDemotedIdsList());
    if (!isMajority(namedIds)) {
      demotedIds.addAll(voterIds);
      voterIds.retainAll(namedIds);
    }
    Set<Integer> learnerIds = new LinkedHashSet<>(baseMembership.getLearnerIdsList());
    return Memberships.assignNonces(
        baseMembership.toBuilder()
            .clearVoterIds()
            .addAllVoterIds(voterIds)
            .clearDemotedIds()
            .addAllDemotedIds(Sets.difference(demotedIds, voterIds))
            .clearLearnerIds()
            .addAllLearnerIds(Sets.difference(learnerIds, voterIds))
            .setRequiresAllVoters(true)
            .build(),
        id -> namedIds.contains(id) ? getReport(id).getNonce() : Memberships.VACANT);
  }

  /**
   * Returns the source, the intact current voters, and as few other replicas as are needed to
   * exclude a loss and to form a majority. The group serves once all of them have caught up.
   */
  private Set<Integer> chooseNamedIds() {
    Set<Integer> namedIds =
        findNodeIds(
            report ->
                isCurrent(report) && isVoter(baseMembership, report) && report.getStoreUsable());
    namedIds.add(source.getNodeId());
    boolean canExcludeLoss = excludesLoss(reportsById.keySet());
    List<RecoveryReport> candidates =
        reportsById.values().stream()
            .filter(report -> expectedIds.contains(report.getNodeId()))
            .filter(report -> canExcludeLoss || !hasNewerLog(report))
            .sorted(
                comparing(this::isCurrent)
                    .thenComparing(report -> isVoter(baseMembership, report))
                    .thenComparing(RecoveryReport::getStoreUsable)
                    .thenComparing(RecoveryReport::getLogEnd, RaftLog::comparePositions)
                    .reversed())
            .toList();
    for (RecoveryReport candidate : candidates) {
      if (!isMajority(namedIds) || (canExcludeLoss && !excludesLoss(namedIds))) {
        namedIds.add(candidate.getNodeId());
      }
    }
    return namedIds;
  }

  /** Without a majority, two disjoint sets of replicas could each recover the group. */
  private boolean mayLoseCommits(Set<Integer> namedIds) {
    return !excludesLoss(namedIds) || !isMajority(namedIds);
  }

  /** Returns whether no entry can have committed without a current replica among nodeIds. */
  private boolean excludesLoss(Set<Integer> nodeIds) {
    Set<Integer> currentIds = Sets.intersection(findNodeIds(this::isCurrent), nodeIds);
    // mutation repair-trust-keeps-position: delete `!lacksLastMove() &&`
    return !lacksLastMove()
        && !mayLackGeneration(currentIds)
        && Stream.concat(
                Stream.of(source.getElectionMembership()),
                source.getEarlierMembershipsList().stream())
            .noneMatch(
                membership ->
                    Quorum.couldHaveCommitted(membership, id -> !currentIds.contains(id)));
  }

  /**
   * A later generation than that of the source's log may have any membership. It has no commit if a
   * process that it names lacks its first entry, and none that remains if no member has one.
   */
  private boolean mayLackGeneration(Set<Integer> currentIds) {
    if (!isSourceSuspended()
        || currentIds.stream()
            .anyMatch(id -> Generations.isSame(getReport(id).getRecoveryTerm(), highestTerm))) {
      return false;
    }
    return !haveAllAnswered()
        || !findNodeIds(report -> mayHoldLaterGeneration(report, currentIds)).isEmpty();
  }

  private boolean mayHoldLaterGeneration(RecoveryReport report, Set<Integer> currentIds) {
    long sourceTerm = source.getLogEnd().getTerm();
    // The disk of a lost replica may have been the only one in a generation with a loss.
    // mutation recovery-lost-later-generation: replace `report.getLost()` with `false`
    return (report.getLost()
            && Generations.getLossOrdinal(sourceTerm) < Generations.getLossOrdinal(highestTerm))
        || Generations.isEarlier(sourceTerm, report.getMajorityTerm())
        || (Generations.isEarlier(sourceTerm, report.getLogEnd().getTerm())
            && Stream.concat(
                    Stream.of(report.getMembership()), report.getEarlierMembershipsList().stream())
                .filter(Membership::getRequiresAllVoters)
                .map(Memberships::listNamedVoterIds)
                .anyMatch(namedIds -> Collections.disjoint(namedIds, currentIds)));
  }

  /**
   * Returns whether the source has every commit that the node of report has acknowledged. Suspended
   * replicas cannot hold an all-voter election, so its condition replaces the operator's trust.
   */
  private boolean isCurrent(RecoveryReport report) {
    return !hasNewerLog(report) && getEvidence(report).permits(classifyQuorum());
  }

  private DiskEvidence getEvidence(RecoveryReport report) {
    boolean isTrustedOrAdmitted =
        report.getDiskTrusted()
            || command.trustsDisk(report.getNodeId())
            || isStillAdmitted(report);
    return DiskEvidence.derive(
        report.getLost(), report.getRelocated(), report.getUnverified(), isTrustedOrAdmitted);
  }

  private Decision classifyQuorum() {
    if (!isSourceSuspended() || !haveAllAnswered()) {
      return Decision.PARTIAL_QUORUM;
    }
    return findNodeIds(report -> report.getLost() && !isVoter(baseMembership, report)).isEmpty()
        ? DiskEvidence.classifyAllMemberQuorum(reportsById.values().stream().map(this::getEvidence))
        : Decision.ALL_VOTER_QUORUM;
  }

  /** A process that the source's log has retired may have had a successor, which made commits. */
  private boolean isStillAdmitted(RecoveryReport report) {
    // mutation recovery-retired-process: replace statement with `return report.getWasAdmitted();`
    return report.getWasAdmitted()
        && Memberships.getNonce(source.getMembership(), report.getNodeId()) == report.getNonce();
  }

  private boolean canBeSource(RecoveryReport report) {
    return report.getStoreUsable()
        || (request.getDryRun()
            && request.getAcceptDataLoss()
            && report.getDamaged()
            && !command.isListedAsLost(report.getNodeId()));
  }

  private boolean hasNewerLog(RecoveryReport report) {
    return RaftLog.comparePositions(report.getLogEnd(), source.getLogEnd()) > 0;
  }

  private boolean lacksLastMove() {
    return RaftLog.comparePositions(source.getLogEnd(), placement.getCommittedPosition()) < 0;
  }

  private boolean haveAllAnswered() {
    return reportsById.keySet().containsAll(expectedIds);
  }

  private boolean isMajority(Set<Integer> namedIds) {
    return namedIds.size() > getSlotIds(namedIds).size() / 2;
  }

  private Set<Integer> getSlotIds(Set<Integer> namedIds) {
    Set<Integer> slotIds = new LinkedHashSet<>(baseMembership.getVoterIdsList());
    slotIds.addAll(namedIds);
    return slotIds;
  }

  private RecoveryReport getReport(int nodeId) {
    return requireNonNull(reportsById.get(nodeId));
  }

  private Set<Integer> findNodeIds(Predicate<RecoveryReport> predicate) {
    return reportsById.values().stream()
        .filter(predicate)
        .map(RecoveryReport::getNodeId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static boolean isVoter(Membership membership, RecoveryReport report) {
    return membership.getVoterIdsList().contains(report.getNodeId());
  }
}
