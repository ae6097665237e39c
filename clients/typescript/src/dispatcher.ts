import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { drawDelayMillis } from "./backoff.js";
import { CLUSTER_ID_HEADER, type ClusterBinding } from "./cluster-binding.js";
import { type Endpoint, type HttpReply, type Send, UPLOAD_ID_HEADER } from "./endpoint.js";
import { convertToUnknownOutcome, RefusalError, UnknownOutcomeError } from "./errors.js";
import { formatBody } from "./request-body.js";
import { type Permit, RequestLimiter } from "./request-limiter.js";
import type { Router } from "./router.js";

const INITIAL_BACKOFF_MILLIS = 25;
const AVAILABILITY_POLL_MILLIS = 10;
const MIN_RESEND_DELAY_MILLIS = 600;
const MAX_REPLY_MARGIN_MILLIS = 250;
const MAX_SERVER_TIMEOUT_MILLIS = 60_000;
const MAX_OVERLOAD_RETRY_COUNT = 2;
const MAX_RESEND_BUDGET = 100;
const RESEND_BUDGET_PER_COMPLETION = 0.1;
/** fetch reports no upload progress, so large bodies are allowed to travel at 1 MB/s together. */
const TRANSFER_BYTES_PER_MILLI = 1000;
const MIN_LARGE_BODY_BYTES = 4 << 10;
/** The longest time for which uploads are assumed to delay another request in a router's queue. */
const MAX_QUEUE_MILLIS = 3000;
const MAX_REPORTED_FAILURE_COUNT = 3;
const MAX_QUOTED_LENGTH = 200;
const MAP_QUERY_INTERVAL_MILLIS = 500;
const WRONG_CLUSTER_STATUS = 412;
const ACCESS_DENIED_STATUSES = [401, 403];
const ANSWER_STATUSES: unknown[] = ["COMMITTED", "ABORTED", "OPEN", "NOT_FOUND"];

export interface Request {
  method: "GET" | "POST" | "PUT";
  path: string;
  query?: Record<string, string>;
  body?: object;
  /** The slot of the shard whose leader should get the request. */
  slot?: number;
  /** The transaction whose outcome or staged steps this request may decide, or the feed it changes. */
  decidedId?: string;
  /** A staging has no UNKNOWN outcome, so a node reports one in doubt as UNAVAILABLE. */
  stagesSteps?: boolean;
  /** Likewise, for the change of a feed. */
  changesFeed?: boolean;
  /** The reply may outlast the timeout while it arrives, since no page divides a transaction. */
  readsFeed?: boolean;
  /** The wait_millis in body, which precede the timeout. */
  waitMillis?: number;
}

export interface DispatcherOptions {
  timeoutMillis: number;
  maxOutstandingRequests: number;
  headers: Record<string, string>;
}

/** An answer, or a failure. inDoubt means that the failed send may still take effect. */
type SendResult = { answer: object } | { refusal: RefusalError; inDoubt: boolean };

/** Sends requests, and resends them until they have an answer or reach their deadline. */
export class Dispatcher {
  readonly #router: Router;
  readonly #binding: ClusterBinding;
  readonly #options: DispatcherOptions;
  readonly #limiter: RequestLimiter;
  #resendBudget = MAX_RESEND_BUDGET;
  /** The size of the large bodies of all unanswered sends, which share the link. */
  #uploadBytes = 0;

  constructor(router: Router, binding: ClusterBinding, options: DispatcherOptions) {
    this.#router = router;
    this.#binding = binding;
    this.#options = options;
    this.#limiter = new RequestLimiter(options.maxOutstandingRequests);
  }

  get timeoutMillis(): number {
    return this.#options.timeoutMillis;
  }

  /** Returns the reply's JSON, or throws RefusalError or UnknownOutcomeError. */
  async executeRequest<Reply>(request: Request): Promise<Reply> {
    const permit = this.#limiter.acquirePermit(Number(request.waitMillis) > 0);
    try {
      const answer = await this.#sendUntilAnswered(request, permit);
      this.#limiter.recordAnswer(permit);
      this.#resendBudget = Math.min(
        MAX_RESEND_BUDGET,
        this.#resendBudget + RESEND_BUDGET_PER_COMPLETION,
      );
      return answer as Reply;
    } finally {
      this.#limiter.releasePermit(permit);
    }
  }

  async #sendUntilAnswered(request: Request, permit: Permit): Promise<object> {
    const { timeoutMillis } = this.#options;
    // A node refuses an invalid wait_millis at once.
    const waitMillis = Math.min(
      Math.max(Number(request.waitMillis) || 0, 0),
      MAX_SERVER_TIMEOUT_MILLIS,
    );
    const { startMillis } = permit;
    const deadlineMillis = startMillis + waitMillis + timeoutMillis;
    const marginMillis = Math.min(MAX_REPLY_MARGIN_MILLIS, timeoutMillis / 5);
    // Serialized once: every send must carry the same steps, even if the caller changes its objects.
    let body = request.body && formatBody(request.body);
    const denyingEndpoints = new Set<Endpoint>();
    let inDoubtId: string | undefined;
    let overloadCount = 0;
    let endpoint: Endpoint | undefined;
    for (let retryCount = 0; ; retryCount++) {
      let result: SendResult;
      try {
        endpoint = await this.#waitForEndpoint(request, endpoint, deadlineMillis - marginMillis);
        // The wait for an endpoint, like that for an earlier send, counts toward wait_millis.
        if (
          waitMillis > 0 &&
          (retryCount > 0 || performance.now() - startMillis >= AVAILABILITY_POLL_MILLIS)
        )
          body = formatBody({
            ...request.body,
            wait_millis: Math.floor(this.#getRemainingWaitMillis(deadlineMillis)),
          });
        permit.controller = new AbortController();
        result =
          endpoint && !permit.eviction
            ? await this.#sendOnce(
                endpoint,
                request,
                permit.controller,
                body,
                deadlineMillis,
                marginMillis,
              )
            : { refusal: this.#createUnavailableError(), inDoubt: false };
      } catch (error) {
        // The endpoints can turn out to mix clusters after an unanswered send.
        throw inDoubtId !== undefined && error instanceof RefusalError
          ? convertToUnknownOutcome(inDoubtId, error)
          : error;
      }
      if ("answer" in result) return result.answer;

      const refusal = permit.eviction ?? result.refusal;
      if (result.inDoubt) inDoubtId = request.decidedId;
      let retryable = result.inDoubt || refusal.code === "UNAVAILABLE";
      if (refusal.code === "OVERLOADED") {
        retryable =
          inDoubtId !== undefined ||
          (overloadCount++ < MAX_OVERLOAD_RETRY_COUNT && this.#acquireResend());
      } else if (refusal.code === "WRONG_CLUSTER") {
        retryable = this.#router.listEndpoints().some((other) => !other.clusterError);
      } else if (refusal.code === "UNAUTHENTICATED" && endpoint) {
        // A new token reaches the nodes one at a time.
        denyingEndpoints.add(endpoint);
        retryable = this.#router
          .listEndpoints()
          .some((other) => other.health.isResponding() && !denyingEndpoints.has(other));
      }
      const delayMillis = drawDelayMillis(INITIAL_BACKOFF_MILLIS, retryCount);
      // A send that has no time to be answered would only turn a refusal into an unknown outcome.
      if (
        !retryable ||
        permit.eviction ||
        performance.now() + delayMillis + marginMillis >= deadlineMillis
      ) {
        // A RefusalError would state that this call changed nothing. The next call gets one.
        if (inDoubtId !== undefined && refusal.code === "EXPIRED")
          throw new UnknownOutcomeError(inDoubtId, refusal);
        throw inDoubtId === undefined ? refusal : convertToUnknownOutcome(inDoubtId, refusal);
      }
      await sleep(delayMillis);
    }
  }

  /** Returns undefined if no endpoint responds by deadlineMillis. previous has just failed. */
  async #waitForEndpoint(
    request: Request,
    previous: Endpoint | undefined,
    deadlineMillis: number,
  ): Promise<Endpoint | undefined> {
    for (;;) {
      const endpoint = this.#router.chooseEndpoint(request.slot, previous);
      if (this.#binding.tryBind() !== undefined && endpoint) {
        if (this.#binding.needsFirstMap()) void this.#sendMapQuery(endpoint);
        return endpoint;
      }
      if (performance.now() >= deadlineMillis) return undefined;
      if (this.#router.listEndpoints().every((each) => each.clusterError)) return undefined;
      if (this.#binding.lacksMajority()) this.#requestMaps();
      await sleep(AVAILABILITY_POLL_MILLIS);
    }
  }

  /** Asks the available endpoints for their cluster map. Throws if all have refused the credentials. */
  #requestMaps(): void {
    const endpoints = this.#router.configuredEndpoints.filter(({ health }) =>
      health.isResponding(),
    );
    endpoints.forEach((endpoint) => void this.#sendMapQuery(endpoint));
    const accessError = endpoints[0]?.mapAccessError;
    if (accessError && endpoints.every((endpoint) => endpoint.mapAccessError)) throw accessError;
  }

  async #sendMapQuery(endpoint: Endpoint): Promise<void> {
    if (performance.now() < endpoint.nextMapQueryMillis) return;
    endpoint.nextMapQueryMillis = Infinity;
    endpoint.mapAccessError = undefined;
    const response = await endpoint.sendQuery("/v1/cluster", this.#options.headers);
    endpoint.nextMapQueryMillis = performance.now() + MAP_QUERY_INTERVAL_MILLIS;
    if (!response?.clusterId || endpoint.clusterError) return;
    const { nodes } = parseObject(response.text) as {
      nodes?: { client_address: string; state: string }[];
    };
    if (nodes) {
      const memberAddresses = nodes
        .filter((node) => node.state !== "DECOMMISSIONED")
        .map((node) => node.client_address);
      this.#binding.recordMap(
        nodes.map((node) => node.client_address),
        memberAddresses,
      );
    } else if (ACCESS_DENIED_STATUSES.includes(response.code)) {
      const result = classifyResponse(response);
      if ("refusal" in result) endpoint.mapAccessError = result.refusal;
    }
  }

  async #sendOnce(
    endpoint: Endpoint,
    request: Request,
    controller: AbortController,
    body: string | undefined,
    deadlineMillis: number,
    marginMillis: number,
  ): Promise<SendResult> {
    const remainingMillis = deadlineMillis - performance.now();
    const waitMillis = this.#getRemainingWaitMillis(deadlineMillis);
    const serverMillis = Math.max(
      1,
      Math.min(MAX_SERVER_TIMEOUT_MILLIS, Math.floor(remainingMillis - waitMillis - marginMillis)),
    );
    const query = new URLSearchParams({ ...request.query, timeout_millis: String(serverMillis) });
    const headers = this.#createHeaders();
    const abortAtDeadline = () => {
      const progressMillis = (request.readsFeed ? send.progressMillis : undefined) ?? -Infinity;
      const delayMillis = progressMillis + resendDelayMillis - performance.now();
      if (delayMillis > 0) deadlineTimer = setTimeout(abortAtDeadline, delayMillis);
      else controller.abort();
    };
    let deadlineTimer = setTimeout(abortAtDeadline, remainingMillis);
    const bodyBytes = Buffer.byteLength(body ?? "");
    const largeBodyBytes = bodyBytes >= MIN_LARGE_BODY_BYTES ? bodyBytes : 0;
    this.#uploadBytes += largeBodyBytes;
    const queueMillis =
      largeBodyBytes && Math.min(MAX_QUEUE_MILLIS, this.#uploadBytes / TRANSFER_BYTES_PER_MILLI);
    // A node that answers probes may still have lost the request, or be cut off from its peers.
    const resendDelayMillis = Math.max(this.#options.timeoutMillis / 3, MIN_RESEND_DELAY_MILLIS);
    const abortForResend = () => {
      const hasTime = deadlineMillis - performance.now() >= resendDelayMillis / 2;
      if (hasTime && this.#acquireResend()) controller.abort();
    };
    const uploadHeaders = largeBodyBytes ? { [UPLOAD_ID_HEADER]: randomUUID() } : undefined;
    const send: Send = { controller, startMillis: performance.now(), queueMillis };
    /** Returns the time since a part of the reply arrived, or else of the upload. */
    const getIdleMillis = async () => {
      const probe =
        uploadHeaders &&
        send.progressMillis === undefined &&
        (await endpoint.sendQuery("/livez", uploadHeaders));
      if (send.progressMillis !== undefined) return performance.now() - send.progressMillis;
      return probe ? probe.uploadIdleMillis : Infinity;
    };
    const abortIfIdle = async () => {
      const delayMillis = resendDelayMillis - (await getIdleMillis());
      if (!endpoint.sends.has(send)) return;
      if (delayMillis > 0) resendTimer = setTimeout(() => void abortIfIdle(), delayMillis);
      else abortForResend();
    };
    let resendTimer = setTimeout(() => {
      const isUploading = largeBodyBytes > 0 && send.progressMillis === undefined;
      const transferMillis = isUploading ? this.#uploadBytes / TRANSFER_BYTES_PER_MILLI : 0;
      // A firewall may have dropped the connection, so the allowance leaves time for a resend.
      const spareMillis = Math.max(0, deadlineMillis - performance.now() - resendDelayMillis);
      resendTimer = setTimeout(() => void abortIfIdle(), Math.min(transferMillis, spareMillis));
    }, waitMillis + resendDelayMillis);
    this.#router.startTicks();
    const response = await endpoint.sendRequest(
      `${request.path}?${query.toString()}`,
      { method: request.method, headers: { ...headers, ...uploadHeaders }, body },
      send,
    );
    clearTimeout(deadlineTimer);
    clearTimeout(resendTimer);
    this.#uploadBytes -= largeBodyBytes;
    if (!response) return { refusal: this.#createUnavailableError(), inDoubt: true };
    // Only a node's reply proves anything, and a proxy's may have the same form.
    if (response.clusterId === headers[CLUSTER_ID_HEADER]) {
      const result = classifyResponse(response);
      if ("answer" in result || response.leaderHint !== null)
        this.#router.recordLeader(request.slot, endpoint, response.leaderHint);
      if (
        "refusal" in result &&
        (request.stagesSteps ?? request.changesFeed) &&
        result.refusal.code === "UNAVAILABLE"
      )
        result.inDoubt = true;
      return result;
    }
    return response.clusterId !== null && endpoint.clusterError
      ? { refusal: endpoint.clusterError, inDoubt: response.code !== WRONG_CLUSTER_STATUS }
      : createUnansweredResult(response);
  }

  #getRemainingWaitMillis(deadlineMillis: number): number {
    return Math.max(0, deadlineMillis - this.#options.timeoutMillis - performance.now());
  }

  #createHeaders() {
    return { ...this.#options.headers, [CLUSTER_ID_HEADER]: this.#binding.tryBind() ?? "" };
  }

  #acquireResend(): boolean {
    if (this.#resendBudget < 1) return false;
    this.#resendBudget--;
    return true;
  }

  #createUnavailableError(): RefusalError {
    const endpoints = this.#router.listEndpoints();
    const clusterError = endpoints.find((endpoint) => endpoint.clusterError)?.clusterError;
    if (clusterError && !endpoints.some(({ health }) => health.isResponding())) return clusterError;
    const bindingError = this.#binding.describeBlockingEndpoint();
    if (bindingError !== undefined) return new RefusalError("UNAVAILABLE", bindingError);
    const failures = endpoints
      .filter(({ health }) => !health.isResponding())
      .slice(0, MAX_REPORTED_FAILURE_COUNT);
    return new RefusalError(
      "UNAVAILABLE",
      [
        `no answer within timeoutMillis=${this.#options.timeoutMillis}`,
        ...failures.map((endpoint) => endpoint.lastFailure),
      ].join("; "),
    );
  }
}

function classifyResponse(response: HttpReply): SendResult {
  const { code, text } = response;
  const reply = parseObject(text);
  if (typeof reply.error === "string" && typeof reply.message === "string") {
    const refusal = new RefusalError(reply.error, reply.message);
    return { refusal, inDoubt: code >= 500 && !["UNAVAILABLE", "DISK_FULL"].includes(reply.error) };
  }
  const hasAnswer =
    ANSWER_STATUSES.includes(reply.status) ||
    ["digests", "records", "feeds"].some((name) => name in reply);
  if ((code === 200 || code === 409) && hasAnswer) return { answer: reply };
  return createUnansweredResult(response);
}

function createUnansweredResult({ code, text }: HttpReply): SendResult {
  return {
    refusal: new RefusalError(
      "UNAVAILABLE",
      `HTTP ${code}: ${text.slice(0, MAX_QUOTED_LENGTH).trim()}`,
    ),
    inDoubt: true,
  };
}

function parseObject(text: string): Record<string, unknown> {
  try {
    return { ...(JSON.parse(text) as object) };
  } catch {
    return {};
  }
}
