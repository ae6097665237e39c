import type { EntryPosition } from "./types.js";

/** position may be an entry, whose value a request does not need. */
export function copyPosition({
  commit_timestamp,
  transaction_id,
  step_index,
}: EntryPosition): EntryPosition {
  return { commit_timestamp, transaction_id, step_index };
}

/** Returns whether entry is committed, and is at or before position. */
export function isCommittedThrough(entry: EntryPosition, position: EntryPosition): boolean {
  return entry.commit_timestamp !== undefined && formatSortKey(entry) <= formatSortKey(position);
}

function formatSortKey({
  commit_timestamp = "",
  transaction_id = "",
  step_index = 0,
}: EntryPosition): string {
  return (
    commit_timestamp.padStart(19, "0") +
    transaction_id.toLowerCase() +
    String(step_index).padStart(5, "0")
  );
}
