package io.cedarleaf.tx.transaction.rpc;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.ReadCallDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCallDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Bounds the large calls from other nodes that the leaders of one loop hold. Only its entry node
 * charges a request to a memory budget, and any number of those may name one shard.
 *
 * <p>A call without room is dropped, and its {@link ShardRpcClient} resends it. A refusal could be
 * wrong, since an earlier copy of the call may have taken effect.
 *
 * <p>The limits are apart from the memory budget, and homes have one of their own. Otherwise two
 * nodes could fill their memory with requests that each wait for a call to the other.
 */
public final class RemoteCallLimit {
  private static final int MAX_UNCOUNTED_BYTES = 16 << 10;
  private static final long MAX_BYTES = 64 << 20;
  private static final int BUDGET_DIVISOR = 5;

  /** As in the memory budget, a large call must leave room for smaller ones. */
  private static final int HEADROOM_FACTOR = 16;

  private static final int MAX_HEADROOM_DIVISOR = 4;

  /** Above the longest interval between the resends of a dropped call. */
  private static final long CONTENTION_MILLIS = 7_000;

  /** Equal for all sends of one call. */
  private record CallKey(int nodeId, int loopIndex, int group, long callId) {
    static CallKey of(Responder call) {
      return new CallKey(call.nodeId(), call.loopIndex(), call.group(), call.callId());
    }
  }

  /** All admitted copies of one call. They share its reply. */
  private record Charge(boolean isHome, long sizeBytes, long deadlineNanos) {
    Charge addCopy(Charge copy) {
      return new Charge(isHome, sizeBytes + copy.sizeBytes, copy.deadlineNanos);
    }
  }

  private final ProtocolContext context;
  private final Map<CallKey, Charge> chargesByCall = new HashMap<>();
  private long homeBytes;
  private long participantBytes;
  private long contentionEndNanos;

  RemoteCallLimit(ProtocolContext context) {
    this.context = context;
    this.contentionEndNanos = context.getNowNanos();
  }

  /** Returns false if call must be dropped. Otherwise it counts until its reply. */
  public boolean tryAdmitCall(TransactionMessage call, Responder responder) {
    long sizeBytes = call.getBodyLength();
    if (sizeBytes <= MAX_UNCOUNTED_BYTES || responder.nodeId() == context.environment.getNodeId()) {
      return true;
    }
    CallKey key = CallKey.of(responder);
    Charge held = chargesByCall.get(key);
    // mutation memory-remote-call-copies: replace `held != null` with `false && held != null`
    if (held != null && !context.hasPassed(held.deadlineNanos)) {
      // The reply to the held copy answers this one too.
      return false;
    }
    boolean isHome = call.getType() == MessageType.COMMIT || call.getCall().hasRequest();
    // mutation memory-remote-call-home: replace `homeBytes` with `0`
    // mutation memory-remote-call-participant: replace `participantBytes` with `0`
    if (!hasRoom(isHome ? homeBytes : participantBytes, sizeBytes)) {
      contentionEndNanos = context.getDeadlineNanos(CONTENTION_MILLIS);
      return false;
    }
    long deadlineNanos = context.getDeadlineNanos(getLifetimeMillis(call));
    chargesByCall.merge(key, new Charge(isHome, sizeBytes, deadlineNanos), Charge::addCopy);
    addBytes(isHome, sizeBytes);
    return true;
  }

  /** Returns whether a call was dropped recently, and may still need room. */
  public boolean isContended() {
    return !context.hasPassed(contentionEndNanos);
  }

  public boolean isCounted(Responder responder) {
    return chargesByCall.containsKey(CallKey.of(responder));
  }

  void releaseCall(Responder responder) {
    if (!chargesByCall.isEmpty()) {
      releaseCall(CallKey.of(responder));
    }
  }

  private void releaseCall(CallKey key) {
    Charge charge = chargesByCall.remove(key);
    if (charge != null) {
      addBytes(charge.isHome, -charge.sizeBytes);
    }
  }

  /** Releases the calls to group that have ended at their deadlines, without a reply. */
  public void releaseExpiredCalls(int group) {
    if (!chargesByCall.isEmpty()) {
      releaseCalls(
          (call, charge) -> call.group() == group && context.hasPassed(charge.deadlineNanos));
    }
  }

  /** Releases the calls to group, whose leadership has ended. */
  public void releaseGroup(int group) {
    releaseCalls((call, _) -> call.group() == group);
  }

  private void releaseCalls(BiPredicate<CallKey, Charge> filter) {
    chargesByCall.entrySet().stream()
        .filter(entry -> filter.test(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::releaseCall);
  }

  private boolean hasRoom(long usedBytes, long sizeBytes) {
    long limitBytes =
        Math.min(MAX_BYTES, context.environment.getMemoryBudget().getLimitBytes() / BUDGET_DIVISOR);
    long maxHeadroomBytes = limitBytes / MAX_HEADROOM_DIVISOR;
    // The first condition lets a call of any legal size start beside a steady load of small ones.
    return usedBytes <= maxHeadroomBytes
        || usedBytes + sizeBytes + Math.min(HEADROOM_FACTOR * sizeBytes, maxHeadroomBytes)
            <= limitBytes;
  }

  private void addBytes(boolean isHome, long sizeBytes) {
    if (isHome) {
      homeBytes += sizeBytes;
    } else {
      participantBytes += sizeBytes;
    }
  }

  /** Returns for how long a leader may keep call. */
  private static long getLifetimeMillis(TransactionMessage call) {
    return switch (call.getType()) {
      // A home keeps a commit beyond its timeout, to report the abort.
      case COMMIT -> 2L * call.getCommitTimeoutMillis() + 1_000;
      case VALIDATE ->
          new ValidateCallDecoder()
              .wrap(call.getBuffer(), call.getBodyOffset(), ValidateCallDecoder.BLOCK_LENGTH, 0)
              .timeoutMillis();
      case READ ->
          new ReadCallDecoder()
              .wrap(call.getBuffer(), call.getBodyOffset(), ReadCallDecoder.BLOCK_LENGTH, 0)
              .timeoutMillis();
      // mutation memory-settle-lifetime: delete statement
      case SETTLE -> Limits.DEFAULT_TIMEOUT_MILLIS;
      default ->
          call.getCall().hasRequest()
              ? call.getCall().getRequest().getTimeoutMillis()
              : Limits.MAX_TIMEOUT_MILLIS;
    };
  }
}
