// The code of docs/recipes.md. recipes.test.ts runs it, and compares it with that page.
import type { CedartxClient, Key, LogEntry } from "../clients/typescript/src/index.js";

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
