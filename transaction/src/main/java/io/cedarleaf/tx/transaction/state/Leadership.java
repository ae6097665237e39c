package io.cedarleaf.tx.transaction.state;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.timestamp.TimestampClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of one shard leader share during one term. Nothing here outlives the term: pending
 * work is dropped without a reply, and its callers resend to the next leader.
 */
public final class Leadership {
  public final int shard;
  public final long term;
  public final ProtocolContext context;
  public final ShardRpcClient rpcClient;
  public final TimestampClient timestampClient;
  public final ReplicatedLog log;
  public final ShardStore store;
  public final ShardState state;
  public final ProposalQueue proposals;
  public final StagingAdmission stagingAdmission;
  public final MemoryReservation.Group reservations;
  public final RecentWrites recentWrites;
  public final HeadLoads headLoads = new HeadLoads(this);

  /** The newest entry that this object has applied whole, or 0. */
  public long appliedIndex;

  private boolean active = true;
  private long floor;
  private long floorChecksum = ~floor;

  public Leadership(
      int shard,
      long term,
      ProtocolContext context,
      ShardRpcClient rpcClient,
      TimestampClient timestampClient,
      ReplicatedLog log,
      ShardStore store,
      ShardState state) {
    this.shard = shard;
    this.term = term;
    this.context = context;
    this.rpcClient = rpcClient;
    this.timestampClient = timestampClient;
    this.log = log;
    this.store = store;
    this.state = state;
    this.recentWrites = new RecentWrites(this);
    this.proposals = new ProposalQueue(log);
    this.reservations = new MemoryReservation.Group(context.environment.getMemoryBudget());
    this.stagingAdmission = new StagingAdmission(context, reservations);
    state.changeRecorder.setLeader(true);
  }

  public boolean isActive() {
    return active;
  }

  /** Returns whether work with this deadline is still of use. */
  public boolean isActiveBefore(long deadlineNanos) {
    return active && !context.hasPassed(deadlineNanos);
  }

  public void stop() {
    active = false;
    state.changeRecorder.setLeader(false);
    // mutation memory-leadership-reservations: delete statement
    reservations.close();
    headLoads.releaseAll();
  }

  /** Ensures that the next end of a turn visits this leader, which is otherwise skipped. */
  public void requestTurnEnd() {
    context.unfinishedShards.set(shard);
  }

  /** Returns a bound on every timestamp read or committed here. New writes commit above it. */
  public long getFloor() {
    // mutation transaction-floor-checksum: delete statement
    verify(floorChecksum == ~floor, "a leader's floor=%s was altered in memory", floor);
    return floor;
  }

  /** Returns the start_timestamp to store with a deadline, which cluster version 1 lacks. */
  public long encodeLifetimeStart(long oracleTimestamp) {
    return log.getGroupVersion() >= ClusterVersionNumbers.VERSION_2 ? oracleTimestamp : 0;
  }

  public void raiseFloor(long timestamp) {
    floor = Math.max(getFloor(), timestamp);
    floorChecksum = ~floor;
  }

  /** Wraps a callback of the store, so that it runs only during this term. */
  public <T> Consumer<T> guardCallback(Consumer<T> callback) {
    return result -> {
      if (active) {
        callback.accept(result);
        context.runDeferredTasks();
      }
    };
  }

  public void confirmLeadership(Runnable callback) {
    Consumer<Runnable> runner = guardCallback(Runnable::run);
    log.confirmLeadership(() -> runner.accept(callback));
  }

  /**
   * Refuses a call once this leader has confirmed its leadership. A deposed leader's state may be
   * stale, so its caller must get the answer from the successor.
   */
  public void sendRefusal(Responder responder, RefusalCode code, String message) {
    responder.fenceCall();
    // mutation transaction-refusal-confirmation: replace statement with
    // `responder.sendResponse(Messages.createRefusal(code, message));`
    confirmLeadership(() -> responder.sendResponse(Messages.createRefusal(code, message)));
  }

  /**
   * Returns whether a copy of this send may have been refused or redirected. Must precede the start
   * of a commit or staging. A caller that still waits then continues under a new call ID.
   */
  public boolean redirectIfFenced(Responder responder) {
    if (!responder.isFenced()) {
      return false;
    }
    // The confirmation keeps the redirect behind the refusal.
    confirmLeadership(() -> responder.sendNotLeader(-1));
    return true;
  }

  /**
   * Calls back with those of the given staged steps that this shard has, at once if they are in
   * memory. It loads no other intent: those of failed requests can exceed a transaction's limits.
   *
   * @param refusalCallback runs in place of callback if the memory budget has no room for the load.
   *     null if the home leader is on this node, and has charged for the steps.
   */
  public void loadStagedSteps(
      TransactionId id,
      Map<Integer, ByteString> digestsByIndex,
      @Nullable Consumer<Response> refusalCallback,
      Consumer<Map<Integer, Step>> callback) {
    BiPredicate<Integer, ByteString> filter = createStepFilter(digestsByIndex);
    Map<Integer, Step> stepsByIndex = new HashMap<>();
    for (StagedStep step : findBufferedSteps(id, filter)) {
      stepsByIndex.put(step.getStepIndex(), step.getStep());
    }
    if (stepsByIndex.size() == digestsByIndex.size() || state.stagedIntents.get(id) == null) {
      callback.accept(stepsByIndex);
      return;
    }
    Consumer<List<StagedStep>> completion =
        stored -> {
          stored.forEach(
              step -> stepsByIndex.put(step.getStepIndex(), escapePlainStep(step).getStep()));
          callback.accept(stepsByIndex);
        };
    if (refusalCallback == null) {
      store.loadStagedSteps(id, filter, guardCallback(completion));
      return;
    }
    store.inspectStagedSteps(
        id,
        filter,
        /* heldBytes= */ 0,
        guardCallback(
            response -> {
              if (response.hasRefusal()) {
                refusalCallback.accept(response);
              } else {
                completion.accept(response.getOutcome().getStagedStepsList());
              }
            }));
  }

  /**
   * Like loadStagedSteps, but also charges the steps in memory. The response has an outcome or a
   * refusal.
   */
  public void inspectStagedSteps(
      TransactionId id, Map<Integer, ByteString> digestsByIndex, Consumer<Response> callback) {
    BiPredicate<Integer, ByteString> filter = createStepFilter(digestsByIndex);
    Response buffered =
        Messages.createResponse(
            Outcome.newBuilder().addAllStagedSteps(findBufferedSteps(id, filter)));
    store.inspectStagedSteps(
        id,
        filter,
        buffered.getSerializedSize(),
        guardCallback(
            stored ->
                callback.accept(
                    stored.hasRefusal()
                        ? stored
                        : escapePlainSteps(stored).mergeFrom(buffered).build())));
  }

  private Response.Builder escapePlainSteps(Response stored) {
    List<StagedStep> steps = stored.getOutcome().getStagedStepsList();
    return stored.toBuilder()
        .setOutcome(
            stored.getOutcome().toBuilder()
                .clearStagedSteps()
                .addAllStagedSteps(steps.stream().map(this::escapePlainStep).toList()));
  }

  /** The digest covers the plain value, so it identifies a step of release 0.7.0 or earlier. */
  private StagedStep escapePlainStep(StagedStep staged) {
    Step step = staged.getStep();
    // mutation envelope-plain-step: replace `!state.hasPlainValues()` with `true`
    if (step.getOperation() != Operation.PUT
        || !ValueEnvelope.isEnvelope(step.getValue())
        || (!state.hasPlainValues() && ValueEnvelope.isPlausible(step.getValue()))) {
      return staged;
    }
    Step escaped = step.toBuilder().setValue(ValueEnvelope.escapeValue(step.getValue())).build();
    return context.digester.computeDigest(escaped).equals(staged.getDigest())
        ? staged.toBuilder().setStep(escaped).build()
        : staged;
  }

  private static BiPredicate<Integer, ByteString> createStepFilter(
      Map<Integer, ByteString> digestsByIndex) {
    // mutation transaction-stage-unlisted-intent: replace
    // `digest.equals(digestsByIndex.get(index))` with `digestsByIndex.containsKey(index)`
    return (index, digest) -> digest.equals(digestsByIndex.get(index));
  }

  private List<StagedStep> findBufferedSteps(
      TransactionId id, BiPredicate<Integer, ByteString> filter) {
    List<StagedStep> steps = state.stagedSteps.findSteps(Messages.toUuid(id));
    steps.removeIf(step -> !filter.test(step.getStepIndex(), step.getDigest()));
    steps.replaceAll(this::escapePlainStep);
    return steps;
  }

  /** Returns whether this shard has a staged intent of the transaction that equals step. */
  public boolean hasStagedIntent(long idHigh, long idLow, StepReader step) {
    StagedTransaction staged = state.stagedIntents.get(idHigh, idLow);
    // The step may be in a frame of another node, which has no byte array to digest.
    return staged != null
        && staged.hasIntent(step.getStepIndex(), context.digester.computeDigest(step.decodeStep()));
  }

  /** Counts a request that fails its checksum, and returns the message for its client. */
  public String reportAlteredRequest() {
    context.countEvent(Event.ALTERED_REQUEST_REFUSED);
    return "the request was altered in a node's memory before shard %d could execute it; resend it"
        .formatted(shard);
  }

  public String describeFence() {
    return "shard %d is fenced for a switchover; use the promoted standby cluster".formatted(shard);
  }

  public Outcome createExpiryAbort(long snapshot) {
    return Messages.createAbort(AbortReason.ABORT_REASON_SNAPSHOT_EXPIRED)
        .setMessage(describeExpiry(snapshot))
        .build();
  }

  /**
   * Returns whether the residue of the oracle timestamps shows that another cluster has issued
   * snapshot.
   */
  public boolean isForeignSnapshot(long snapshot) {
    int residue = Timestamps.getResidue(timestampClient.getNewestTimestamp());
    // A snapshot from before an upgrade may be from a release without residues.
    // mutation transaction-residue-start-upgrade: replace `snapshot >=
    // timestampClient.getResidueStart()`
    // with `snapshot > 0`
    // mutation transaction-unrestored-foreign-snapshot: delete `|| snapshot >=
    // timestampClient.getResidueStart()`
    boolean needsResidue =
        state.maintenance.isRestored() || snapshot >= timestampClient.getResidueStart();
    // The snapshot of a stale read is one below a commit timestamp.
    // mutation transaction-restore-foreign-snapshot: replace `needsResidue` with `false`
    return needsResidue
        && Timestamps.getResidue(snapshot) != residue
        && Timestamps.getResidue(snapshot + 1) != residue;
  }

  public String describeExpiry(long snapshot) {
    if (isForeignSnapshot(snapshot)) {
      return "snapshot %d was not issued %s"
          .formatted(
              snapshot,
              state.maintenance.isRestored()
                  ? "since this cluster was restored from a backup"
                  : "by this cluster");
    }
    return "snapshot %d has expired; snapshots stay readable for %d s"
        .formatted(snapshot, context.options.snapshotLifetime().toSeconds());
  }
}
