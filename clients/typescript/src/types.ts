// The JSON of the HTTP interface, under the same field names. Replies hold 64-bit integers as
// decimal strings. Options may also be written in camel case.

export interface Key {
  partition: string;
  /** Empty if omitted. */
  item?: string;
}

/** A version that a read returned, "absent" or "any". */
export type Version = string;

/** A number must be a safe integer. */
export type Int64 = bigint | number | string;

/** Text, or bytes that are not UTF-8. */
export type Value =
  { value: string; value_base64?: never } | { value_base64: string; value?: never };

/** The inclusive bounds of a counter's total after the transaction. */
export interface CounterBounds {
  minimum?: Int64;
  maximum?: Int64;
}

export type KeyStep = Key &
  (
    | ({ op: "put"; expected_version: Version; ttl_seconds?: number } & Value)
    | { op: "delete" | "check"; expected_version: Version }
    | ({ op: "add"; delta: Int64 } & CounterBounds)
    | ({ op: "append" } & Value)
    | { op: "trim"; through: EntryPosition; keep_newest?: never }
    | { op: "trim"; keep_newest: number; through?: never }
  );

/** The items that have prefix, are at least start, and are below end. */
export interface ItemRange {
  prefix?: string;
  start?: string;
  end?: string;
}

export interface RangeStep extends ItemRange {
  op: "check_range";
  partition: string;
  snapshot: string;
}

export interface RangeDeletionStep extends ItemRange {
  op: "delete_range";
  partition: string;
}

export type Step = KeyStep | RangeStep | RangeDeletionStep;

/** A step, or the digest of the step that was staged at the same index. */
export type CommitStep = Step | { staged: string };

/** Identifies a committed log entry. A node needs all three fields. */
export interface EntryPosition {
  commit_timestamp?: string;
  transaction_id?: string;
  step_index?: number;
}

/** An entry is also its position. A transaction's own appends have only a value. */
export type LogEntry = Value & EntryPosition;

/** Set for a stored value with a TTL. */
export interface Expiry {
  /** The timestamp after which the value is deleted. */
  expires_at?: string;
  /** The remaining time at the read's snapshot. */
  ttl_seconds?: number;
}

export interface PutOptions {
  /** Deletes the value this long after the commit, unless it is replaced first. */
  ttlSeconds?: number;
  ttl_seconds?: number;
}

export type KeyRecord = Required<Key> & {
  version: Version;
  /** For a read with after: a trim or a deletion may have removed entries that followed it. */
  truncated?: true;
  unchanged?: never;
} & (
    | { kind: "absent" }
    | ({ kind: "value" } & Value & Expiry)
    | { kind: "counter"; value: string }
    | { kind: "log"; entries: LogEntry[]; cursor?: string; has_newer_entries?: true }
  );

/** How long to wait for a write, in addition to the timeout. Needs after or changedSince. */
export interface WaitOptions {
  waitMillis?: number;
  wait_millis?: number;
}

export interface ReadOptions extends WaitOptions {
  snapshot?: string;
  entryLimit?: number;
  entry_limit?: number;
  cursor?: string;
  allow_stale?: boolean;
  /** Reads the oldest entries of one log after this position, instead of the newest. */
  after?: EntryPosition | "start";
}

export interface ScanOptions extends ItemRange, WaitOptions {
  /** Returns only the keys written after this snapshot, the deleted ones as absent. */
  changedSince?: string;
  changed_since?: string;
  /** Returns the highest items first. */
  reverse?: boolean;
  /** Continues after cursor at a new snapshot, so that the cursor never expires. */
  freshSnapshot?: boolean;
  fresh_snapshot?: boolean;
  limit?: number;
  cursor?: string;
  snapshot?: string;
}

/** Makes a scan return each record without its content. */
export type KeysOnly = { keysOnly: true } | { keys_only: true };

export type RecordHeader = Pick<KeyRecord, "partition" | "item" | "kind" | "version">;

/** A page of a scan with changedSince. */
export interface ChangePage extends ReadResult<KeyRecord | (RecordHeader & { unchanged: true })> {
  /** The deletions are no longer known, so the pages list every existing key instead. */
  lists_all_keys?: true;
}

export interface ReadResult<Item = KeyRecord> {
  snapshot: string;
  records: Item[];
  /** Set if a scan has more records. */
  cursor?: string;
}

/** One stage of a commit, and the node for which it waited. */
export interface TraceStage {
  stage: string;
  node?: number;
  shard?: number;
  /** The node whose write completed the majority. */
  replica?: number;
  micros: number;
}

export interface Committed {
  status: "COMMITTED";
  commit_timestamp: string;
  /** Present if the commit has asked for it. */
  trace?: TraceStage[];
}

export type Conflict = Required<Key> & { expected_version: Version; current_version: Version };

export interface Aborted {
  status: "ABORTED";
  reason:
    | "CONFLICT"
    | "WRONG_KIND"
    | "UNAVAILABLE"
    | "SNAPSHOT_EXPIRED"
    | "COUNTER_OVERFLOW"
    | "BOUND_EXCEEDED"
    | "REQUESTED"
    | "TIMED_OUT";
  conflicts: Conflict[];
  message?: string;
  priority?: string;
  retry_after_micros?: number;
}

export type FinalOutcome = Committed | Aborted;

export interface StagedStep extends Required<Key> {
  step_index: number;
  digest: string;
  /** Set with includeSteps, unless the step never reached its shard. */
  step?: Step;
  /** Set if the step was staged after a resume without a step count. */
  index_inferred?: boolean;
}

export type Outcome =
  FinalOutcome | { status: "OPEN"; staged_steps: StagedStep[] } | { status: "NOT_FOUND" };
