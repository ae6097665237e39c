// The reads and scans of a transaction. Each follows every cursor at its snapshot, or fails.
import { createHash } from "node:crypto";
import type { CedartxClient } from "./client.js";
import { CedartxError, RefusalError } from "./errors.js";
import type { Key, KeyRecord, ReadOptions, ReadResult, ScanOptions } from "./types.js";

const MAX_SCAN_RECORD_COUNT = 10_000;
const DEFAULT_PAGE_SIZE = 1000;
const MAX_PAGE_SIZE = 10_000;
/** Bounds the log pages that follow the first responses, together. */
const MAX_LOG_BYTES = 64 << 20;
const LOG_ENTRY_OVERHEAD_BYTES = 36;
/** Begins a cursor that selects the newest stored entries. A key hash and a snapshot follow. */
const STORED_CURSOR_PREFIX = "stored@";

/** Returns the records of keys, with the newest getEntryLimit(key) entries of each log. */
export async function readKeys(
  client: CedartxClient,
  keys: readonly Key[],
  snapshot: string | undefined,
  getEntryLimit: (key: Key) => number,
): Promise<ReadResult> {
  const result = await client.read(keys, {
    snapshot,
    entry_limit: keys.reduce(
      (limit, key) => Math.min(limit, getEntryLimit(key)),
      DEFAULT_PAGE_SIZE,
    ),
  });
  return completeLogs(client, result, getEntryLimit);
}

/**
 * Keeps the newest entryLimit entries of a log whose own appends alone reach that limit. No cursor
 * of a node precedes all stored entries, so the client makes one.
 */
export function trimLog(record: KeyRecord, entryLimit: number, snapshot: string): KeyRecord {
  if (record.kind !== "log" || record.entries.length <= entryLimit) return record;
  const trimmed = { ...record, entries: record.entries.slice(-entryLimit) };
  // Own appends have no commit timestamp, and an own delete leaves no stored entry.
  return record.entries[0]?.commit_timestamp === undefined
    ? trimmed
    : { ...trimmed, cursor: computeCursorPrefix(record) + snapshot };
}

/**
 * Converts options with a cursor of trimLog to those for the entries up to its snapshot. Throws
 * INVALID_ARGUMENT if the cursor belongs to other keys.
 */
export function resolveCursor(keys: readonly Key[], options: ReadOptions): ReadOptions {
  const { cursor } = options;
  if (!cursor?.startsWith(STORED_CURSOR_PREFIX)) return options;
  const [prefix] = keys.length === 1 ? keys.map(computeCursorPrefix) : [];
  const snapshot =
    prefix !== undefined && cursor.startsWith(prefix) ? cursor.slice(prefix.length) : "";
  if (!/^\d{1,19}$/.test(snapshot)) {
    throw new RefusalError(
      "INVALID_ARGUMENT",
      "cursor needs exactly one key, and must come from a log record with the same partition and item",
    );
  }
  // The format of SnapshotCursors.java. A node refuses it beside an earlier snapshot.
  const snapshotBytes = Buffer.alloc(8);
  snapshotBytes.writeBigUInt64BE(BigInt(snapshot));
  return {
    ...options,
    cursor: Buffer.concat([snapshotBytes, Buffer.from("stored")]).toString("base64url"),
  };
}

function computeCursorPrefix({ partition, item }: Key): string {
  const hash = createHash("sha256")
    .update(`${partition.length}:${partition}${item ?? ""}`)
    .digest("hex");
  return `${STORED_CURSOR_PREFIX}${hash}:`;
}

/** Ends once it has recordLimit records. */
export async function scanRange(
  client: CedartxClient,
  partition: string,
  options: ScanOptions,
  recordLimit: number | undefined,
): Promise<ReadResult> {
  const maxCount = recordLimit ?? MAX_SCAN_RECORD_COUNT + 1;
  let page = await client.scan(partition, {
    ...options,
    limit: Math.min(maxCount, DEFAULT_PAGE_SIZE),
  });
  const { records } = page;
  while (page.cursor !== undefined && records.length < maxCount) {
    const limit = Math.min(maxCount - records.length, DEFAULT_PAGE_SIZE);
    page = await client.scan(partition, {
      ...options,
      limit,
      snapshot: page.snapshot,
      cursor: page.cursor,
    });
    records.push(...page.records);
  }
  if (recordLimit === undefined && records.length > MAX_SCAN_RECORD_COUNT) {
    throw new RefusalError(
      "LIMIT_EXCEEDED",
      `a scan in a transaction exceeds ${MAX_SCAN_RECORD_COUNT} records`,
    );
  }
  return completeLogs(client, { snapshot: page.snapshot, records }, () => Infinity);
}

/** A page also ends at the size limit of a response, possibly before the first entry of a log. */
async function completeLogs(
  client: CedartxClient,
  result: ReadResult,
  getEntryLimit: (key: Key) => number,
): Promise<ReadResult> {
  let logBytes = 0;
  for (const [index, firstPage] of result.records.entries()) {
    if (firstPage.kind !== "log") continue;
    let log = firstPage;
    const entryLimit = getEntryLimit(log);
    while (log.cursor !== undefined && log.entries.length < entryLimit) {
      const page = await client.read([log], {
        snapshot: result.snapshot,
        cursor: log.cursor,
        entry_limit: Math.min(entryLimit - log.entries.length, MAX_PAGE_SIZE),
      });
      const [older] = page.records;
      if (older?.kind !== "log")
        throw new CedartxError(`the reply has no log for partition=${log.partition}`);
      for (const entry of older.entries) {
        logBytes +=
          LOG_ENTRY_OVERHEAD_BYTES +
          (entry.value === undefined
            ? Buffer.byteLength(entry.value_base64, "base64")
            : Buffer.byteLength(entry.value));
      }
      if (logBytes > MAX_LOG_BYTES) {
        throw new RefusalError(
          "LIMIT_EXCEEDED",
          `the logs of one read in a transaction exceed ${MAX_LOG_BYTES} bytes at partition=${log.partition} item=${log.item}; read that key with a lower entryLimit`,
        );
      }
      log = { ...older, entries: older.entries.concat(log.entries) };
    }
    result.records[index] = log;
  }
  return result;
}
