// The code of docs/recipes.md. recipes.test.ts runs it, and compares it with that page.
import {
  AbortedError,
  type CedartxClient,
  type ChangePage,
  type Key,
  type KeyRecord,
  type LogEntry,
} from "../clients/typescript/src/index.js";

export async function recordProgress(client: CedartxClient, log: Key, text: string) {
  await client.run((transaction) => {
    transaction.append(log, text);
    transaction.trimToNewest(log, 100);
  });
}

export async function drainOutbox(
  client: CedartxClient,
  outbox: Key,
  handleEntry: (entry: LogEntry) => void,
) {
  for (;;) {
    const [log] = (await client.read([outbox], { after: "start" })).records;
    const last = log?.kind === "log" ? log.entries.at(-1) : undefined;
    if (log?.kind !== "log" || !last) return;
    log.entries.forEach(handleEntry);
    await client.run((transaction) => {
      transaction.trimThrough(outbox, last);
    });
  }
}

export async function listNewestNotes(client: CedartxClient, userId: string, cursor?: string) {
  return client.scan(`note/${userId}`, { reverse: true, limit: 20, cursor, freshSnapshot: true });
}

export async function createNoteWithinQuota(
  client: CedartxClient,
  userId: string,
  noteId: string,
  text: string,
) {
  try {
    await client.run((transaction) => {
      transaction.put({ partition: `note/${userId}`, item: noteId }, text, "absent");
      transaction.add({ partition: `usage/${userId}` }, 1, { maximum: 50 });
    });
    return true;
  } catch (error) {
    if (error instanceof AbortedError && error.outcome.reason === "BOUND_EXCEEDED") return false;
    throw error;
  }
}

export async function syncNotes(
  client: CedartxClient,
  partition: string,
  notes: Map<string, KeyRecord>,
  changedSince?: string,
) {
  const options = { changedSince, waitMillis: changedSince ? 30_000 : 0 };
  const unlistedItems = new Set(notes.keys());
  let page: ChangePage | undefined;
  do {
    page = await client.scan(partition, { ...options, cursor: page?.cursor });
    for (const record of page.records) {
      unlistedItems.delete(record.item);
      if (record.version === notes.get(record.item)?.version) continue;
      const [note] = record.unchanged
        ? (await client.read([record], { snapshot: page.snapshot })).records
        : [record];
      if (note && note.kind !== "absent") notes.set(record.item, note);
      else notes.delete(record.item);
    }
  } while (page.cursor);
  if (page.lists_all_keys) for (const item of unlistedItems) notes.delete(item);
  return page.snapshot;
}
