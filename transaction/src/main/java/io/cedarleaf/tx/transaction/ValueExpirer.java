package io.cedarleaf.tx.transaction;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.ShardStore.Expiry;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.cedarleaf.tx.transaction.gateway.Gateway;
import io.cedarleaf.tx.transaction.gateway.ResponseSink;
import io.cedarleaf.tx.transaction.intent.Claim;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.participant.Validator;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.timestamp.Lifetimes;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's background work that deletes expired values, by ordinary conditional commits. */
final class ValueExpirer {
  /** Bounds the outcomes that a steady trickle of expiries stores. */
  private static final long INTERVAL_MILLIS = 1_000;

  /** The pause after a pass, for each batch that it spent on values which it cannot delete. */
  private static final long SKIPPED_BATCH_DELAY_MILLIS = 100;

  private final Leadership leadership;
  private final Validator validator;
  private final Gateway gateway;
  private long nextBatchNanos;
  private boolean isBatchRunning;

  /** Halved after a conflict, so that values which are renewed just then delay no others. */
  private int batchKeyCount;

  /**
   * The index may start with values that an intent blocks, or that are not due yet after a jump of
   * the timestamps. While a pass continues behind those, this is the last row that it has seen.
   */
  private @Nullable Expiry cursor;

  private int skippedBatchCount;

  ValueExpirer(Validator validator, Gateway gateway) {
    this.leadership = validator.leadership;
    this.validator = validator;
    this.gateway = gateway;
    nextBatchNanos = leadership.context.getNowNanos();
    batchKeyCount = leadership.context.options.batchKeyCount();
  }

  void tick() {
    if (isBatchRunning
        || leadership.store.getMinExpiresAt() > leadership.timestampClient.getLifetimeTimestamp()
        || !leadership.context.hasPassed(nextBatchNanos)
        || leadership.state.maintenance.isRestoring()) {
      return;
    }
    isBatchRunning = true;
    Consumer<List<Expiry>> callback = leadership.guardCallback(this::deleteValues);
    if (cursor == null) {
      leadership.store.loadExpiries(batchKeyCount, callback);
    } else {
      leadership.store.loadExpiriesAfter(cursor, batchKeyCount, callback);
    }
  }

  private void deleteValues(List<Expiry> expiries) {
    long timestamp = leadership.timestampClient.getNewestTimestamp();
    Lifetimes lifetimes =
        leadership.state.maintenance.addInheritedJumps(leadership.timestampClient.getLifetimes());
    // mutation expiry-due: delete `isDue(expiry, lifetimes) &&`
    List<Step> steps =
        expiries.stream()
            .filter(expiry -> isDue(expiry, lifetimes) && !hasStalledIntent(expiry.key()))
            .map(ValueExpirer::createDeletion)
            .toList();
    moveCursor(expiries, lifetimes, steps.size());
    if (steps.isEmpty()) {
      resizeBatch(2L * batchKeyCount);
      finishBatch(INTERVAL_MILLIS);
      return;
    }
    long epochMicros =
        Math.max(
            CommitTimes.toEpochMicros(timestamp), leadership.context.environment.getEpochMicros());
    TransactionId id =
        TransactionIds.createExpiryId(
            steps.getFirst().getKey().getPartition(), MICROSECONDS.toMillis(epochMicros));
    Request request =
        Request.newBuilder()
            .setCommit(CommitRequest.newBuilder().setId(id).addAllSteps(steps))
            .build();
    gateway.submit(new RequestView().wrap(request), new BatchSink(steps.size()));
  }

  /**
   * Ends a batch at its outcome, or once it has met an intent that was not stalled at its start.
   */
  private final class BatchSink implements ResponseSink {
    private final int keyCount;
    private boolean isStalled;

    BatchSink(int keyCount) {
      this.keyCount = keyCount;
    }

    @Override
    public void acceptResponse(ClientResponse response) {
      if (!isStalled) {
        receiveOutcome(response.decode().getOutcome(), keyCount);
      }
    }

    @Override
    public void onStalled() {
      isStalled = true;
      cursor = null;
      finishBatch(/* delayMillis= */ 0);
    }
  }

  private static boolean isDue(Expiry expiry, Lifetimes lifetimes) {
    return lifetimes.hasEnded(expiry.version(), expiry.expiresAt());
  }

  private void moveCursor(List<Expiry> expiries, Lifetimes lifetimes, int deletionCount) {
    boolean mayPrecedeDueValue =
        !expiries.isEmpty() && expiries.getLast().expiresAt() <= lifetimes.nowTimestamp();
    boolean skipsValue = mayPrecedeDueValue && deletionCount < expiries.size();
    // mutation expiry-skip-kept-values: replace condition with `false`
    if (skipsValue || (mayPrecedeDueValue && cursor != null)) {
      cursor = expiries.getLast();
      skippedBatchCount += skipsValue ? 1 : 0;
    } else {
      cursor = null;
    }
  }

  private void receiveOutcome(Outcome outcome, int keyCount) {
    boolean isCommitted = outcome.getStatus() == TransactionStatus.COMMITTED;
    boolean hasConflict = outcome.getReason() == AbortReason.ABORT_REASON_CONFLICT;
    if (isCommitted) {
      leadership.context.countEvent(Event.EXPIRY_COMMITTED);
    }
    int maxKeyCount = leadership.context.options.batchKeyCount();
    resizeBatch(hasConflict ? keyCount / 2 : 2L * batchKeyCount);
    // A batch of long keys is full at a fraction of the count.
    boolean hasBacklog = hasConflict || (isCommitted && keyCount > maxKeyCount / 32);
    finishBatch(hasBacklog ? 0 : INTERVAL_MILLIS);
  }

  private void resizeBatch(long keyCount) {
    batchKeyCount = Math.clamp(keyCount, 1, leadership.context.options.batchKeyCount());
  }

  private void finishBatch(long delayMillis) {
    isBatchRunning = false;
    if (cursor == null) {
      nextBatchNanos =
          leadership.context.getDeadlineNanos(
              Math.max(delayMillis, skippedBatchCount * SKIPPED_BATCH_DELAY_MILLIS));
      skippedBatchCount = 0;
    }
  }

  /** The home of such an intent is probably down, and the whole batch would wait for it. */
  private boolean hasStalledIntent(EncodedKey key) {
    List<Claim> claims = new ArrayList<>();
    KeyState state = validator.keys.findKey(key);
    if (state != null) {
      state.getUses().forEach(use -> claims.add(use.claim));
    }
    validator.claims.deletions.findDeletions(key).forEach(deletion -> claims.add(deletion.claim()));
    if (validator.claims.hasRangeUses()) {
      validator.claims.findRangeClaims(new TreeSet<>(List.of(key)), claims::add);
    }
    return claims.stream()
        .anyMatch(
            claim ->
                claim instanceof Intent intent && intent.hasExceededMaxAge(leadership.context));
  }

  private static Step createDeletion(Expiry expiry) {
    // mutation expiry-condition: replace `Versions.ofTimestamp(expiry.version())` with
    // `Versions.ANY`
    return Steps.delete(expiry.key().decodeKey(), Versions.ofTimestamp(expiry.version()));
  }
}
