export const PROBE_INTERVAL_MILLIS = 200;
export const MIN_PROBE_TIMEOUT_MILLIS = 600;
/** The silence after a probe that replaces a connection, unless round trips are long. */
const RECONNECT_TIMEOUT_MILLIS = 5000;
/** On a slow or congested link, a probe may take this many times as long as the last one. */
const ROUND_TRIP_FACTOR = 4;

/**
 * CONNECTING: no reply has arrived since the start or the last failure. DEGRADED: the node's last
 * reply has reported that other nodes should be preferred. DOWN: a probe has timed out.
 */
export type EndpointState = "CONNECTING" | "SERVING" | "DEGRADED" | "DOWN";

/**
 * The state machine of one endpoint. It does no I/O. The Java client has the same one, and both pass
 * clients/endpoint-health.txt. See journal/client-health.md.
 */
export class EndpointHealth {
  #state: EndpointState = "CONNECTING";
  #reportedState: EndpointState = "SERVING";
  #stateStartMillis = 0;
  #contactMillis = 0;
  #roundTripMillis = 0;
  #nextProbeMillis = 0;
  /** The first send since contactMillis. Its request may have timed out since. */
  #unansweredSendMillis = Infinity;
  /** The first probe since contactMillis. */
  #unansweredProbeMillis = Infinity;

  get state(): EndpointState {
    return this.#state;
  }

  get stateStartMillis(): number {
    return this.#stateStartMillis;
  }

  isResponding(): boolean {
    return this.#state === "SERVING" || this.#state === "DEGRADED";
  }

  recordSend(nowMillis: number): void {
    this.#unansweredSendMillis = Math.min(this.#unansweredSendMillis, nowMillis);
  }

  recordProbe(nowMillis: number): void {
    this.#unansweredProbeMillis = Math.min(this.#unansweredProbeMillis, nowMillis);
    this.#nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
  }

  recordRoundTrip(durationMillis: number): void {
    this.#roundTripMillis = durationMillis;
  }

  recordReply(degraded: boolean, nowMillis: number): void {
    this.#reportedState = degraded ? "DEGRADED" : "SERVING";
    this.recordProgress(nowMillis);
  }

  /** Takes note that a part of a message has been transferred. */
  recordProgress(nowMillis: number): void {
    this.#enterState(this.#reportedState, nowMillis);
    this.#contactMillis = nowMillis;
  }

  recordFailure(nowMillis: number): void {
    this.#enterState("CONNECTING", nowMillis);
    this.#reportedState = "SERVING";
  }

  /** Applies the timeouts for a caller that has needed this endpoint since waitStartMillis. */
  pollAction(waitStartMillis: number, nowMillis: number): "NONE" | "PROBE" | "RECONNECT" {
    const silenceStartMillis = Math.max(
      this.#contactMillis,
      Math.min(waitStartMillis, this.#unansweredSendMillis),
    );
    const isSilent = nowMillis - silenceStartMillis >= PROBE_INTERVAL_MILLIS;
    const overdueMillis = nowMillis - this.#unansweredProbeMillis - this.#getProbeTimeoutMillis();
    if (isSilent && overdueMillis >= RECONNECT_TIMEOUT_MILLIS - MIN_PROBE_TIMEOUT_MILLIS)
      return "RECONNECT";
    if (isSilent && overdueMillis >= 0 && this.isResponding()) {
      this.#state = "DOWN";
      this.#stateStartMillis = nowMillis;
    }
    // A long round trip lengthens the timeout, so it is measured again until it is short.
    const needsProbe =
      isSilent || this.#state !== "SERVING" || this.#roundTripMillis >= PROBE_INTERVAL_MILLIS;
    return needsProbe && nowMillis >= this.#nextProbeMillis ? "PROBE" : "NONE";
  }

  /**
   * Returns whether the requests that wait here should be resent to target. That needs evidence that
   * the fault is this node's: a stall of the client's own link silences all nodes, and an outage of the
   * oracle degrades all, within about one probe interval.
   */
  shouldMoveRequestsTo(target: EndpointHealth): boolean {
    if (this.#state === "SERVING") return false;
    if (this.#state !== "DEGRADED") {
      return (
        target.isResponding() &&
        target.#contactMillis >= this.#stateStartMillis - PROBE_INTERVAL_MILLIS
      );
    }
    const overlapMillis =
      Math.min(this.#contactMillis, target.#contactMillis) -
      Math.max(this.#stateStartMillis, target.#stateStartMillis);
    return target.#state === "SERVING" && overlapMillis >= PROBE_INTERVAL_MILLIS;
  }

  #getProbeTimeoutMillis(): number {
    return Math.max(
      MIN_PROBE_TIMEOUT_MILLIS,
      Math.min(RECONNECT_TIMEOUT_MILLIS, ROUND_TRIP_FACTOR * this.#roundTripMillis),
    );
  }

  /** Also ends the wait for the sends and probes so far. */
  #enterState(state: EndpointState, nowMillis: number): void {
    if (this.#state !== state) {
      this.#state = state;
      this.#stateStartMillis = nowMillis;
    }
    this.#unansweredSendMillis = Infinity;
    this.#unansweredProbeMillis = Infinity;
  }
}
