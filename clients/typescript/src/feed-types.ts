// The JSON of change feeds. Options may also be written in snake case, as the HTTP interface has them.
import type { Aborted, EntryPosition, Key, KeyRecord, Value } from "./types.js";

export interface FeedOptions {
  /** The feed expires once an acknowledged position is older. From 60 to 86,400; default 3,600. */
  maxLagSeconds?: number;
  /** Divides the partitions among this many consumers. At most 64; default 1. */
  partCount?: number;
  /** The first pages hold every record as it was at the feed's start. */
  includeSnapshot?: boolean;
}

export interface Feed {
  name: string;
  state: "ACTIVE" | "EXPIRED" | "INCOMPLETE";
  expiry_reason?: string;
  max_lag_seconds: number;
  part_count: number;
  include_snapshot: boolean;
  start_timestamp: string;
  /** For each part, the age of its acknowledged position. */
  lag_millis: number[];
}

export interface FeedReadOptions {
  /** Of a page or a transaction, or "start". Default: the acknowledged position of part. */
  position?: string;
  /** From 0. Not needed with a position. */
  part?: number;
  sizeBytes?: number;
  /** Adds each status, and so also the transactions that aborted or wrote nothing. */
  includeOutcomes?: boolean;
}

/** value_lost replaces a value that was damaged beyond repair. */
export type ChangedValue =
  (Value & { value_lost?: never }) | { value_lost: true; value?: never; value_base64?: never };

/** One net effect of a transaction. Those on one key apply in their order. */
export type Change =
  | { op: "delete_range"; partition: string; start: string; end: string }
  | (Required<Key> &
      (
        | ({ op: "put"; expires_at?: string } & ChangedValue)
        | { op: "delete" }
        | { op: "add"; delta: string }
        | ({ op: "append"; step_index: number } & ChangedValue)
        | { op: "trim"; through: Required<EntryPosition> }
      ));

export interface FeedTransaction {
  transaction_id: string;
  commit_timestamp: string;
  changes: Change[];
  /** Resumes after this transaction. */
  position: string;
  /** With includeOutcomes, in exactly one part. */
  status?: "COMMITTED" | "ABORTED";
  reason?: Aborted["reason"];
}

export interface FeedPage {
  start_position: string;
  /** Of the snapshot. A long log is divided into several records, the newest entries first. */
  records: KeyRecord[];
  /** The key of each lost value or log entry that records omits. */
  lost_keys: Required<Key>[];
  transactions: FeedTransaction[];
  /** Where the next page begins. It advances also if this page is empty. */
  position: string;
  /** No later page has a commit at or below this timestamp. "0" until the snapshot is complete. */
  resolved_timestamp: string;
  caught_up: boolean;
  /** With these, consume reads ahead. */
  available_timestamp?: string;
  suggested_span?: string;
}
