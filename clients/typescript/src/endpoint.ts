import { CLUSTER_ID_HEADER, type ClusterBinding } from "./cluster-binding.js";
import type { RefusalError } from "./errors.js";

const SLOW_RESOURCE_HEADER = "cedartx-slow-resource";
const PROBE_INTERVAL_MILLIS = 200;
export const PROBE_TIMEOUT_MILLIS = 600;
const CONNECT_TIMEOUT_MILLIS = 5000;

/**
 * One node and its failure detection. A node that has an outstanding request and sends nothing gets a probe. Only
 * if that also goes unanswered do its requests move, so a slow cluster receives no duplicates.
 */
export class Endpoint {
  /** True from a response of the client's cluster until a failure. Only an available node receives requests. */
  available = false;
  /** True while the node reports that it is far slower than its peers. */
  slow = false;
  lastFailure = "no response";
  /** Set if the last node that answered here belongs to another cluster. */
  clusterError: RefusalError | undefined;
  readonly #origin: string;
  readonly #binding: ClusterBinding;
  readonly #fetch: typeof fetch;
  readonly #sends = new Set<AbortController>();
  #lastResponseMillis = 0;
  #nextProbeMillis = 0;
  #probe: Promise<void> | undefined;

  constructor(origin: string, fetchFunction: typeof fetch, binding: ClusterBinding) {
    this.#origin = origin;
    this.#fetch = fetchFunction;
    this.#binding = binding;
  }

  /** Returns the status code and body, or undefined if the node fails or controller aborts. */
  async sendRequest(
    path: string,
    init: RequestInit,
    controller: AbortController,
  ): Promise<{ code: number; text: string } | undefined> {
    const livenessCheck = setInterval(() => {
      if (performance.now() - this.#lastResponseMillis >= PROBE_INTERVAL_MILLIS)
        void this.sendProbe();
    }, PROBE_INTERVAL_MILLIS);
    this.#sends.add(controller);
    try {
      return await this.#fetchText(path, { ...init, signal: controller.signal });
    } catch (error) {
      if (!controller.signal.aborted) this.#recordFailure(error);
      return undefined;
    } finally {
      clearInterval(livenessCheck);
      this.#sends.delete(controller);
    }
  }

  /** Updates available. Concurrent callers share one probe, and probes are rate-limited. */
  sendProbe(): Promise<void> {
    if (!this.#probe && performance.now() >= this.#nextProbeMillis) {
      this.#nextProbeMillis = performance.now() + PROBE_INTERVAL_MILLIS;
      this.#probe = this.#checkLiveness().finally(() => (this.#probe = undefined));
    }
    return this.#probe ?? Promise.resolve();
  }

  async #checkLiveness(): Promise<void> {
    const startMillis = performance.now();
    try {
      await this.#fetchText("/livez", {
        signal: AbortSignal.timeout(this.available ? PROBE_TIMEOUT_MILLIS : CONNECT_TIMEOUT_MILLIS),
      });
    } catch (error) {
      // After a pause of this process, responses may be waiting unread: silence then proves nothing.
      const paused =
        this.available &&
        performance.now() - startMillis > PROBE_TIMEOUT_MILLIS + PROBE_INTERVAL_MILLIS;
      if (!paused && this.#lastResponseMillis < startMillis) {
        this.#recordFailure(error);
        this.#sends.forEach((send) => {
          send.abort();
        });
      }
    }
  }

  async #fetchText(path: string, init: RequestInit): Promise<{ code: number; text: string }> {
    const response = await this.#fetch(this.#origin + path, { ...init, redirect: "error" });
    const text = await response.text();
    this.#recordClusterId(response.headers.get(CLUSTER_ID_HEADER));
    this.slow = response.headers.has(SLOW_RESOURCE_HEADER);
    this.#lastResponseMillis = performance.now();
    return { code: response.status, text };
  }

  #recordClusterId(clusterId: string | null): void {
    this.#binding.recordProbeEnd(this.#origin);
    if (clusterId === null) {
      this.lastFailure = `${this.#origin} sent no ${CLUSTER_ID_HEADER} header; it is starting, or is not a node of this release`;
      return;
    }
    this.clusterError = this.#binding.recordClusterId(this.#origin, clusterId);
    this.available = !this.clusterError;
    this.lastFailure = this.clusterError?.message ?? this.lastFailure;
  }

  #recordFailure(error: unknown): void {
    this.#binding.recordProbeEnd(this.#origin);
    const cause = error instanceof Error ? (error.cause ?? error) : error;
    this.available = false;
    this.lastFailure = `${this.#origin}: ${String(cause)}`;
  }
}
