package io.cedarleaf.tx.transaction.rpc;

import com.google.common.collect.Maps;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.ReadCallDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCallDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * The memory that the leaders of one loop have reserved for calls. A reservation ends with the
 * call's reply, its deadline or the leadership.
 */
public final class CallReservations {
  /** Equal for all sends of one call. */
  private record CallKey(int nodeId, int loopIndex, int group, long callId) {
    static CallKey of(Responder call) {
      return new CallKey(call.nodeId(), call.loopIndex(), call.group(), call.callId());
    }
  }

  /** For all admitted copies of one call. They share its reply. */
  private record Holder(MemoryReservation reservation, long deadlineNanos) {}

  private final ProtocolContext context;
  private final Map<CallKey, Holder> holdersByCall = new HashMap<>();

  CallReservations(ProtocolContext context) {
    this.context = context;
  }

  /**
   * Reserves room for a large call from another node. Only its entry node has charged its request,
   * and any number of those may name one shard.
   *
   * <p>Returns false if call must be dropped, and its {@link ShardRpcClient} then resends it. A
   * refusal could be wrong, since an earlier copy of the call may have taken effect.
   */
  public boolean tryAdmitCall(TransactionMessage call, Responder responder) {
    long sizeBytes = call.getBodyLength();
    if (sizeBytes <= NodeMemoryBudget.MAX_SMALL_BYTES
        || responder.nodeId() == context.environment.getNodeId()) {
      return true;
    }
    // mutation memory-remote-call-copies: replace condition with `false`
    if (isHeld(responder)) {
      return false;
    }
    boolean isHome = call.getType() == MessageType.COMMIT || call.getCall().hasRequest();
    // mutation memory-remote-call-home: replace `sizeBytes` with `isHome ? 0 : sizeBytes`
    // mutation memory-remote-call-participant: replace `sizeBytes` with `isHome ? sizeBytes : 0`
    return tryReserve(
        responder,
        isHome ? Use.HOME_CALLS : Use.PARTICIPANT_CALLS,
        sizeBytes,
        context.getDeadlineNanos(getLifetimeMillis(call)));
  }

  /** Returns whether an earlier copy of the call is running, whose reply answers this one too. */
  public boolean isHeld(Responder responder) {
    Holder holder = holdersByCall.get(CallKey.of(responder));
    return holder != null && !context.hasPassed(holder.deadlineNanos);
  }

  /** Returns false if the budget has no room. */
  public boolean tryReserve(Responder responder, Use use, long sizeBytes, long deadlineNanos) {
    CallKey key = CallKey.of(responder);
    Holder expired = holdersByCall.get(key);
    MemoryReservation reservation =
        expired != null
            ? expired.reservation
            : new MemoryReservation(context.environment.getMemoryBudget(), use);
    if (!reservation.tryResize(reservation.getSizeBytes() + sizeBytes)) {
      return false;
    }
    holdersByCall.put(key, new Holder(reservation, deadlineNanos));
    return true;
  }

  void releaseCall(Responder responder) {
    Holder holder = holdersByCall.isEmpty() ? null : holdersByCall.remove(CallKey.of(responder));
    if (holder != null) {
      holder.reservation.release();
    }
  }

  /** Releases the calls to group that have ended at their deadlines, without a reply. */
  public void releaseExpiredCalls(int group) {
    if (!holdersByCall.isEmpty()) {
      releaseCalls(
          (call, holder) -> call.group == group && context.hasPassed(holder.deadlineNanos));
    }
  }

  /** Releases the calls to group, whose leadership has ended. */
  public void releaseGroup(int group) {
    releaseCalls((call, _) -> call.group == group);
  }

  private void releaseCalls(BiPredicate<CallKey, Holder> filter) {
    Map<CallKey, Holder> released =
        Maps.filterEntries(holdersByCall, entry -> filter.test(entry.getKey(), entry.getValue()));
    released.values().forEach(holder -> holder.reservation.release());
    released.clear();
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
