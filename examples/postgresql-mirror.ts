// Keeps the PostgreSQL table records equal to a cluster's values and counters. Each page is applied
// in one PostgreSQL transaction together with its position, so a crash repeats or skips nothing.
// Usage: node postgresql-mirror.js FEED HOST:PORT,...
// PGHOST and the other PG* variables name the database, and CEDARTX_TOKEN is needed with TLS.
import pg from "pg";
import {
  CedartxClient,
  type Change,
  type FeedPage,
  type Key,
  type KeyRecord,
  type Value,
} from "../clients/typescript/src/index.js";

const [feedName, endpoints] = process.argv.slice(2);
if (!feedName || !endpoints) throw new Error("expected the arguments FEED and HOST:PORT,...");
const cedartx = new CedartxClient({
  endpoints: endpoints.split(","),
  token: process.env.CEDARTX_TOKEN,
});
const database = new pg.Client();

/** PostgreSQL's text cannot hold NUL. Its replacement keeps keys distinct and in order. */
function encodeText(text: string): string {
  return text.replaceAll("\x01", "\x01\x02").replaceAll("\0", "\x01\x01");
}

function encodeKey({ partition, item = "" }: Key): string[] {
  return [encodeText(partition), encodeText(item)];
}

function decodeValue(content: Value): Buffer {
  return content.value === undefined
    ? Buffer.from(content.value_base64, "base64")
    : Buffer.from(content.value);
}

async function putValue(key: Key, version: string, value: Buffer | null): Promise<void> {
  await database.query(
    `INSERT INTO records (partition, item, version, value) VALUES ($1, $2, $3, $4)
     ON CONFLICT (partition, item) DO UPDATE SET version = $3, value = $4, counter = NULL`,
    [...encodeKey(key), version, value],
  );
}

async function addDelta(key: Key, version: string, delta: string): Promise<void> {
  await database.query(
    `INSERT INTO records (partition, item, version, counter) VALUES ($1, $2, $3, $4)
     ON CONFLICT (partition, item) DO UPDATE SET version = $3, counter = records.counter + $4`,
    [...encodeKey(key), version, delta],
  );
}

async function applyRecord(record: KeyRecord): Promise<void> {
  if (record.kind === "value") await putValue(record, record.version, decodeValue(record));
  if (record.kind === "counter") await addDelta(record, record.version, record.value);
}

async function applyChange(change: Change, version: string): Promise<void> {
  switch (change.op) {
    case "put":
      return putValue(change, version, change.value_lost ? null : decodeValue(change));
    case "add":
      return addDelta(change, version, change.delta);
    case "delete":
      await database.query(
        "DELETE FROM records WHERE partition = $1 AND item = $2",
        encodeKey(change),
      );
      return;
    case "delete_range":
      await database.query(
        "DELETE FROM records WHERE partition = $1 AND item >= $2 AND ($3 = '' OR item < $3)",
        [change.partition, change.start, change.end].map(encodeText),
      );
      return;
    case "append":
    case "trim":
      return; // The table holds no logs.
  }
}

async function applyPage(page: FeedPage, storedPosition: string): Promise<void> {
  await database.query("BEGIN");
  // The condition keeps a second process from applying the same page.
  const { rowCount } = await database.query(
    "UPDATE feed_positions SET position = $3 WHERE feed = $1 AND position = $2",
    [feedName, storedPosition, page.position],
  );
  if (rowCount !== 1) throw new Error(`another process has advanced the feed ${feedName}`);
  for (const record of page.records) await applyRecord(record);
  for (const { changes, commit_timestamp } of page.transactions) {
    for (const change of changes) await applyChange(change, commit_timestamp);
  }
  await database.query("COMMIT");
}

await database.connect();
await database.query(`
  CREATE TABLE IF NOT EXISTS records (
    partition text COLLATE "C", item text COLLATE "C", version bigint NOT NULL, value bytea, counter bigint,
    PRIMARY KEY (partition, item));
  CREATE TABLE IF NOT EXISTS feed_positions (feed text PRIMARY KEY, position text NOT NULL)`);
await cedartx.feeds.create(feedName, { includeSnapshot: true });
// The update waits for a killed process whose last transaction may still commit.
const stored = await database.query<{ position: string }>(
  `INSERT INTO feed_positions VALUES ($1, '')
   ON CONFLICT (feed) DO UPDATE SET feed = $1 RETURNING position`,
  [feedName],
);
let position = stored.rows[0]?.position ?? "";
for await (const page of cedartx.feeds.consume(feedName, { position })) {
  await applyPage(page, position);
  position = page.position;
}
