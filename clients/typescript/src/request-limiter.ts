import { RefusalError } from "./errors.js";

/** A request is overtaken once one that started this much later has been answered. */
const OVERTAKE_MILLIS = 1000;

/** One outstanding request. */
export interface Permit {
  readonly startMillis: number;
  readonly isWatch: boolean;
  /** Aborts the latest send. */
  controller?: AbortController;
  /** Set if the request must end with this error, since another has taken its place. */
  eviction?: RefusalError;
}

/**
 * Bounds the outstanding requests. At the limit, a new one replaces the oldest that waits for an
 * outage. See journal/stalled-requests.md.
 */
export class RequestLimiter {
  readonly #maxCount: number;
  /** The permits of all requests but watches, oldest first. */
  readonly #permits = new Set<Permit>();
  #watchCount = 0;
  #newestAnsweredStartMillis = -Infinity;
  /** Slow answers show a backlog that moves, whose oldest requests are the next to succeed. */
  #backlogEndMillis = -Infinity;

  constructor(maxCount: number) {
    this.#maxCount = maxCount;
  }

  /** Throws OVERLOADED if there is no room. */
  acquirePermit(isWatch: boolean): Permit {
    if (this.#permits.size + this.#watchCount >= this.#maxCount && !this.#tryEvictRequest()) {
      throw new RefusalError(
        "OVERLOADED",
        `the client is at maxOutstandingRequests=${this.#maxCount}`,
      );
    }
    const permit = { startMillis: performance.now(), isWatch };
    if (isWatch) this.#watchCount++;
    else this.#permits.add(permit);
    return permit;
  }

  recordAnswer({ startMillis, isWatch }: Permit): void {
    if (isWatch) return;
    this.#newestAnsweredStartMillis = Math.max(this.#newestAnsweredStartMillis, startMillis);
    if (performance.now() - startMillis >= OVERTAKE_MILLIS)
      this.#backlogEndMillis = performance.now() + OVERTAKE_MILLIS;
  }

  releasePermit(permit: Permit): void {
    if (permit.isWatch) this.#watchCount--;
    else this.#permits.delete(permit);
  }

  #tryEvictRequest(): boolean {
    const [oldest] = this.#permits;
    if (
      !oldest ||
      oldest.startMillis + OVERTAKE_MILLIS > this.#newestAnsweredStartMillis ||
      performance.now() < this.#backlogEndMillis
    )
      return false;
    this.#permits.delete(oldest);
    oldest.eviction = new RefusalError(
      "UNAVAILABLE",
      `no answer within ${Math.floor(performance.now() - oldest.startMillis)} ms, and a later request needed the room within maxOutstandingRequests=${this.#maxCount}`,
    );
    oldest.controller?.abort();
    return true;
  }
}
