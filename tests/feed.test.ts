// Change feeds through the TypeScript client, HTTP and the commands.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  generateId,
  type FeedPage,
  type FeedReadOptions,
  type FeedTransaction,
  type Step,
  UnknownFeedOutcomeError,
} from "../clients/typescript/src/index.js";
import { createCheckedClient } from "./checked-client.js";
import { createClient, createKey, endpoints, readToken } from "./cluster.js";
import { runCedartx } from "./commands.js";

const client = createCheckedClient();
const commit = (...steps: object[]) => client.commit(generateId(), steps as Step[]);
const runFeedCommand = (...commandArguments: string[]) =>
  runCedartx("feed", ...commandArguments, `--endpoints=${endpoints.join(",")}`);

async function readUpToNow(name: string, options: FeedReadOptions = {}): Promise<FeedPage[]> {
  const { snapshot } = await client.read([createKey()]);
  const pages = [];
  for await (const page of client.feeds.consume(name, options)) {
    pages.push(page);
    if (BigInt(page.resolved_timestamp) >= BigInt(snapshot)) break;
  }
  return pages;
}

test("a feed joins its snapshot, and resumes after a transaction", async () => {
  const [note, counter, log] = [createKey(), createKey(), createKey()];
  const before = await commit({ op: "add", ...counter, delta: 5 });
  await client.feeds.create("whole", { includeSnapshot: true, maxLagSeconds: 600 });
  const value = "x".repeat(100_000);
  const { commit_timestamp } = await commit(
    { op: "put", ...note, value, expected_version: "absent" },
    { op: "add", ...counter, delta: -1 },
    { op: "append", ...log, value_base64: "/w==" },
  );
  await commit({ op: "trim", ...log, keep_newest: 0 });
  await commit({ op: "delete", ...note, expected_version: "any" });

  const pages = await readUpToNow("whole");
  assert.deepEqual(
    pages
      .flatMap((page) => page.records)
      .filter(({ partition }) => partition === counter.partition),
    [{ ...counter, item: "", kind: "counter", version: before.commit_timestamp, value: "5" }],
  );
  const [save, ...later] = pages.flatMap((page) => page.transactions);
  assert.equal(save?.commit_timestamp, commit_timestamp);
  assert.deepEqual(
    save.changes.toSorted((left, right) => left.op.localeCompare(right.op)),
    [
      { op: "add", ...counter, item: "", delta: "-1" },
      { op: "append", ...log, item: "", value_base64: "/w==", step_index: 2 },
      { op: "put", ...note, item: "", value },
    ],
  );
  const through = { commit_timestamp, transaction_id: save.transaction_id, step_index: 2 };
  assert.deepEqual(
    later.map(({ changes }) => changes),
    [[{ op: "trim", ...log, item: "", through }], [{ op: "delete", ...note, item: "" }]],
  );
  const resumed = await readUpToNow("whole", { position: save.position });
  assert.deepEqual(
    resumed.flatMap((page) => page.transactions),
    later,
  );

  await client.feeds.delete("whole");
  await assert.rejects(client.feeds.read("whole"), { code: "FEED_NOT_FOUND" });
  await client.feeds.create("whole");
  await assert.rejects(client.feeds.read("whole", { position: save.position }), {
    code: "FEED_EXPIRED",
  });
  await client.feeds.delete("whole");
});

test("a consumer reads a backlog in intervals", async () => {
  await client.feeds.create("backlog");
  const timestamps = [];
  for (let count = 0; count < 60; count++) {
    const put = { op: "put", ...createKey(), value: "x".repeat(1000), expected_version: "absent" };
    timestamps.push((await commit(put)).commit_timestamp);
  }

  const pages = await readUpToNow("backlog", { sizeBytes: 8000 });

  assert.deepEqual(
    pages.flatMap((page) => page.transactions.map(({ commit_timestamp }) => commit_timestamp)),
    timestamps,
  );
  assert.ok(pages.some((page) => page.suggested_span && !page.available_timestamp));
  await client.feeds.delete("backlog");
});

test("a consumer that starts in an outage waits for its end", async () => {
  await client.feeds.create("outage");
  const outageEndMillis = performance.now() + 3000;
  const { feeds } = createClient({
    timeoutMillis: 1000,
    fetch: (url, request) =>
      performance.now() < outageEndMillis
        ? Promise.reject(new TypeError("fetch failed"))
        : fetch(url, request),
  });

  assert.deepEqual((await feeds.consume("outage").next()).value.transactions, []);
  await client.feeds.delete("outage");
});

test("each change is in exactly one part", async () => {
  const keys = Array.from({ length: 40 }, createKey);
  await client.feeds.create("parts", { partCount: 5 });
  await commit(...keys.map((key) => ({ op: "add", ...key, delta: 1 })));

  const parts = await Promise.all([0, 1, 2, 3, 4].map((part) => readUpToNow("parts", { part })));
  const changes = parts
    .flat()
    .flatMap((page) => page.transactions.flatMap(({ changes }) => changes));
  assert.deepEqual(
    changes.map(({ partition }) => partition).sort(),
    keys.map(({ partition }) => partition).sort(),
  );
  await assert.rejects(client.feeds.read("parts", { part: 5 }), /part is 5; expected 0 to 4/);
  await client.feeds.delete("parts");
});

test("create and consume read options that are getters", async () => {
  class Options {
    get partCount() {
      return 2;
    }
  }
  class ReadOptions {
    get part() {
      return 2;
    }
  }
  await client.feeds.create("getters", new Options());

  await assert.rejects(
    client.feeds.consume("getters", new ReadOptions()).next(),
    /part is 2; expected 0 to 1/,
  );
  await client.feeds.delete("getters");
});

test("a deletion without a reply has an unknown outcome, and its late copy spares the next feed", async () => {
  const lateSends: (() => Promise<Response>)[] = [];
  const { feeds } = createClient({
    timeoutMillis: 3000,
    fetch: (url, request) => {
      if (!(url instanceof Request ? url.url : url.toString()).includes("/delete"))
        return fetch(url, request);
      lateSends.push(() => fetch(url, { ...request, signal: null }));
      return Promise.reject(new TypeError("the connection has stalled"));
    },
  });
  await client.feeds.create("late");
  await assert.rejects(feeds.delete("late"), UnknownFeedOutcomeError);
  await client.feeds.delete("late");
  const { start_timestamp } = await client.feeds.create("late");

  assert.equal((await lateSends[0]?.())?.status, 200);

  const feed = (await client.feeds.list()).find(({ name }) => name === "late");
  assert.deepEqual([feed?.state, feed?.start_timestamp], ["ACTIVE", start_timestamp]);
  await client.feeds.delete("late");
});

test("a deletion is repeated if a concurrent creation has kept the feed", async () => {
  let sendCount = 0;
  const { feeds } = createClient({
    fetch: async (url, request) => {
      const path = url instanceof Request ? url.url : url.toString();
      if (path.includes("/delete") && sendCount++ === 0) await client.feeds.create("kept");
      return fetch(url, request);
    },
  });
  await client.feeds.create("kept");

  await feeds.delete("kept");

  assert.ok(!(await client.feeds.list()).some(({ name }) => name === "kept"));
});

test("the read right permits only reading and listing", async () => {
  const { feeds } = createClient({ token: readToken("reader") });
  const denied = { code: "PERMISSION_DENIED" };
  await assert.rejects(feeds.create("rights"), denied);
  await client.feeds.create("rights");

  assert.ok(
    (await feeds.list()).some(({ name, state }) => name === "rights" && state === "ACTIVE"),
  );
  await assert.rejects(feeds.acknowledge("rights", (await feeds.read("rights")).position), denied);
  await assert.rejects(feeds.delete("rights"), denied);
  await client.feeds.delete("rights");
});

test("the commands print a transaction until it is acknowledged", async () => {
  assert.match(
    await runFeedCommand("create", "shell", "--max-lag=10m"),
    /^shell: ACTIVE, .* at most 600 s/,
  );
  const { commit_timestamp } = await commit({ op: "add", ...createKey(), delta: 1 });

  const line = await runFeedCommand("read", "shell");
  assert.equal((JSON.parse(line) as FeedTransaction).commit_timestamp, commit_timestamp);
  assert.equal(await runFeedCommand("read", "shell", "--acknowledge"), line);
  assert.equal(await runFeedCommand("read", "shell"), "");
  assert.match(await runFeedCommand("list", "--json"), /"name":"shell"/);
  await runFeedCommand("delete", "shell");
  await assert.rejects(runFeedCommand("read", "shell"), /"shell" does not exist/);
});
