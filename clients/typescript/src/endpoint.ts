import { CLUSTER_ID_HEADER, type ClusterBinding } from "./cluster-binding.js";
import type { RefusalError } from "./errors.js";

const SLOW_RESOURCE_HEADER = "cedartx-slow-resource";
export const UPLOAD_ID_HEADER = "cedartx-upload-id";
const UPLOAD_IDLE_HEADER = "cedartx-upload-idle-millis";
const PROBE_INTERVAL_MILLIS = 200;
export const PROBE_TIMEOUT_MILLIS = 600;
const CONNECT_TIMEOUT_MILLIS = 5000;
/** TCP, TLS and the request. */
const CONNECT_ROUND_TRIP_COUNT = 3;

export interface HttpReply {
  code: number;
  text: string;
  /** Null if the reply does not come from a node that belongs to a cluster. */
  clusterId: string | null;
  /** The time since the node received bytes of the upload that the request names, or Infinity. */
  uploadIdleMillis: number;
}

/**
 * One node and its failure detection. A node that has an outstanding request and sends nothing gets a probe. Only
 * if that also goes unanswered do its requests move, so a slow cluster receives no duplicates.
 */
export class Endpoint {
  /** True from a response of the client's cluster until a failure. Only an available node receives requests. */
  available = false;
  /** True while the node reports that it is far slower than its peers. */
  slow = false;
  /** True from a request's long wait, during which the node served none, until it serves one. */
  stalled = false;
  /** When the node last answered a request that needs a leader. */
  lastServedMillis = 0;
  nextStallQueryMillis = 0;
  nextMapQueryMillis = 0;
  /** Set if the node refused the credentials in the last query for its cluster map. */
  mapAccessError: RefusalError | undefined;
  lastFailure = "no response";
  /** Set if the last node that answered here belongs to another cluster. */
  clusterError: RefusalError | undefined;
  readonly #origin: string;
  readonly #binding: ClusterBinding;
  readonly #fetch: typeof fetch;
  /** The queueMillis of each outstanding send. */
  readonly #sends = new Map<AbortController, number>();
  #lastResponseMillis = 0;
  /** The shortest exchange since the last failure, which bounds the round-trip time. */
  #minExchangeMillis = CONNECT_TIMEOUT_MILLIS;
  #nextProbeMillis = 0;
  #probe: Promise<void> | undefined;

  constructor(origin: string, fetchFunction: typeof fetch, binding: ClusterBinding) {
    this.#origin = origin;
    this.#fetch = fetchFunction;
    this.#binding = binding;
  }

  /**
   * Returns the reply, or undefined if the connection fails or controller aborts. Calls onProgress
   * for each part of a node's reply. The send outlasts a failed probe by queueMillis, the time for
   * which its own upload may delay a probe.
   */
  async sendRequest(
    path: string,
    init: RequestInit,
    controller: AbortController,
    onProgress: () => void,
    queueMillis = 0,
  ): Promise<HttpReply | undefined> {
    const probeIfSilent = () => {
      if (performance.now() - this.#lastResponseMillis >= PROBE_INTERVAL_MILLIS)
        void this.sendProbe();
    };
    const livenessCheck = setInterval(probeIfSilent, PROBE_INTERVAL_MILLIS);
    this.#sends.set(controller, queueMillis);
    try {
      return await this.#fetchText(path, init, controller.signal, onProgress);
    } catch (error) {
      if (!controller.signal.aborted) this.#recordFailure(error);
      // A timeout below PROBE_INTERVAL_MILLIS ends the send before livenessCheck runs.
      else if (this.available) probeIfSilent();
      return undefined;
    } finally {
      clearInterval(livenessCheck);
      this.#sends.delete(controller);
    }
  }

  /** Returns how long a running node may take to answer, on a new connection with TLS. */
  getAnswerTimeoutMillis(): number {
    return Math.min(
      CONNECT_TIMEOUT_MILLIS,
      PROBE_TIMEOUT_MILLIS + CONNECT_ROUND_TRIP_COUNT * this.#minExchangeMillis,
    );
  }

  recordServed(): void {
    this.stalled = false;
    this.lastServedMillis = performance.now();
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
    const controller = new AbortController();
    const timeoutMillis = this.available ? this.getAnswerTimeoutMillis() : CONNECT_TIMEOUT_MILLIS;
    const timer = setTimeout(() => {
      controller.abort(new Error(`no response within ${timeoutMillis} ms`));
    }, timeoutMillis).unref();
    try {
      await this.#fetchText("/livez", {}, controller.signal, () => undefined);
    } catch (error) {
      // After a pause of this process, responses may be waiting unread: silence then proves nothing.
      const paused =
        this.available && performance.now() - startMillis > timeoutMillis + PROBE_INTERVAL_MILLIS;
      if (!paused && this.#lastResponseMillis < startMillis) {
        this.#recordFailure(error);
        this.#sends.forEach((queueMillis, send) => {
          setTimeout(() => {
            if (this.#lastResponseMillis < startMillis) send.abort();
          }, queueMillis).unref();
        });
      }
    } finally {
      clearTimeout(timer);
    }
  }

  async #fetchText(
    path: string,
    init: RequestInit,
    signal: AbortSignal,
    onProgress: () => void,
  ): Promise<HttpReply> {
    const startMillis = performance.now();
    const response = await this.#fetch(this.#origin + path, {
      ...init,
      signal,
      redirect: "manual",
    });
    const clusterId = response.headers.get(CLUSTER_ID_HEADER);
    this.#minExchangeMillis = Math.min(this.#minExchangeMillis, performance.now() - startMillis);
    const text = await readBody(response, signal, () => {
      if (clusterId === null) return;
      this.#lastResponseMillis = performance.now();
      onProgress();
    });
    this.#recordClusterId(clusterId);
    this.slow = response.headers.has(SLOW_RESOURCE_HEADER);
    const uploadIdleMillis = Number(response.headers.get(UPLOAD_IDLE_HEADER) ?? Infinity);
    return { code: response.status, text, clusterId, uploadIdleMillis };
  }

  #recordClusterId(clusterId: string | null): void {
    this.#binding.recordProbeEnd(this.#origin);
    if (clusterId === null) {
      this.lastFailure = `${this.#origin} sent no ${CLUSTER_ID_HEADER} header; it is a proxy, a starting node or a node of another release`;
      this.available = false;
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
    this.#minExchangeMillis = CONNECT_TIMEOUT_MILLIS;
    this.lastFailure = `${this.#origin}: ${String(cause)}`;
  }
}

/**
 * Reads the body until signal aborts, and calls onProgress at its start and for each chunk. It observes signal itself,
 * because fetch can lose its link to signal in a garbage collection once the headers have arrived.
 */
async function readBody(
  response: Response,
  signal: AbortSignal,
  onProgress: () => void,
): Promise<string> {
  onProgress();
  const reader = (response.body as ReadableStream<Uint8Array> | null)?.getReader();
  if (!reader) return "";
  const cancelBody = () => void reader.cancel().catch(() => undefined);
  if (signal.aborted) cancelBody();
  signal.addEventListener("abort", cancelBody);
  const chunks: Uint8Array[] = [];
  try {
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      chunks.push(chunk.value);
      onProgress();
    }
  } finally {
    signal.removeEventListener("abort", cancelBody);
  }
  // A cancelled body ends like a complete one.
  signal.throwIfAborted();
  return Buffer.concat(chunks).toString();
}
