import { setTimeout as sleep } from "node:timers/promises";
import { drawDelayMillis } from "./backoff.js";
import { ClusterBinding } from "./cluster-binding.js";
import { Dispatcher } from "./dispatcher.js";
import { MIN_PROBE_TIMEOUT_MILLIS } from "./endpoint-health.js";
import { Endpoint } from "./endpoint.js";
import {
  CedartxError,
  checkPositiveInteger,
  ConflictError,
  createOutcomeError,
  RefusalError,
} from "./errors.js";
import { FeedClient } from "./feeds.js";
import { HotSlots } from "./hot-slots.js";
import { createSelectingFetch } from "./address-selector.js";
import { IdClock } from "./id-clock.js";
import { generateIdAt, getHomeSlot, getSlot } from "./ids.js";
import { copyPosition } from "./entry-position.js";
import { normalizeOptions, parseOptions } from "./options.js";
import { resolveCursor } from "./paged-read.js";
import { ResumePoint } from "./resume-point.js";
import { Router } from "./router.js";
import { Transaction } from "./transaction.js";
import type {
  ChangePage,
  CommitStep,
  Committed,
  Conflict,
  FinalOutcome,
  Key,
  KeysOnly,
  Outcome,
  ReadOptions,
  ReadResult,
  RecordHeader,
  ScanOptions,
  Step,
} from "./types.js";

const INITIAL_RERUN_BACKOFF_MILLIS = 2;
const MAX_ID_BYTES = 128;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;

export interface ClientOptions {
  /** URLs of nodes of one cluster. HOST:PORT means https with a token, and http without. */
  endpoints: readonly string[];
  /** The only cluster to use. Default: the one on which the endpoints agree. */
  clusterId?: string;
  token?: string;
  /** The deadline of a request, resends included. Default: 10,000. */
  timeoutMillis?: number;
  /** How long run starts reruns. Default: 30,000. */
  runTimeoutMillis?: number;
  /** Further requests fail with OVERLOADED. Each uses a connection. Default: 1,000. */
  maxOutstandingRequests?: number;
  /** Replaces the global fetch, for example to trust a certificate authority. It must use HTTP/1.1. */
  fetch?: typeof fetch;
}

/** A client of one cluster. Use one per process; it needs no closing. */
export class CedartxClient {
  readonly #binding: ClusterBinding;
  readonly #dispatcher: Dispatcher;
  readonly #hotSlots = new HotSlots();
  readonly #idClock = new IdClock();
  readonly #runTimeoutMillis: number;

  constructor(clientOptions: ClientOptions) {
    const options = parseOptions(clientOptions, [
      "endpoints",
      "clusterId",
      "token",
      "timeoutMillis",
      "runTimeoutMillis",
      "maxOutstandingRequests",
      "fetch",
    ]);
    const { endpoints, clusterId } = options;
    const token = options.token?.trim();
    parseLimit("endpoints.length", endpoints.length);
    const timeoutMillis = parseLimit("timeoutMillis", options.timeoutMillis ?? 10_000);
    const runTimeoutMillis = parseLimit("runTimeoutMillis", options.runTimeoutMillis ?? 30_000);
    const maxOutstandingRequests = parseLimit(
      "maxOutstandingRequests",
      options.maxOutstandingRequests ?? 1000,
    );
    // fetch would quote an invalid header value in its error.
    for (const [name, value] of Object.entries({ token, clusterId })) {
      if (value !== undefined && !/^[!-~]+$/.test(value))
        throw new RangeError(`${name} must be printable ASCII`);
    }
    this.#runTimeoutMillis = runTimeoutMillis;
    const origins = endpoints.map((endpoint) => parseOrigin(endpoint, token !== undefined));
    const binding = new ClusterBinding(
      origins,
      clusterId,
      Math.min(MIN_PROBE_TIMEOUT_MILLIS, timeoutMillis / 3),
    );
    this.#binding = binding;
    this.#dispatcher = new Dispatcher(
      new Router(
        origins,
        (origin) => new Endpoint(origin, options.fetch ?? createSelectingFetch(origin), binding),
      ),
      binding,
      {
        timeoutMillis,
        maxOutstandingRequests,
        headers: {
          "content-type": "application/json",
          ...(token && { authorization: `Bearer ${token}` }),
        },
      },
    );
  }

  /** The operations on change feeds. */
  get feeds(): FeedClient {
    return new FeedClient(this.#dispatcher);
  }

  /**
   * Runs body and commits. After a conflict, runs it again under a new ID, so body must have no
   * other side effects. Throws the last ConflictError after runTimeoutMillis, or once a condition
   * has failed twice.
   */
  async run<Result>(body: (transaction: Transaction) => Result | Promise<Result>): Promise<Result> {
    return (await this.runWithTimestamp(body)).value;
  }

  /** Like run. commitTimestamp is the new version of each key that body has put. */
  async runWithTimestamp<Result>(
    body: (transaction: Transaction) => Result | Promise<Result>,
  ): Promise<{ value: Result; commitTimestamp: string }> {
    const failedConditions = new Set<string>();
    const deadlineMillis = performance.now() + this.#runTimeoutMillis;
    let priority: string | undefined;
    for (let conflictCount = 0; ; conflictCount++) {
      const transaction = new Transaction(this, priority);
      let result: Result;
      try {
        result = await body(transaction);
      } catch (error) {
        transaction.discard();
        throw error;
      }
      try {
        return { value: result, commitTimestamp: (await transaction.commit()).commit_timestamp };
      } catch (error) {
        if (!(error instanceof ConflictError)) throw error;
        const conditions = error.outcome.conflicts.map(identifyCondition);
        // body does not read that version, so every further rerun would fail too.
        if (conditions.some((condition) => failedConditions.has(condition))) throw error;
        for (const condition of conditions) failedConditions.add(condition);
        priority ??= error.outcome.priority;
        const retryAfterMicros = error.outcome.retry_after_micros;
        const delayMillis = retryAfterMicros
          ? retryAfterMicros / 1000
          : drawDelayMillis(INITIAL_RERUN_BACKOFF_MILLIS, conflictCount);
        if (performance.now() + delayMillis > deadlineMillis) throw error;
        await sleep(delayMillis);
      }
    }
  }

  /** Returns the ID of the only cluster that can serve this client, or undefined while it is unknown. */
  getClusterId(): string | undefined {
    return this.#binding.getClusterId();
  }

  /** Starts a transaction whose commit reports a conflict instead of rerunning. */
  begin(): Transaction {
    return new Transaction(this);
  }

  /**
   * Continues a staged transaction, in any process, after its first stepCount steps. Pass the result
   * of getStagedStepCount: a retry then stages at the same indexes, and applies once. Without it,
   * writes that could repeat those of an earlier resume fail with AmbiguousResumeError.
   */
  async resume(id: string, stepCount?: number): Promise<Transaction> {
    if (stepCount !== undefined) checkPositiveInteger("stepCount", stepCount);
    const outcome = await this.inspect(id, { includeSteps: true });
    if (outcome.status === "COMMITTED" || outcome.status === "ABORTED")
      throw createOutcomeError(id, outcome);
    const stagedSteps = outcome.status === "OPEN" ? outcome.staged_steps : [];
    return Transaction.restore(this, id, new ResumePoint(id, stagedSteps, stepCount));
  }

  /** Like the function generateId, but an add to a hot counter takes precedence over other writes. */
  generateId(steps: readonly CommitStep[]): string {
    const hotAdd = steps.find(
      (step) =>
        "op" in step && step.op === "add" && this.#hotSlots.containsPartition(step.partition),
    );
    return generateIdAt(this.#idClock.getEpochMillis(), hotAdd ? [hotAdd] : steps);
  }

  /** Commits steps at most once per id. Throws AbortedError if the transaction aborts. */
  async commit(
    id: string,
    steps: readonly CommitStep[],
    priority?: string,
    options: { boundaryIndexes?: number[]; trace?: boolean } = {},
  ): Promise<Committed> {
    const { boundaryIndexes, trace } = parseOptions(options, ["boundaryIndexes", "trace"]);
    const outcome = await this.#decideOutcome(id, "commit", {
      steps,
      priority,
      boundary_indexes: boundaryIndexes,
      trace,
    });
    if (outcome.status !== "COMMITTED") throw createOutcomeError(id, outcome);
    const { hot_slot, ...committed } = outcome as Committed & { hot_slot?: number };
    if (hot_slot !== undefined) this.#hotSlots.addSlot(hot_slot);
    this.#idClock.recordTimestamp(committed.commit_timestamp);
    return committed;
  }

  /** Stages step durably, and returns the digest that the commit lists at index. */
  async stage(
    id: string,
    index: number,
    step: Step,
    lifetimeSeconds = 0,
    options: { indexInferred?: boolean } = {},
  ): Promise<string> {
    const [digest] = await this.stageSteps(id, index, [step], lifetimeSeconds, options);
    if (digest === undefined) throw new CedartxError(`the reply has no digest for index=${index}`);
    return digest;
  }

  /** Stages all of steps or none, at the indexes from firstIndex on, and returns their digests. */
  async stageSteps(
    id: string,
    firstIndex: number,
    steps: readonly Step[],
    lifetimeSeconds = 0,
    options: { indexInferred?: boolean; boundaryIndexes?: number[] } = {},
  ): Promise<string[]> {
    const { indexInferred = false, boundaryIndexes } = parseOptions(options, [
      "indexInferred",
      "boundaryIndexes",
    ]);
    if (steps.length === 0) return [];
    const reply = await this.#dispatcher.executeRequest<{ digests: string[] } | FinalOutcome>({
      method: "POST",
      path: `${formatPath(id)}/stage`,
      slot: getHomeSlot(id),
      query: { lifetime_seconds: String(lifetimeSeconds), index_inferred: String(indexInferred) },
      body: { first_index: firstIndex, steps, boundary_indexes: boundaryIndexes },
      decidedId: id,
      stagesSteps: true,
    });
    if ("status" in reply) throw createOutcomeError(id, reply);
    return reply.digests;
  }

  /** Returns the final outcome: waits briefly for a running commit, then aborts the transaction. */
  async getStatus(id: string): Promise<FinalOutcome> {
    return this.#decideOutcome(id, "status");
  }

  /** Aborts the transaction unless it has committed. */
  async abort(id: string): Promise<FinalOutcome> {
    return this.#decideOutcome(id, "abort");
  }

  /** Returns the status record, and changes nothing. */
  async inspect(id: string, options: { includeSteps?: boolean } = {}): Promise<Outcome> {
    const { includeSteps = false } = parseOptions(options, ["includeSteps"]);
    return this.#dispatcher.executeRequest({
      method: "GET",
      path: formatPath(id),
      slot: getHomeSlot(id),
      query: { include_steps: String(includeSteps) },
    });
  }

  /** Reads keys at one snapshot. */
  async read(keys: readonly Key[], options: ReadOptions = {}): Promise<ReadResult> {
    const body = {
      ...resolveCursor(keys, normalizeOptions(options)),
      after:
        options.after && typeof options.after === "object"
          ? copyPosition(options.after)
          : options.after,
      keys: keys.map(({ partition, item }) => ({ partition, item })),
    };
    const result: ReadResult = await this.#dispatcher.executeRequest({
      method: "POST",
      path: "/v1/read",
      slot: findSlot(keys[0]?.partition),
      body,
      waitMillis: body.wait_millis,
    });
    this.#idClock.recordTimestamp(result.snapshot);
    return result;
  }

  /** Returns one page of the items of partition. Only the last page can be empty. */
  scan(partition: string, options: ScanOptions & KeysOnly): Promise<ReadResult<RecordHeader>>;
  scan(
    partition: string,
    options: ScanOptions &
      ({ changedSince: string | undefined } | { changed_since: string | undefined }),
  ): Promise<ChangePage>;
  scan(partition: string, options?: ScanOptions): Promise<ReadResult>;
  async scan(partition: string, options: ScanOptions = {}): Promise<ReadResult> {
    for (let body = { ...normalizeOptions(options), partition }; ;) {
      const page: ReadResult = await this.#dispatcher.executeRequest({
        method: "POST",
        path: "/v1/scan",
        slot: findSlot(partition),
        body,
        waitMillis: body.cursor ? 0 : body.wait_millis,
      });
      this.#idClock.recordTimestamp(page.snapshot);
      if (page.records.length > 0 || page.cursor === undefined) return page;
      body = { ...body, cursor: page.cursor };
    }
  }

  #decideOutcome(id: string, action: string, body?: object): Promise<FinalOutcome> {
    return this.#dispatcher.executeRequest({
      method: "POST",
      path: `${formatPath(id)}/${action}`,
      slot: getHomeSlot(id),
      body,
      decidedId: id,
    });
  }
}

/** Returns undefined for a partition that is no string, which the node refuses. */
function findSlot(partition: unknown): number | undefined {
  return typeof partition === "string" ? getSlot(partition) : undefined;
}

/** A key can be absent again after a conflict, whereas no version returns. */
function identifyCondition({ current_version, ...condition }: Conflict): string {
  return JSON.stringify([condition, condition.expected_version === "absent" && current_version]);
}

function parseOrigin(endpoint: string, hasToken: boolean): string {
  const scheme = hasToken ? "https" : "http";
  const text = endpoint.includes("://") ? endpoint : `${scheme}://${endpoint}`;
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (!url || !["https:", `${scheme}:`].includes(url.protocol) || url.pathname !== "/") {
    throw new RangeError(`endpoint=${endpoint} must be HOST:PORT or ${scheme}://HOST:PORT`);
  }
  return url.origin;
}

/** A node refuses a malformed path without naming its cluster, which would leave a commit in doubt. */
function formatPath(id: string): string {
  const sizeBytes = Buffer.byteLength(id);
  if (sizeBytes > MAX_ID_BYTES) {
    throw new RefusalError(
      "LIMIT_EXCEEDED",
      `transaction ID size in bytes is ${sizeBytes}; the limit is ${MAX_ID_BYTES}`,
    );
  }
  if (/\p{Surrogate}/u.test(id))
    throw new RefusalError("INVALID_ARGUMENT", `id=${JSON.stringify(id)} is not valid Unicode`);
  // URL parsing removes a dot segment, which would select another route.
  // eslint-disable-next-line no-control-regex -- These are the characters that a node refuses.
  if (/^\.?$|(^|[/\\])\.\.([/\\;]|$)|[\0-\b\n-\x1b\x7f]/u.test(id))
    throw new RefusalError(
      "INVALID_ARGUMENT",
      `id=${JSON.stringify(id)} is not a valid path segment`,
    );
  return `/v1/transactions/${encodeURIComponent(id)}`;
}

/** value is a string if plain JavaScript has passed an environment variable. */
function parseLimit(name: string, value: number | string): number {
  const limit = Number(value);
  if (!(limit >= 1 && limit <= MAX_TIMER_MILLIS))
    throw new RangeError(`${name}=${value} must be between 1 and ${MAX_TIMER_MILLIS}`);
  return limit;
}
