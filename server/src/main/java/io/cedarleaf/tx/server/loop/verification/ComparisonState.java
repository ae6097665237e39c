package io.cedarleaf.tx.server.loop.verification;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.loop.verification.Quarantine.Reason;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.server.proto.ComparisonRound;
import io.cedarleaf.tx.server.proto.ComparisonVerdict;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's part in the comparison of its group. Followers track it for when they lead. */
public final class ComparisonState {
  private static final long QUARANTINE_RETRY_NANOS = SECONDS.toNanos(5);

  public final Quarantine quarantine;
  public final CopyVerification copyVerification;

  public SlicePosition position = SlicePosition.getDefaultInstance();

  /** The earliest start of the next round. */
  public long dueNanos;

  /** The voters that differed in a slice before position. */
  public List<Integer> divergedIds = List.of();

  /** The voters that have differed once in the slice at position. */
  public List<Integer> suspectIds = List.of();

  /**
   * An operator has declared the rows of this replica correct. Lasts until a pass repairs nothing.
   */
  public boolean isTrusted;

  /**
   * An index above every entry that an earlier process applied to this store. During replay, the
   * store also holds writes of entries after the applied index.
   */
  public long replayEndIndex = Long.MAX_VALUE;

  /** The round whose verdict this replica waits for. */
  public @Nullable ComparisonRound answeredRound;

  /** This follower's digest, until the leader's digest of the same round has arrived. */
  public @Nullable ComparisonMessage unsentReply;

  public ComparisonMessage leaderDigest = ComparisonMessage.getDefaultInstance();

  /** Belongs to no term until this replica, as the leader, is about to promote a learner. */
  public PromotionCheck promotionCheck =
      new PromotionCheck(/* term= */ -1, /* moveEpoch= */ -1, /* nowNanos= */ 0);

  /** The shard count of the split for which promotionCheck was last started, or 0. */
  public int splitShardCount;

  /** The term in which that check has ended, or -1. */
  public long splitCheckedTerm = -1;

  private final LoopContext context;

  /** The end of the last complete pass, or else the start of this replica. */
  private long passEndNanos;

  /** This replica has received the verdict of every slice before position. */
  private boolean coversPass;

  private long callbackIndex;
  private @Nullable Runnable callback;

  public ComparisonState(int group, LoopContext context, ReplicaMarks marks) {
    this.context = context;
    quarantine = new Quarantine(group, context, marks);
    copyVerification = new CopyVerification(group, marks);
    passEndNanos = context.getNowNanos();
    scheduleRetry();
  }

  public void scheduleRetry() {
    long delayNanos = context.getOptions().scrub().getRetryDelayNanos();
    dueNanos =
        context.getNowNanos()
            + (quarantine.isActive() ? Math.min(delayNanos, QUARANTINE_RETRY_NANOS) : delayNanos);
  }

  /** Makes the next round due as soon as during a quarantine. */
  public void scheduleEarlyPass() {
    long nowNanos = context.getNowNanos();
    dueNanos = nowNanos + Math.min(dueNanos - nowNanos, QUARANTINE_RETRY_NANOS);
  }

  public boolean isPassClean() {
    return divergedIds.isEmpty() && suspectIds.isEmpty() && !quarantine.isActive();
  }

  /** Starts the next round at the first slice, unless the current pass has found a difference. */
  public void abandonCleanPass() {
    if (isPassClean()) {
      position = SlicePosition.getDefaultInstance();
    }
  }

  public void applyVerdict(ComparisonRound round, ComparisonVerdict verdict) {
    boolean isExpectedSlice = round.getStart().equals(position);
    coversPass =
        round.getStart().equals(SlicePosition.getDefaultInstance())
            || (coversPass && isExpectedSlice);
    quarantine.setReason(chooseReason(verdict, isExpectedSlice));
    answeredRound = null;
    position = verdict.getNext();
    suspectIds = verdict.getSuspectIdsList();
    divergedIds = verdict.hasNext() ? verdict.getDivergedIdsList() : List.of();
    if (verdict.hasNext()) {
      dueNanos = context.getNowNanos();
      return;
    }
    // The repaired replicas are copies, and could not outvote one that has missed this verdict.
    isTrusted &= verdict.getDivergedIdsCount() > 0;
    if (!verdict.getLacksMajority()) {
      passEndNanos = context.getNowNanos();
    }
    if (quarantine.isActive()) {
      scheduleRetry();
    } else {
      dueNanos = passEndNanos + context.getOptions().scrub().interval().toNanos();
    }
  }

  /**
   * This follower differs from its leader in round, and stays suspected until a verdict. A round of
   * several slices gets no such verdict: the leader repeats it slice by slice.
   */
  public void reportMismatch(ComparisonRound round) {
    if (!isTrusted && !quarantine.isActive() && round.getExtraSliceCount() == 0) {
      coversPass &= round.getStart().equals(position);
      position = round.getStart();
      quarantine.setReason(Reason.SUSPECTED);
      dueNanos = context.getNowNanos();
    }
  }

  /**
   * Ends the quarantine. These rows become the reference for the other voters only if those have no
   * majority: the majority that has outvoted this replica may return.
   */
  public void trustRows() {
    // mutation scrub-trust-keeps-majority: replace statement with `isTrusted = true;`
    isTrusted = quarantine.getReason() == Reason.INCONSISTENT;
    answeredRound = null;
    quarantine.setReason(Reason.NONE);
  }

  /** A snapshot has replaced the rows that were compared. */
  public void reportRowsReplaced() {
    isTrusted = false;
    answeredRound = null;
    quarantine.setReason(Reason.NONE);
  }

  /**
   * Returns whether the leadership may move to nodeId, which has accepted leadership for
   * acceptingNanos. A voter in doubt that has never stopped accepting has missed its verdict.
   */
  public boolean permitsSuccessor(int nodeId, long acceptingNanos) {
    boolean isInDoubt =
        quarantine.getReason() == Reason.INCONSISTENT
            || suspectIds.contains(nodeId)
            || divergedIds.contains(nodeId);
    // mutation scrub-quarantine-successor: replace `!isInDoubt` with `true`
    return !isInDoubt || (quarantine.isActive() && acceptingNanos < quarantine.getDurationNanos());
  }

  /** Runs newCallback if reportApplied gets exactly index. Replaces the previous callback. */
  public void waitForIndex(long index, Runnable newCallback) {
    callbackIndex = index;
    callback = newCallback;
  }

  public void reportApplied(long index) {
    Runnable current = callback;
    if (current != null && index == callbackIndex) {
      callback = null;
      current.run();
    }
  }

  public long getPassAgeMillis() {
    return NANOSECONDS.toMillis(context.getNowNanos() - passEndNanos);
  }

  private Reason chooseReason(ComparisonVerdict verdict, boolean isExpectedSlice) {
    Reason reason = quarantine.getReason();
    boolean hasDiverged = verdict.getDivergedIdsList().contains(context.getNodeId());
    if (verdict.getLacksMajority()) {
      // mutation scrub-quarantine-without-majority: replace `INCONSISTENT` with `NONE`
      return Reason.INCONSISTENT;
    }
    // mutation scrub-quarantine-whole-pass: delete `&& coversPass`
    if (!verdict.hasNext() && coversPass && !hasDiverged) {
      return Reason.NONE;
    }
    if (reason == Reason.INCONSISTENT && verdict.hasNext() && !verdict.getFollowsTrustedReplica()) {
      return reason;
    }
    boolean hasEarlierDoubt =
        reason != Reason.NONE && !(reason == Reason.SUSPECTED && isExpectedSlice);
    if (hasDiverged || hasEarlierDoubt) {
      return Reason.OUTVOTED;
    }
    // mutation scrub-quarantine-first-mismatch: replace `SUSPECTED` with `NONE`
    return verdict.getSuspectIdsList().contains(context.getNodeId())
        ? Reason.SUSPECTED
        : Reason.NONE;
  }
}
