package io.cedarleaf.tx.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The time at which each call needs its next check. The times are in one array, so that a search
 * dereferences only the calls that are due, and no update allocates. See journal/client-backlog.md.
 */
final class CallTimers {
  /** A due time that selects a call in every search. */
  static final long IMMEDIATELY = Long.MIN_VALUE;

  private final List<Call> calls = new ArrayList<>();

  /** Indexed like calls, by {@link Call#timerIndex}. */
  private long[] dueNanos = new long[16];

  /** Adds call, which is due immediately. */
  void addCall(Call call) {
    call.timerIndex = calls.size();
    calls.add(call);
    if (call.timerIndex == dueNanos.length) {
      dueNanos = Arrays.copyOf(dueNanos, 2 * dueNanos.length);
    }
    setDueNanos(call, IMMEDIATELY);
  }

  void setDueNanos(Call call, long timeNanos) {
    dueNanos[call.timerIndex] = timeNanos;
  }

  void removeCall(Call call) {
    Call lastCall = calls.remove(calls.size() - 1);
    if (call.timerIndex < calls.size()) {
      lastCall.timerIndex = call.timerIndex;
      calls.set(lastCall.timerIndex, lastCall);
      setDueNanos(lastCall, dueNanos[calls.size()]);
    }
  }

  /** Returns the calls that are due at nowNanos, in the order of their submission. */
  List<Call> findDueCalls(long nowNanos) {
    var dueCalls = new ArrayList<Call>();
    for (int index = 0; index < calls.size(); index++) {
      if (dueNanos[index] <= nowNanos) {
        dueCalls.add(calls.get(index));
      }
    }
    dueCalls.sort(Comparator.comparingLong(call -> call.sequenceNumber));
    return dueCalls;
  }
}
