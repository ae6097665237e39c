// The code of docs/recipes.md. recipes.test.ts runs it, and compares it with that page.
import {
  AbortedError,
  type CedartxClient,
  type Key,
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
