package io.cedarleaf.tx.transaction;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.transaction.coordinator.Coordinator;
import io.cedarleaf.tx.transaction.coordinator.Inspection;
import io.cedarleaf.tx.transaction.coordinator.ParticipantResolver;
import io.cedarleaf.tx.transaction.coordinator.SettleRequestHandler;
import io.cedarleaf.tx.transaction.coordinator.Stager;
import io.cedarleaf.tx.transaction.coordinator.StatusTable;
import io.cedarleaf.tx.transaction.gateway.Gateway;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.maintenance.AbortDetailEraser;
import io.cedarleaf.tx.transaction.maintenance.FeedExpirer;
import io.cedarleaf.tx.transaction.maintenance.FeedHandler;
import io.cedarleaf.tx.transaction.maintenance.Maintainer;
import io.cedarleaf.tx.transaction.maintenance.OutcomePurger;
import io.cedarleaf.tx.transaction.participant.Participant;
import io.cedarleaf.tx.transaction.participant.Validator;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.LossAdoption;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.read.ReadCeiling;
import io.cedarleaf.tx.transaction.read.Reader;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import io.cedarleaf.tx.transaction.split.SplitSource;
import io.cedarleaf.tx.transaction.split.SplitTarget;
import io.cedarleaf.tx.transaction.state.EffectList;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.Proposer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A shard replica during one term of leadership. Dispatches calls to its roles. */
final class ShardLeader {
  private final Leadership leadership;
  private final Validator validator;
  private final StatusTable records;
  private final Coordinator coordinator;
  private final ParticipantResolver resolver;
  private final SettleRequestHandler settleHandler;
  private final Stager stager;
  private final Participant participant;
  private final Reader reader;
  private final Sweeper sweeper;
  private final Maintainer maintainer;
  private final FeedHandler feedHandler;
  private final OutcomePurger purger;
  private final ValueExpirer expirer;
  private final AbortDetailEraser detailEraser;
  private final SplitSource splitSource;
  private final SplitTarget splitTarget;
  private final Supplier<Proposer> proposers;
  private boolean serving;
  private long startTimestamp;
  private long unappliedBytes;

  /** This leader has no floor, and has requested no oracle timestamp for one. */
  private boolean needsFloor;

  ShardLeader(Leadership leadership, Gateway gateway, LoopScratch scratch) {
    this.leadership = leadership;
    this.proposers = leadership.proposals::takeProposer;
    this.validator = new Validator(leadership, scratch.validations);
    this.records = new StatusTable(leadership);
    this.resolver = new ParticipantResolver(leadership);
    this.coordinator = new Coordinator(leadership, records, validator, validator.claims, resolver);
    this.settleHandler = new SettleRequestHandler(leadership, records);
    this.stager = new Stager(leadership, records);
    this.participant = new Participant(validator);
    this.reader = new Reader(validator, scratch.reads);
    var feedExpirer = new FeedExpirer(leadership);
    this.feedHandler = new FeedHandler(leadership, feedExpirer);
    this.sweeper = new Sweeper(validator, coordinator, participant, feedExpirer);
    this.maintainer = new Maintainer(leadership);
    this.expirer = new ValueExpirer(validator, gateway);
    this.purger = new OutcomePurger(leadership);
    this.detailEraser = new AbortDetailEraser(leadership);
    this.splitSource = new SplitSource(validator, () -> unappliedBytes > 0);
    this.splitTarget = new SplitTarget(leadership);
  }

  /** Every entry of earlier terms must have been applied. */
  void start() {
    // mutation split-pending-serves-nothing: replace condition with `false`
    if (leadership.state.splits.isPending()) {
      return;
    }
    splitSource.activateNewShard();
    leadership.timestampClient.reportUsedTimestamp(leadership.state.getNewestCommitTimestamp());
    // mutation transaction-ceiling-used-timestamp: delete statement
    leadership.timestampClient.reportUsedTimestamp(
        leadership.state.getReadCeiling() - ReadCeiling.INTERVAL);
    leadership.timestampClient.reportReadCeiling(leadership.state.getReadCeiling());
    // mutation transaction-new-leader-floor: replace `fetchFloor()` with `startServing(0)`
    fetchFloor();
  }

  private void fetchFloor() {
    // Once the map has the loss, an oracle timestamp proves that no loop gets a later one without
    // that map.
    needsFloor =
        leadership.context.getLossTerm(leadership.context.shardMap.getGroup(leadership.shard))
            < leadership.log.getLastLoss().getTerm();
    // With an earlier map, this leader would take the keys that have moved for its own.
    int splitCount = leadership.state.splits.getSplitCount();
    // mutation split-leader-needs-map: delete statement
    needsFloor |= !leadership.context.shardMap.coversSplitCount(splitCount);
    // mutation split-leader-learns-split: delete statement
    leadership.rpcClient.learnSplit(leadership.shard, splitCount);
    // mutation loss-wait-for-map: replace condition with `false`
    if (needsFloor) {
      return;
    }
    leadership.timestampClient.fetchTimestamp(
        leadership::isActive,
        oracleTimestamp -> {
          // mutation transaction-ceiling-floor: replace condition with `true`
          if (oracleTimestamp > leadership.state.getReadCeiling()) {
            markPlainValuesAndServe(oracleTimestamp);
          } else {
            needsFloor = true;
          }
        });
  }

  /** Release 0.7.0 and earlier escaped no value. This must be the first entry after theirs. */
  private void markPlainValuesAndServe(long oracleTimestamp) {
    if (leadership.state.precedesEnvelopes()) {
      leadership.proposals.propose(
          Command.newBuilder().setRaiseReadCeiling(0).setPlainTimestamp(oracleTimestamp),
          _ -> adoptLossAndServe(oracleTimestamp));
    } else {
      adoptLossAndServe(oracleTimestamp);
    }
  }

  /** A client may have read a lost write at an earlier snapshot, which must therefore expire. */
  private void adoptLossAndServe(long oracleTimestamp) {
    DataLoss loss = leadership.log.getLastLoss();
    if (leadership.state.getLossTerm() >= loss.getTerm()) {
      startServing(oracleTimestamp);
      return;
    }
    correctOutdatedSettings(loss, oracleTimestamp);
    var adoption =
        LossAdoption.newBuilder()
            .setLossTerm(loss.getTerm())
            .setHorizon(oracleTimestamp)
            .setExpiresAllFeeds(leadership.log.getGroupVersion() >= ClusterVersionNumbers.VERSION_2)
            .setOutcomeHorizonMillis(loss.getOutcomeHorizonMillis());
    leadership.proposals.propose(
        Command.newBuilder().setAdoptLoss(adoption), _ -> startServing(oracleTimestamp));
  }

  /** The lost entries may have fenced the shard, or may have extended or ended the retention. */
  private void correctOutdatedSettings(DataLoss loss, long oracleTimestamp) {
    boolean ordersSettings = leadership.log.getGroupVersion() >= ClusterVersionNumbers.VERSION_2;
    // mutation loss-retention: delete statement
    leadership.proposals.propose(
        Command.newBuilder()
            .setSetRetentionSeconds(0)
            .setObservedTimestamp(ordersSettings ? oracleTimestamp : 0),
        _ -> {});
    // mutation loss-fence: replace condition with `false`
    if (loss.getFenceEpoch() > leadership.state.maintenance.getState().getFenceEpoch()) {
      leadership.proposals.propose(
          Command.newBuilder().setRaiseFenceEpoch(loss.getFenceEpoch()), _ -> {});
    }
  }

  /** oracleTimestamp exceeds every timestamp that an earlier leader has read or committed. */
  private void startServing(long oracleTimestamp) {
    startTimestamp = oracleTimestamp;
    leadership.raiseFloor(oracleTimestamp);
    leadership.state.validatedIntents.loadClaims(
        leadership::isActive,
        this::inheritIntent,
        () -> {
          serving = true;
          // The settler sends nothing before this.
          leadership.requestTurnEnd();
          resolver.resumeResolutions();
        });
  }

  private void inheritIntent(long logIndex, ValidateCommandDecoder stored, EffectList effects) {
    Intent intent =
        validator.claims.addIntent(
            stored.idHigh(),
            stored.idLow(),
            stored.attemptTerm(),
            stored.attemptSequence(),
            stored.priority(),
            stored.minCommitTimestamp(),
            effects,
            stored.effectsLength(),
            validator.claims.createReservation(stored.effectsLength()));
    intent.onApplied(logIndex);
    validator.settler.settleIntent(intent);
  }

  /** Returns a timestamp below all of this leader's intents and commits, or 0 before it has one. */
  long getStartTimestamp() {
    return startTimestamp;
  }

  long getOldestIntentAgeMillis() {
    long nowNanos = leadership.context.getNowNanos();
    return validator.claims.findOldIntents(0).stream()
        .mapToLong(intent -> (nowNanos - intent.createdNanos) / 1_000_000)
        .max()
        .orElse(0);
  }

  String describeSplitActivity() {
    return splitSource.describeActivity();
  }

  void stop() {
    leadership.stop();
    splitSource.closeCopy();
    addUnappliedBytes(-unappliedBytes);
  }

  long getTerm() {
    return leadership.term;
  }

  boolean isServing() {
    return serving;
  }

  /** Returns whether this object has applied its last proposal and must be replaced. */
  boolean isFinished() {
    return leadership.proposals.isFinished();
  }

  @Nullable DirectBuffer takeProposal() {
    DirectBuffer entry = leadership.proposals.takeEntry();
    addUnappliedBytes(entry == null ? 0 : entry.capacity());
    return entry;
  }

  boolean verifyProposal(DirectBuffer entry) {
    return leadership.proposals.verifyEntry(entry);
  }

  private void addUnappliedBytes(long sizeBytes) {
    unappliedBytes += sizeBytes;
    leadership.context.congestion.addUnappliedBytes(sizeBytes);
  }

  void applyEntry(long index, DirectBuffer buffer, int offset, int length, long logPosition) {
    leadership.state.applyEntry(index, buffer, offset, length, logPosition, proposers);
    leadership.appliedIndex = index;
    addUnappliedBytes(-length);
  }

  void handleCall(TransactionMessage message, Responder responder) {
    if (maintainer.refuseIfNotServing(message, responder)) {
      return;
    }
    switch (message.getType()) {
      case COMMIT ->
          coordinator.commit(
              message.retainCommit(leadership.context.environment.getBufferPool()),
              message.getCommitTimeoutMillis(),
              responder);
      case VALIDATE -> {
        // mutation split-drain-validations: replace condition with `false`
        if (splitSource.isHandingOver()) {
          responder.sendNotLeader(-1);
        } else {
          participant.validate(message, responder);
        }
      }
      case SETTLE -> settleHandler.handleRequest(message, responder);
      case RESOLVE -> validator.settler.receiveResolution(message);
      case READ -> reader.startRead(message, responder);
      default -> handleProtobufCall(message.getCall(), responder);
    }
  }

  private void handleProtobufCall(Call call, Responder responder) {
    // mutation transaction-request-checksum: replace condition with `false`
    if (call.hasRequestChecksum()
        && call.getRequestChecksum() != Protos.computeChecksum(call.getRequest())) {
      leadership.sendRefusal(responder, RefusalCode.UNAVAILABLE, leadership.reportAlteredRequest());
      return;
    }
    switch (call.getBodyCase()) {
      case REQUEST -> handleRequest(call.getRequest(), responder);
      case DROP_INTENTS -> {
        participant.resolveAbort(call.getDropIntents());
        responder.sendDone();
      }
      case GET_WATERMARK ->
          responder.sendReply(
              Reply.newBuilder()
                  .setWatermark(validator.claims.getWatermark(call.getGetWatermark())));
      case STAGE -> participant.stage(call.getStage(), responder);
      case DROP_STAGED_INTENTS -> {
        participant.dropStagedIntents(call.getDropStagedIntents());
        responder.sendDone();
      }
      case GET_STAGED_STEPS -> participant.getStagedSteps(call.getGetStagedSteps(), responder);
      case FIND_ORPHANED_INTENTS ->
          stager.findOrphanedIntents(call.getFindOrphanedIntents().getIdsList(), responder);
      case REPORT_STAGING_FULL ->
          leadership.stagingAdmission.recordFullFollower(call.getReportStagingFull());
      case FAIL_STALLED_VALIDATION ->
          participant.failStalledValidation(call.getFailStalledValidation());
      case POLL_WRITES -> leadership.recentWrites.handlePoll(call.getPollWrites(), responder);
      case FEED -> feedHandler.handleCall(call.getFeed(), responder);
      case SPLIT -> splitTarget.handleCall(call.getSplit(), responder);
      case PROBE -> responder.sendDone();
      case GET_CLOCK_REPORT, GET_HOST_CLOCKS, BODY_NOT_SET ->
          throw new VerifyException("a shard got a call of type " + call.getBodyCase());
    }
  }

  private void handleRequest(Request request, Responder responder) {
    int timeoutMillis = request.getTimeoutMillis();
    switch (request.getBodyCase()) {
      case STAGE -> stager.stage(request.getStage(), timeoutMillis, responder);
      case GET_STATUS -> coordinator.getStatus(request.getGetStatus(), timeoutMillis, responder);
      case ABORT ->
          coordinator.abort(
              request.getAbort(),
              AbortReason.ABORT_REASON_REQUESTED,
              timeoutMillis,
              responder::sendResponse);
      case INSPECT ->
          new Inspection(leadership, records, request.getInspect(), timeoutMillis, responder)
              .start();
      case SCAN -> reader.startScan(request.getScan(), timeoutMillis, responder);
      case MAINTENANCE ->
          maintainer.handleRequest(request.getMaintenance(), timeoutMillis, responder);
      default ->
          throw new VerifyException("a shard got a request of type " + request.getBodyCase());
    }
  }

  void tick() {
    // mutation memory-leader-scratch: delete statement
    releaseScratchMemory();
    splitSource.repeatLostHandover();
    if (serving) {
      records.checkDeadlines();
      if (leadership.context.memory.isContended()) {
        // mutation memory-stalled-commits: delete statement
        coordinator.abortStalledCommits();
        // mutation memory-stalled-stagings: delete statement
        stager.refuseStalledStagings();
        // mutation memory-stalled-validations: delete statement
        participant.failStalledValidations();
      }
      coordinator.tick();
      resolver.tick();
      validator.settler.tick();
      validator.tick();
      reader.tick();
      leadership.recentWrites.tick();
      validator.keys.tick();
      validator.expander.tick();
      sweeper.tick();
      purger.tick();
      expirer.tick();
      // mutation deletion-abort-details: delete statement
      detailEraser.tick();
      splitSource.advanceSplit();
      leadership.proposals.flush();
    } else if (needsFloor) {
      fetchFloor();
    } else {
      splitTarget.tick();
    }
  }

  /** No flyweight is in use between tasks. Trimming after each use would reallocate more often. */
  private void releaseScratchMemory() {
    leadership.proposals.releaseScratchMemory();
    coordinator.releaseScratchMemory();
  }

  void finishTurn() {
    if (serving) {
      splitSource.advanceSplit();
    }
    reader.finishTurn();
    leadership.recentWrites.finishTurn();
    // A resolution could fold a counter above the add of an intent that is not inherited yet.
    // mutation intent-settlement-after-claims: replace condition with `true`
    if (serving) {
      validator.settler.finishTurn();
    }
    validator.keys.finishTurn();
  }
}
