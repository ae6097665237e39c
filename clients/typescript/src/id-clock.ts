import { toDate } from "./commit-time.js";

/** The shortest retention period is twice this. */
const MAX_LAG_MILLIS = 30_000;

/**
 * Dates new IDs. With outcome retention, a cluster refuses an ID that looks too old, so its own time
 * replaces a local clock that is far behind.
 */
export class IdClock {
  /** A lower bound on the cluster's Unix time, less the monotonic time. */
  #offsetMillis = -Infinity;

  recordTimestamp(timestamp: string | undefined): void {
    if (timestamp === undefined) return;
    const offsetMillis = toDate(timestamp).getTime() - performance.now();
    this.#offsetMillis = Math.max(this.#offsetMillis, offsetMillis);
  }

  getEpochMillis(): number {
    const clusterMillis = Math.floor(this.#offsetMillis + performance.now());
    return clusterMillis - Date.now() > MAX_LAG_MILLIS ? clusterMillis : Date.now();
  }
}
