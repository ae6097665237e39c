import { isUtf8 } from "node:buffer";
import type { CedartxClient } from "./client.js";
import {
  AlreadyCommittedError,
  checkPositiveInteger,
  convertToUnknownOutcome,
  CedartxError,
  RefusalError,
} from "./errors.js";
import { copyPosition } from "./entry-position.js";
import { normalizeOptions } from "./options.js";
import { readKeys, scanRange, trimLog } from "./paged-read.js";
import type { ResumePoint } from "./resume-point.js";
import { StepBuffer } from "./step-buffer.js";
import type {
  CommitStep,
  Committed,
  CounterBounds,
  FinalOutcome,
  Int64,
  ItemRange,
  KeysOnly,
  RecordHeader,
  Key,
  KeyRecord,
  EntryPosition,
  PutOptions,
  RangeStep,
  ReadResult,
  Step,
  Value,
  Version,
} from "./types.js";

export interface TransactionReadOptions {
  /** Whether the read becomes a condition of the commit. Default: true. */
  validated?: boolean;
  /** The newest entries to return for each log, which has a cursor if older ones exist. Default: all. */
  entryLimit?: number;
  entry_limit?: number;
}

export interface TransactionScanOptions extends ItemRange {
  /** Whether the scan becomes a condition of the commit. Default: true. */
  validated?: boolean;
  reverse?: boolean;
  /** The most records to return. Only the range up to the last one becomes a condition. */
  limit?: number;
}

const READ_OPTIONS = ["validated", "entry_limit"];
const SCAN_OPTIONS = ["validated", "prefix", "start", "end", "reverse", "keys_only", "limit"];

/**
 * Reads at one snapshot and buffers writes until stage or commit. Every read becomes a condition of
 * the commit, unless validated is false, and shows the writes made before that read was called.
 */
export class Transaction {
  readonly #client: CedartxClient;
  readonly #priority: string | undefined;
  readonly #buffer = new StepBuffer();
  /** The digests of the first steps, which are known to be staged. */
  readonly #digests: string[] = [];
  #id: string | undefined;
  #resumePoint: ResumePoint | undefined;
  /** Yields undefined until a read has succeeded. */
  #snapshot: Promise<string | undefined> = Promise.resolve(undefined);
  #pendingReadCount = 0;
  #startedStaging = false;
  #finished = false;
  #commitSteps: CommitStep[] | undefined;
  #commitBoundaryIndexes: number[] | undefined;
  /** Calls of commit that have not been definitely refused, and so may take effect. */
  #unrefusedCommitCount = 0;

  /** @internal */
  constructor(client: CedartxClient, priority?: string) {
    this.#client = client;
    this.#priority = priority;
  }

  /** @internal */
  static restore(client: CedartxClient, id: string, resumePoint: ResumePoint): Transaction {
    const transaction = new Transaction(client);
    transaction.#id = id;
    transaction.#resumePoint = resumePoint;
    for (const staged of resumePoint.restoredSteps) {
      transaction.#digests.push(staged.digest);
      transaction.#buffer.restoreStep(staged.step);
    }
    return transaction;
  }

  /** Returns the ID. The first call chooses it, so call this after the first write. */
  getId(): string {
    return (this.#id ??= this.#client.generateId(this.#buffer.steps));
  }

  /** After stage has succeeded, returns the stepCount at which to resume. */
  getStagedStepCount(): number {
    return this.#digests.length;
  }

  async read(key: Key, options?: TransactionReadOptions): Promise<KeyRecord> {
    const [record] = await this.readMany([key], options);
    if (!record) throw new CedartxError(`the reply has no record for partition=${key.partition}`);
    return record;
  }

  async readMany(keys: readonly Key[], options: TransactionReadOptions = {}): Promise<KeyRecord[]> {
    const { validated, entry_limit: entryLimit } = normalizeOptions(options, READ_OPTIONS);
    if (entryLimit !== undefined) checkPositiveInteger("entryLimit", entryLimit);
    const stepCount = this.#buffer.steps.length;
    // The read starts later, when the caller may have changed its keys.
    const requestedKeys = keys.map(copyKey);
    const limit = entryLimit ?? Infinity;
    // At least 1, which shows whether the log has a stored entry.
    const getStoredLimit = (key: Key) =>
      Math.max(1, limit - this.#buffer.countAppends(key, stepCount));
    return this.#readAtSnapshot(
      (snapshot) => readKeys(this.#client, requestedKeys, snapshot, getStoredLimit),
      (result) =>
        this.#buffer
          .applyRead(result, stepCount, validated ?? true)
          .map((record) => trimLog(record, limit, result.snapshot)),
    );
  }

  /** Reads the items of partition in a range. The condition also covers new items. */
  scan(partition: string, options: TransactionScanOptions & KeysOnly): Promise<RecordHeader[]>;
  scan(partition: string, options?: TransactionScanOptions): Promise<KeyRecord[]>;
  scan(partition: string, prefix?: string, options?: TransactionScanOptions): Promise<KeyRecord[]>;
  async scan(
    partition: string,
    prefixOrOptions: string | TransactionScanOptions = "",
    moreOptions: TransactionScanOptions = {},
  ): Promise<RecordHeader[]> {
    const {
      validated = true,
      limit,
      keys_only,
      ...options
    }: TransactionScanOptions & { keys_only?: boolean } = {
      ...normalizeOptions(
        typeof prefixOrOptions === "object" ? prefixOrOptions : { prefix: prefixOrOptions },
        SCAN_OPTIONS,
      ),
      ...normalizeOptions(moreOptions, SCAN_OPTIONS),
    };
    if (limit !== undefined) checkPositiveInteger("limit", limit);
    const { prefix = "", start, end, reverse } = options;
    const stepCount = this.#buffer.steps.length;
    const deletionCount = this.#buffer.countDeletions(partition);
    const storedLimit = deletionCount === undefined ? undefined : limit && limit + deletionCount;
    // An own write is applied to the stored content.
    const storedOptions = { ...options, keys_only: stepCount === 0 ? keys_only : undefined };
    const page = await this.#readAtSnapshot(
      (snapshot) => scanRange(this.#client, partition, { ...storedOptions, snapshot }, storedLimit),
      ({ snapshot, records }) => {
        const range: RangeStep = { op: "check_range", partition, prefix, start, end, snapshot };
        const view = { reverse, limit, clusterId: this.#client.getClusterId() ?? "" };
        return this.#buffer.applyScan(range, view, records, stepCount, validated);
      },
    );
    return keys_only
      ? page.map(({ item, kind, version }) => ({ partition, item, kind, version }))
      : page;
  }

  /** expectedVersion defaults to the version that this transaction has read. */
  put(
    key: Key,
    value: string | Uint8Array,
    expectedVersion = this.#buffer.getExpectedVersion(key),
    options: PutOptions = {},
  ): void {
    this.#addStep({
      op: "put",
      ...copyKey(key),
      ...encodeValue(value),
      expected_version: expectedVersion,
      ...normalizeOptions(options, ["ttl_seconds"]),
    });
  }

  delete(key: Key, expectedVersion = this.#buffer.getExpectedVersion(key)): void {
    this.#addStep({ op: "delete", ...copyKey(key), expected_version: expectedVersion });
  }

  /** Deletes every item of partition in range, however many there are. It never conflicts. */
  deleteRange(partition: string, range: ItemRange = {}): void {
    this.#addStep({
      op: "delete_range",
      partition,
      ...normalizeOptions(range, ["prefix", "start", "end"]),
    });
  }

  /** Adds delta to a counter. Concurrent adds do not conflict. Outside bounds, the commit aborts. */
  add(key: Key, delta: Int64, bounds: CounterBounds = {}): void {
    this.#addStep({
      op: "add",
      ...copyKey(key),
      delta,
      ...normalizeOptions(bounds, ["minimum", "maximum"]),
    });
  }

  /** Appends value to a log. Concurrent appends do not conflict. */
  append(key: Key, value: string | Uint8Array): void {
    this.#addStep({ op: "append", ...copyKey(key), ...encodeValue(value) });
  }

  /** Removes the committed entries of a log up to and including position. It never conflicts. */
  trimThrough(key: Key, position: EntryPosition): void {
    this.#addStep({ op: "trim", ...copyKey(key), through: copyPosition(position) });
  }

  /** Removes all but the newest entryCount entries of a log. It never conflicts. */
  trimToNewest(key: Key, entryCount: number): void {
    this.#addStep({ op: "trim", ...copyKey(key), keep_newest: entryCount });
  }

  check(key: Key, expectedVersion: Version): void {
    this.#addStep({ op: "check", ...copyKey(key), expected_version: expectedVersion });
  }

  /** Makes the writes and read conditions so far durable, all or none, and returns the ID for resume. */
  async stage(lifetimeSeconds?: number): Promise<string> {
    this.#checkReadsComplete();
    this.#buffer.addReadConditions();
    this.#resumePoint?.checkStage(this.#buffer.steps);
    this.#startedStaging = true;
    const id = this.getId();
    const firstIndex = this.#digests.length;
    const options = {
      indexInferred: this.#resumePoint?.inferred,
      boundaryIndexes: this.#getBoundaryIndexes(),
    };
    const steps = this.#buffer.steps.slice(firstIndex);
    const digests = await this.#client.stageSteps(id, firstIndex, steps, lifetimeSeconds, options);
    // Calls of stage may overlap, so some of the digests may be known already.
    this.#digests.push(...digests.slice(this.#digests.length - firstIndex));
    return id;
  }

  /**
   * Commits. Calling it again resends the same commit. A transaction that has only read sends
   * nothing, and reports its snapshot as the commit timestamp.
   */
  async commit(): Promise<Committed> {
    const steps = (this.#commitSteps ??= this.#finishSteps());
    if (steps.length === 0)
      return { status: "COMMITTED", commit_timestamp: (await this.#snapshot) ?? "0" };
    const id = this.getId();
    this.#unrefusedCommitCount++;
    try {
      return await this.#client.commit(id, steps, this.#priority, {
        boundaryIndexes: this.#commitBoundaryIndexes,
      });
    } catch (error) {
      throw error instanceof RefusalError && --this.#unrefusedCommitCount > 0
        ? convertToUnknownOutcome(id, error)
        : error;
    }
  }

  /** Aborts the transaction unless it has committed. */
  async abort(): Promise<FinalOutcome> {
    this.#finished = true;
    return this.#client.abort(this.getId());
  }

  /** @internal Releases the staged steps. If the abort fails, they expire. */
  discard(): void {
    if (this.#startedStaging && !this.#finished) this.abort().catch(() => undefined);
  }

  #finishSteps(): CommitStep[] {
    this.#checkReadsComplete();
    if (this.#buffer.steps.length > 0) this.#buffer.addReadConditions();
    this.#resumePoint?.checkCommit(this.#buffer.steps);
    this.#finished = true;
    this.#commitBoundaryIndexes = this.#getBoundaryIndexes();
    return this.#buffer.steps.map((step, index) => {
      const staged = this.#digests[index];
      return staged === undefined ? step : { staged };
    });
  }

  /** Returns the boundary_indexes for the steps that are not known to be staged. */
  #getBoundaryIndexes(): number[] | undefined {
    return this.#resumePoint?.getBoundaryIndexes(this.#digests.length, this.#buffer.steps.length);
  }

  #addStep(step: Step): void {
    this.#checkOpen();
    this.#buffer.addStep(step);
  }

  #checkOpen(): void {
    if (this.#finished) throw new CedartxError("commit or abort has already been called");
  }

  #checkReadsComplete(): void {
    this.#checkOpen();
    if (this.#pendingReadCount > 0)
      throw new CedartxError(
        `${this.#pendingReadCount} reads have not completed; await them first`,
      );
  }

  /** Throws if snapshot includes the commit of id, whose writes would show twice. */
  async #checkPrecedesCommit(id: string, snapshot: string): Promise<void> {
    const outcome = await this.#client.inspect(id);
    if (outcome.status === "COMMITTED" && BigInt(outcome.commit_timestamp) <= BigInt(snapshot))
      throw new AlreadyCommittedError(id, outcome);
  }

  /** Runs fetchResult once the snapshot is known, or lets it take one, and then runs trackResult. */
  async #readAtSnapshot(
    fetchResult: (snapshot: string | undefined) => Promise<ReadResult>,
    trackResult: (result: ReadResult) => KeyRecord[],
  ): Promise<KeyRecord[]> {
    this.#checkOpen();
    // Once the ID and steps exist, another handler may commit them at any time.
    const sharedId = this.#buffer.steps.length > 0 ? this.#id : undefined;
    const result = this.#snapshot.then(fetchResult).then(async (fetched) => {
      if (sharedId !== undefined) await this.#checkPrecedesCommit(sharedId, fetched.snapshot);
      return fetched;
    });
    this.#snapshot = this.#snapshot.then(
      (known) =>
        known ??
        result.then(
          ({ snapshot }) => snapshot,
          () => undefined,
        ),
    );
    this.#pendingReadCount++;
    try {
      return trackResult(await result);
    } finally {
      this.#pendingReadCount--;
    }
  }
}

/** key may be a record, whose other fields a node would refuse. */
function copyKey({ partition, item }: Key): Key {
  return { partition, item };
}

/** Chooses the field as a node does, so that a read of an own write has the stored form. */
function encodeValue(value: string | Uint8Array): Value {
  if (typeof value === "string") return { value };
  // Plain JavaScript can pass any typed array, of whose elements Buffer.from keeps one byte each.
  const bytes = ArrayBuffer.isView(value)
    ? new Uint8Array(value.buffer, value.byteOffset, value.byteLength)
    : value;
  return isUtf8(bytes)
    ? { value: Buffer.from(bytes).toString() }
    : { value_base64: Buffer.from(bytes).toString("base64") };
}
