package io.cedarleaf.tx.client;

/**
 * The state machine of one connection to a node. It does no I/O. The TypeScript client has the same
 * one, and both pass clients/endpoint-health.txt. See journal/client-health.md.
 */
final class EndpointHealth {
  static final long PROBE_INTERVAL_NANOS = 200_000_000;
  static final long MIN_PROBE_TIMEOUT_NANOS = 600_000_000;

  /** The silence after a probe that replaces a connection, unless round trips are long. */
  static final long RECONNECT_TIMEOUT_NANOS = 5_000_000_000L;

  /** On a slow or congested link, a probe may take this many times as long as the last one. */
  private static final int ROUND_TRIP_FACTOR = 4;

  private static final long NEVER = Long.MAX_VALUE;

  enum State {
    /** No reply has arrived since the start or the last failure. */
    CONNECTING,
    SERVING,
    /** The node's last reply has reported that other nodes should be preferred. */
    DEGRADED,
    /** A probe has timed out. */
    DOWN
  }

  enum Action {
    NONE,
    PROBE,
    /** The peer of a half-open connection never answers, even after it has restarted. */
    RECONNECT
  }

  private final long reconnectDelayNanos;
  private State state = State.CONNECTING;
  private State reportedState = State.SERVING;
  private long stateStartNanos;
  private long contactNanos;
  private long roundTripNanos;
  private long nextProbeNanos;

  /** The first send since contactNanos. Its call may have timed out since. */
  private long unansweredSendNanos = NEVER;

  /** The first probe since contactNanos. */
  private long unansweredProbeNanos = NEVER;

  EndpointHealth(long reconnectTimeoutNanos) {
    reconnectDelayNanos = reconnectTimeoutNanos - MIN_PROBE_TIMEOUT_NANOS;
  }

  State getState() {
    return state;
  }

  long getStateStartNanos() {
    return stateStartNanos;
  }

  boolean isResponding() {
    return state == State.SERVING || state == State.DEGRADED;
  }

  boolean canProbe(long nowNanos) {
    return nowNanos >= nextProbeNanos;
  }

  void recordSend(long nowNanos) {
    // mutation client-short-timeout: delete statement
    unansweredSendNanos = Math.min(unansweredSendNanos, nowNanos);
  }

  void recordProbe(long nowNanos) {
    unansweredProbeNanos = Math.min(unansweredProbeNanos, nowNanos);
    nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
  }

  void recordRoundTrip(long durationNanos) {
    // mutation client-probe-round-trip: delete statement
    roundTripNanos = durationNanos;
  }

  void recordReply(boolean degraded, long nowNanos) {
    reportedState = degraded ? State.DEGRADED : State.SERVING;
    recordProgress(nowNanos);
  }

  /** Takes note that a part of a message has been transferred. A probe queues behind it. */
  void recordProgress(long nowNanos) {
    enterState(reportedState, nowNanos);
    contactNanos = nowNanos;
  }

  /** Takes note that the connection is gone. No probe is due for retryDelayNanos. */
  void recordFailure(long retryDelayNanos, long nowNanos) {
    enterState(State.CONNECTING, nowNanos);
    reportedState = State.SERVING;
    nextProbeNanos = Math.max(nextProbeNanos, nowNanos + retryDelayNanos);
  }

  /** Applies the timeouts for a caller that has needed this endpoint since waitStartNanos. */
  Action pollAction(long waitStartNanos, long nowNanos) {
    long silenceStartNanos = Math.max(contactNanos, Math.min(waitStartNanos, unansweredSendNanos));
    boolean isSilent = nowNanos - silenceStartNanos >= PROBE_INTERVAL_NANOS;
    if (isSilent && unansweredProbeNanos != NEVER) {
      long overdueNanos = nowNanos - unansweredProbeNanos - getProbeTimeoutNanos();
      if (overdueNanos >= reconnectDelayNanos) {
        return Action.RECONNECT;
      }
      if (overdueNanos >= 0 && isResponding()) {
        state = State.DOWN;
        stateStartNanos = nowNanos;
      }
    }
    // A long round trip lengthens the timeout, so it is measured again until it is short.
    boolean needsProbe =
        isSilent || state != State.SERVING || roundTripNanos >= PROBE_INTERVAL_NANOS;
    return needsProbe && canProbe(nowNanos) ? Action.PROBE : Action.NONE;
  }

  /**
   * Returns whether the calls that wait here should be resent to target. That needs evidence that
   * the fault is this node's: a stall of the client's own link silences all nodes, and an outage of
   * the oracle degrades all, within about one probe interval.
   */
  boolean shouldMoveCallsTo(EndpointHealth target) {
    return switch (state) {
      case SERVING -> false;
      case CONNECTING, DOWN ->
          target.isResponding() && target.contactNanos >= stateStartNanos - PROBE_INTERVAL_NANOS;
      case DEGRADED ->
          target.state == State.SERVING
              && Math.min(contactNanos, target.contactNanos)
                      - Math.max(stateStartNanos, target.stateStartNanos)
                  >= PROBE_INTERVAL_NANOS;
    };
  }

  private long getProbeTimeoutNanos() {
    return Math.max(
        MIN_PROBE_TIMEOUT_NANOS,
        Math.min(RECONNECT_TIMEOUT_NANOS, ROUND_TRIP_FACTOR * roundTripNanos));
  }

  /** Also ends the wait for the sends and probes so far. */
  private void enterState(State newState, long nowNanos) {
    if (state != newState) {
      state = newState;
      stateStartNanos = nowNanos;
    }
    unansweredSendNanos = NEVER;
    unansweredProbeNanos = NEVER;
  }
}
