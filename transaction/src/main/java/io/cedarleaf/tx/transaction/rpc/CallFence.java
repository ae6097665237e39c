package io.cedarleaf.tx.transaction.rpc;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.agrona.collections.Long2LongHashMap;

/**
 * The sends of commit and staging calls that one loop has refused or redirected. Their callers may
 * report them as not applied, so no copy of them may run later.
 */
final class CallFence {
  static final int MAX_CALL_COUNT = 4_096;

  /** One start of a caller's loop. Its call IDs count up from a random number. */
  private record Source(int nodeId, int loopIndex, int callIdHigh) {}

  private record FencedCall(Source source, long callId, int sendNumber) {
    static FencedCall of(Responder call) {
      var source = new Source(call.nodeId(), call.loopIndex(), (int) (call.callId() >> 32));
      return new FencedCall(source, call.callId(), call.sendNumber());
    }
  }

  private final SequencedSet<FencedCall> calls = new LinkedHashSet<>();

  /** Every call of a source up to this ID counts as fenced, which costs it only a redirect. */
  private final Map<Source, Long> highestEvictedIds = new HashMap<>();

  /**
   * By the high half of a call ID. Spares later calls the search, for which they would allocate.
   */
  private final Long2LongHashMap highestIds = new Long2LongHashMap(Long.MIN_VALUE);

  void addCall(Responder call) {
    long callId = call.callId();
    highestIds.put(
        callId >> 32, Math.max(Math.max(callId, Long.MIN_VALUE + 1), highestIds.get(callId >> 32)));
    if (calls.add(FencedCall.of(call)) && calls.size() > MAX_CALL_COUNT) {
      FencedCall evicted = calls.removeFirst();
      highestEvictedIds.merge(evicted.source, evicted.callId, Math::max);
    }
  }

  boolean containsCall(Responder call) {
    if (call.callId() > highestIds.get(call.callId() >> 32)) {
      return false;
    }
    FencedCall key = FencedCall.of(call);
    Long highestEvictedId = highestEvictedIds.get(key.source);
    // mutation transaction-fence-eviction: replace `key.callId <= highestEvictedId` with `false`
    return calls.contains(key) || (highestEvictedId != null && key.callId <= highestEvictedId);
  }
}
