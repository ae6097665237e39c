import { CLUSTER_ID_HEADER, type ClusterBinding } from "./cluster-binding.js";
import { EndpointHealth, PROBE_INTERVAL_MILLIS } from "./endpoint-health.js";
import type { RefusalError } from "./errors.js";

const DEGRADED_HEADERS = ["cedartx-isolated", "cedartx-slow-resource"];
const LEADER_HEADER = "cedartx-leader";
export const UPLOAD_ID_HEADER = "cedartx-upload-id";
const UPLOAD_IDLE_HEADER = "cedartx-upload-idle-millis";
const QUERY_TIMEOUT_MILLIS = 5000;

export interface HttpReply {
  code: number;
  text: string;
  /** Null if the reply does not come from a node that belongs to a cluster. */
  clusterId: string | null;
  /** Null unless the node has forwarded the request. */
  leaderHint: string | null;
  /** The time since the node received bytes of the upload that the request names, or Infinity. */
  uploadIdleMillis: number;
}

/** One unanswered HTTP request. Aborting it closes its connection. */
export interface Send {
  controller: AbortController;
  startMillis: number;
  /** The time for which the request's own upload may delay a probe. */
  queueMillis: number;
  /** When a part of the reply last arrived. */
  progressMillis?: number;
}

/** One node: sends its HTTP requests, feeds its EndpointHealth, and performs that one's actions. */
export class Endpoint {
  readonly origin: string;
  readonly health = new EndpointHealth();
  readonly sends = new Set<Send>();
  nextMapQueryMillis = 0;
  /** Set if the node refused the credentials in the last query for its cluster map. */
  mapAccessError: RefusalError | undefined;
  lastFailure = "no response";
  /** Set if the last node that answered here belongs to another cluster. */
  clusterError: RefusalError | undefined;
  readonly #binding: ClusterBinding;
  readonly #fetch: typeof fetch;
  /** When the newest unanswered probe was sent. */
  #probeStartMillis: number | undefined;

  constructor(origin: string, fetchFunction: typeof fetch, binding: ClusterBinding) {
    this.origin = origin;
    this.#fetch = fetchFunction;
    this.#binding = binding;
  }

  /** Returns the reply, or undefined if the connection fails or send is aborted. */
  async sendRequest(path: string, init: RequestInit, send: Send): Promise<HttpReply | undefined> {
    this.health.recordSend(send.startMillis);
    this.sends.add(send);
    const reply = await this.#fetchReply(path, init, send.controller.signal, () => {
      send.progressMillis = performance.now();
    });
    this.sends.delete(send);
    // A short timeout can end each send before the next periodic check.
    if (send.controller.signal.aborted) this.checkHealth(send.startMillis);
    return reply;
  }

  /** Sends one GET, and returns undefined if it fails or exceeds QUERY_TIMEOUT_MILLIS. */
  async sendQuery(path: string, headers: Record<string, string>): Promise<HttpReply | undefined> {
    const controller = new AbortController();
    const timer = setTimeout(() => {
      controller.abort();
    }, QUERY_TIMEOUT_MILLIS).unref();
    const reply = await this.#fetchReply(path, { headers }, controller.signal);
    clearTimeout(timer);
    return reply;
  }

  /** Checks an endpoint that has been needed since waitStartMillis; by default, for some time. */
  checkHealth(waitStartMillis = performance.now() - PROBE_INTERVAL_MILLIS): void {
    const nowMillis = performance.now();
    const wasResponding = this.health.isResponding();
    const action = this.health.pollAction(waitStartMillis, nowMillis);
    if (action === "RECONNECT" || (wasResponding && !this.health.isResponding()))
      this.lastFailure = `${this.origin} stopped responding`;
    if (action === "RECONNECT") {
      this.#recordFailure();
      for (const send of this.sends) {
        if (nowMillis - send.startMillis >= send.queueMillis) send.controller.abort();
      }
    }
    // Each probe takes a connection, so a second one is sent only in a new state.
    if (action !== "NONE" && (this.#probeStartMillis ?? -Infinity) < this.health.stateStartMillis)
      void this.#sendProbe(nowMillis);
  }

  async #sendProbe(startMillis: number): Promise<void> {
    this.#probeStartMillis = startMillis;
    this.health.recordProbe(startMillis);
    const reply = await this.sendQuery("/livez", {});
    if (reply) this.health.recordRoundTrip(performance.now() - startMillis);
    if (this.#probeStartMillis === startMillis) this.#probeStartMillis = undefined;
  }

  async #fetchReply(
    path: string,
    init: RequestInit,
    signal: AbortSignal,
    onProgress?: () => void,
  ): Promise<HttpReply | undefined> {
    try {
      const response = await this.#fetch(this.origin + path, {
        ...init,
        signal,
        redirect: "manual",
      });
      const { headers } = response;
      const isMember = this.#recordHeaders(headers);
      const text = await readBody(response, signal, () => {
        if (!isMember) return;
        this.health.recordProgress(performance.now());
        onProgress?.();
      });
      return {
        code: response.status,
        text,
        clusterId: headers.get(CLUSTER_ID_HEADER),
        leaderHint: headers.get(LEADER_HEADER),
        uploadIdleMillis: Number(headers.get(UPLOAD_IDLE_HEADER) ?? Infinity),
      };
    } catch (error) {
      if (!signal.aborted) {
        const cause = error instanceof Error ? (error.cause ?? error) : error;
        this.lastFailure = `${this.origin}: ${String(cause)}`;
        this.#recordFailure();
      }
      return undefined;
    }
  }

  /** Returns whether headers come from a node of the client's cluster. */
  #recordHeaders(headers: Headers): boolean {
    const clusterId = headers.get(CLUSTER_ID_HEADER);
    if (clusterId !== null)
      this.clusterError = this.#binding.recordClusterId(this.origin, clusterId);
    if (clusterId === null || this.clusterError) {
      this.lastFailure =
        this.clusterError?.message ??
        `${this.origin} sent no ${CLUSTER_ID_HEADER} header; it is a proxy, a starting node or a node of another release`;
      this.#recordFailure();
      return false;
    }
    this.#binding.recordProbeEnd(this.origin);
    const degraded = DEGRADED_HEADERS.some((name) => headers.has(name));
    this.health.recordReply(degraded, performance.now());
    return true;
  }

  #recordFailure(): void {
    this.#binding.recordProbeEnd(this.origin);
    this.health.recordFailure(performance.now());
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
