import { RefusalError } from "./errors.js";
import { isCommittedThrough } from "./entry-position.js";
import { compareItems, isInRange } from "./item-range.js";
import type {
  Key,
  KeyRecord,
  KeyStep,
  RangeDeletionStep,
  RangeStep,
  ReadResult,
  ScanOptions,
  Step,
  Value,
  Version,
} from "./types.js";

type WriteOrCheck = KeyStep | RangeDeletionStep;

interface KeyState {
  key: Required<Key>;
  steps: { index: number; step: KeyStep }[];
  readVersion?: Version;
  needsCheck?: boolean;
}

/** The steps of one transaction, and the reads that must become conditions. */
export class StepBuffer {
  readonly steps: Step[] = [];
  readonly #keys = new Map<string, KeyState>();
  readonly #ranges: RangeStep[] = [];
  /** The restored check_range steps, whose records this process has not seen. */
  readonly #restoredRanges: RangeStep[] = [];
  readonly #rangeDeletions: { index: number; step: RangeDeletionStep }[] = [];
  #addedRangeCount = 0;

  addStep(step: Step): void {
    if (step.op === "delete_range") this.#rangeDeletions.push({ index: this.steps.length, step });
    else if (step.op !== "check_range")
      this.#getState(step).steps.push({ index: this.steps.length, step });
    this.steps.push(step);
  }

  /** Adds a step that another process has staged. */
  restoreStep(step: Step): void {
    this.addStep(step);
    if (step.op === "check_range") this.#restoredRanges.push(step);
  }

  /** Returns the condition for a put or delete that states none. */
  getExpectedVersion(key: Key): Version {
    const state = this.#getState(key);
    const range = this.#ranges.find((candidate) => isInRange(state.key, candidate));
    const version =
      state.readVersion ?? getConditions(state)[0] ?? (range && formatAbsentSince(range.snapshot));
    if (version !== undefined) return version;
    // The key's version is unknown, but the staged step fails after any write of it.
    if (this.#restoredRanges.some((restored) => isInRange(state.key, restored))) return "any";
    // The transaction deletes whatever the key holds.
    if (this.#rangeDeletions.some(({ step }) => isInRange(state.key, step))) return "any";
    throw new RefusalError(
      "INVALID_ARGUMENT",
      `partition=${key.partition} item=${state.key.item} has no validated read in this transaction; read it or pass expectedVersion`,
    );
  }

  /** Returns the records of a read as the first stepCount steps change them. */
  applyRead(result: ReadResult, stepCount: number, validated: boolean): KeyRecord[] {
    return result.records.map((record) => {
      const state = this.#getState(record);
      const steps = this.#getSteps(state, stepCount);
      // A read of the transaction's own put or delete does not depend on the stored record.
      if (
        validated &&
        !steps.some(({ op }) => op === "put" || op === "delete" || op === "delete_range")
      ) {
        state.readVersion = record.version;
        state.needsCheck = true;
      }
      return steps.reduce(applyStep, record);
    });
  }

  /** Returns the most stored records that the steps so far can delete, if there is a bound. */
  countDeletions(partition: string): number | undefined {
    if (this.#rangeDeletions.some(({ step }) => step.partition === partition)) return undefined;
    return this.steps.filter(({ op }) => op === "delete").length;
  }

  /** Returns the records of a scan of range as the first stepCount steps change them. */
  applyScan(
    range: RangeStep,
    { reverse, limit, clusterId }: ScanOptions & { clusterId: string },
    stored: KeyRecord[],
    stepCount: number,
    validated: boolean,
  ): KeyRecord[] {
    const records = new Map<KeyState, KeyRecord>();
    for (const state of this.#keys.values()) {
      if (isInRange(state.key, range)) {
        records.set(state, {
          ...state.key,
          kind: "absent",
          version: `${formatAbsentSince(range.snapshot)}:${clusterId}`,
        });
      }
    }
    for (const record of stored) records.set(this.#getState(record), record);
    const page = [...records]
      .map(([state, record]) => this.#getSteps(state, stepCount).reduce(applyStep, record))
      .filter((record) => record.kind !== "absent")
      .sort((left, right) => compareItems(left.item, right.item) * (reverse ? -1 : 1))
      .slice(0, limit);
    if (!validated) return page;
    // The items beyond the limit do not affect the result.
    const last = page.length === limit ? page.at(-1) : undefined;
    const covered = {
      ...range,
      ...(last && (reverse ? { start: last.item } : { end: `${last.item}\0` })),
    };
    for (const record of stored)
      if (isInRange(record, covered)) this.#getState(record).readVersion = record.version;
    this.#ranges.push(covered);
    return page;
  }

  /** Returns the count of appends to key among the first stepCount steps. */
  countAppends(key: Key, stepCount: number): number {
    return this.#getSteps(this.#getState(key), stepCount).filter(({ op }) => op === "append")
      .length;
  }

  /** Adds a step for each read and scan that no step has as its condition yet. */
  addReadConditions(): void {
    // A repeated handler must make the same steps, in whatever order its reads complete.
    for (const state of [...this.#keys.values()].sort(compareKeys)) {
      const { key, needsCheck, readVersion } = state;
      if (needsCheck && readVersion !== undefined && !getConditions(state).includes(readVersion)) {
        this.addStep({ op: "check", ...key, expected_version: readVersion });
      }
    }
    this.steps.push(...this.#ranges.slice(this.#addedRangeCount));
    this.#addedRangeCount = this.#ranges.length;
  }

  #getSteps(state: KeyState, stepCount: number): WriteOrCheck[] {
    return [
      ...state.steps,
      ...this.#rangeDeletions.filter(({ step }) => isInRange(state.key, step)),
    ]
      .filter(({ index }) => index < stepCount)
      .sort((left, right) => left.index - right.index)
      .map(({ step }) => step);
  }

  #getState(key: Key): KeyState {
    // Plain JavaScript can pass null, which a node takes for the empty item.
    const [partition, item] = [key.partition, key.item ?? ""];
    const identity = JSON.stringify([partition, item]);
    const state = this.#keys.get(identity) ?? { key: { partition, item }, steps: [] };
    this.#keys.set(identity, state);
    return state;
  }
}

/** The order of the Java client. */
function compareKeys({ key: left }: KeyState, { key: right }: KeyState): number {
  const field = left.partition === right.partition ? "item" : "partition";
  return left[field] < right[field] ? -1 : 1;
}

function formatAbsentSince(snapshot: string): Version {
  return `absent@${snapshot}`;
}

function getConditions(state: KeyState): Version[] {
  return state.steps.flatMap(({ step }) =>
    "expected_version" in step ? [step.expected_version] : [],
  );
}

/** Returns record after step. The version stays that of the snapshot. */
function applyStep(record: KeyRecord, step: WriteOrCheck): KeyRecord {
  const base = { partition: record.partition, item: record.item, version: record.version };
  switch (step.op) {
    case "put":
      return { ...base, kind: "value", ...extractValue(step) };
    case "delete":
    case "delete_range":
      return { ...base, kind: "absent" };
    case "add":
      return {
        ...base,
        kind: "counter",
        value: String(BigInt(record.kind === "counter" ? record.value : 0) + BigInt(step.delta)),
      };
    case "append":
      return record.kind === "log"
        ? { ...record, entries: [...record.entries, extractValue(step)] }
        : { ...base, kind: "log", entries: [extractValue(step)] };
    case "trim":
      return record.kind === "log" ? applyTrim(record, step) : record;
    case "check":
      return record;
  }
}

function applyTrim(
  log: KeyRecord & { kind: "log" },
  { through, keep_newest }: KeyStep & { op: "trim" },
): KeyRecord {
  const { partition, item, version, entries } = log;
  const removedCount =
    through === undefined
      ? entries.length - keep_newest
      : entries.filter((entry) => isCommittedThrough(entry, through)).length;
  // Without a removed entry here, the older entries behind the cursor may remain too.
  if (removedCount < 0 || (removedCount === 0 && through !== undefined)) return log;
  return { partition, item, version, kind: "log", entries: entries.slice(removedCount) };
}

function extractValue(source: Value): Value {
  return source.value === undefined
    ? { value_base64: source.value_base64 }
    : { value: source.value };
}
