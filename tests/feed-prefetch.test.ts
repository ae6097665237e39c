// The consumer's reads ahead, against a model of a feed whose every request takes 200 ms.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FeedPageSizer } from "../clients/typescript/src/feed-page-sizer.js";
import { FeedPrefetcher, type PageRequest } from "../clients/typescript/src/feed-prefetcher.js";
import type { FeedPage } from "../clients/typescript/src/index.js";
import { enableVirtualTime } from "./virtual-time.js";

const LATENCY_MILLIS = 200;
const PAGE_BYTES = 1000;

/** A commit's timestamp is its time in microseconds. */
interface Commit {
  timestamp: number;
  sizeBytes: number;
}

/** Returns a commit of 10 bytes for each millisecond, so a page has room for 100 ms. */
const createCommits = (count: number): Commit[] =>
  Array.from({ length: count }, (_, index) => ({ timestamp: 1000 * (index + 1), sizeBytes: 10 }));

function createPage(commits: Commit[], request: PageRequest, nowTimestamp: number): FeedPage {
  const start = Math.max(
    Number(request.position?.slice(4) ?? 0),
    Number(request.after_timestamp ?? 0),
  );
  let end = request.resolve_only ? start : Number(request.max_timestamp ?? nowTimestamp);
  let sizeBytes = 0;
  const transactions = [];
  for (const { timestamp, ...commit } of commits) {
    if (timestamp <= start || timestamp > end) continue;
    if (sizeBytes + (request.max_timestamp ? commit.sizeBytes : 0) > request.size_bytes) {
      end = timestamp - 1;
      break;
    }
    sizeBytes += commit.sizeBytes;
    const commit_timestamp = String(timestamp);
    transactions.push({ transaction_id: "", commit_timestamp, changes: [], position: "" });
  }
  const growth = Math.min(4, request.size_bytes / 2 / sizeBytes);
  return {
    start_position: `0101${start}`,
    records: [],
    lost_keys: [],
    transactions,
    position: `0101${end}`,
    resolved_timestamp: String(end),
    caught_up: !request.max_timestamp && end === nowTimestamp,
    available_timestamp: String(nowTimestamp),
    suggested_span: String(Math.max(1000, Math.floor((end - start) * growth))),
  };
}

/** Returns the lag of each commit in milliseconds, after checking that each has arrived once. */
async function consumeCommits(
  context: TestContext,
  commits: Commit[],
  {
    startMillis = 0,
    failureInterval = Infinity,
    pollDelayMillis = 0,
    pauseMillis = 0,
    spanlessInterval = Infinity,
  } = {},
): Promise<number[]> {
  const advanceTime = enableVirtualTime(context);
  let requestCount = 0;
  let pageCount = 0;
  const prefetcher = new FeedPrefetcher(
    async (request) => {
      const page = createPage(commits, request, 1000 * performance.now());
      const fails = ++requestCount % failureInterval === 0;
      if (requestCount % spanlessInterval === 0) delete page.suggested_span;
      await sleep(LATENCY_MILLIS - (requestCount % 7) * 10);
      if (request.resolve_only && pollDelayMillis > 0) await sleep(pollDelayMillis);
      if (fails) throw new Error("UNAVAILABLE");
      return page;
    },
    new FeedPageSizer(PAGE_BYTES, 10_000),
  );
  const timestamps: number[] = [];
  const lags: number[] = [];
  void (async () => {
    await sleep(startMillis);
    while (timestamps.length < commits.length) {
      const page = await prefetcher.readPage().catch(() => undefined);
      for (const { commit_timestamp } of page?.transactions ?? []) {
        timestamps.push(Number(commit_timestamp));
        lags.push(performance.now() - Number(commit_timestamp) / 1000);
      }
      if (pauseMillis > 0 && ++pageCount % 3 === 0) await sleep(pauseMillis);
    }
  })();
  while (timestamps.length < commits.length && performance.now() < 60_000) await advanceTime();
  assert.deepEqual(
    timestamps,
    commits.map(({ timestamp }) => timestamp),
  );
  return lags;
}

test("a consumer keeps up with two pages per round trip", async (context) => {
  const lags = await consumeCommits(context, createCommits(8000));
  assert.ok(Math.max(...lags.slice(2000)) < 3 * LATENCY_MILLIS + 100);
});

test("a consumer catches up at three times the write rate", async (context) => {
  await consumeCommits(context, createCommits(12_000), { startMillis: 12_000 });
  assert.ok(performance.now() < 16_000);
});

test("each commit arrives once after bursts, oversized commits and failures", async (context) => {
  const commits = createCommits(3000)
    .filter((_, index) => index % 1000 < 700)
    .map(({ timestamp }, index) => ({
      timestamp,
      sizeBytes: index % 450 === 449 ? 2 * PAGE_BYTES : index % 200 < 30 ? 50 : 5,
    }));
  await consumeCommits(context, commits, { startMillis: 2000, failureInterval: 41 });
});

for (const spanlessInterval of [2, 3, 5, 7])
  test(`each commit arrives once if one page in ${spanlessInterval} suggests no span`, async (context) => {
    const commits = createCommits(3000).map(({ timestamp }, index) => ({
      timestamp,
      sizeBytes: index % 200 < 30 ? 50 : 5,
    }));
    await consumeCommits(context, commits, { startMillis: 3000, spanlessInterval });
  });

for (const pollDelayMillis of [900, 1000, 1100, 1200, 1300])
  test(`each commit arrives once if a poll is ${pollDelayMillis} ms late`, async (context) => {
    const commits = createCommits(20_000).filter((_, index) => index % 10 === 0);
    await consumeCommits(context, commits, { pollDelayMillis, pauseMillis: 1050 });
  });

interface Handler {
  getHandlerMillis: (pageIndex: number) => number;
  /** No reply arrives while the handler runs. */
  isBlocking?: boolean;
  firstReadMillis?: number;
}

/** Returns the commit count of each page, and the most reads in flight during the last ten. */
async function consumeBacklog(
  context: TestContext,
  pageCount: number,
  { getHandlerMillis, isBlocking = false, firstReadMillis = LATENCY_MILLIS }: Handler,
): Promise<{ commitCounts: number[]; maxReadCount: number }> {
  const advanceTime = enableVirtualTime(context);
  const commits = createCommits(200 * pageCount);
  const timestamps: number[] = [];
  const commitCounts: number[] = [];
  let handler = Promise.resolve();
  let readCount = 0;
  let maxReadCount = 0;
  const prefetcher = new FeedPrefetcher(
    async (request) => {
      readCount++;
      if (commitCounts.length >= pageCount - 10) maxReadCount = Math.max(maxReadCount, readCount);
      await sleep(request.position ? LATENCY_MILLIS : firstReadMillis);
      if (isBlocking) await handler;
      readCount--;
      return createPage(commits, request, 1000 * commits.length);
    },
    // A read that waits for a handler of 5 s exceeds this timeout.
    new FeedPageSizer(PAGE_BYTES, 4000),
  );
  void (async () => {
    while (commitCounts.length < pageCount) {
      const { transactions } = await prefetcher.readPage();
      timestamps.push(...transactions.map(({ commit_timestamp }) => Number(commit_timestamp)));
      handler = sleep(getHandlerMillis(commitCounts.push(transactions.length) - 1));
      await handler;
    }
  })();
  while (commitCounts.length < pageCount && performance.now() < 120_000) await advanceTime();
  assert.equal(commitCounts.length, pageCount);
  assert.deepEqual(
    timestamps,
    commits.slice(0, timestamps.length).map(({ timestamp }) => timestamp),
  );
  return { commitCounts, maxReadCount };
}

/** An interval has half as many. */
const PLAIN_COMMIT_COUNT = 101;

for (const [name, pageCount, fullPageCount, handler] of [
  ["a slow handler", 30, 20, { getHandlerMillis: () => 300 }],
  ["a handler that blocks for 5 s", 8, 8, { getHandlerMillis: () => 5000, isBlocking: true }],
  [
    "a blocking handler after a slow first read",
    170,
    15,
    { getHandlerMillis: () => 300, isBlocking: true, firstReadMillis: 3000 },
  ],
] satisfies [string, number, number, Handler][])
  test(`${name} gets the pages of plain reads`, async (context) => {
    const { commitCounts } = await consumeBacklog(context, pageCount, handler);
    assert.equal(Math.min(...commitCounts.slice(-fullPageCount)), PLAIN_COMMIT_COUNT);
  });

test("a handler that is fast again gets parallel reads", async (context) => {
  const { maxReadCount } = await consumeBacklog(context, 80, {
    getHandlerMillis: (pageIndex) => (pageIndex === 20 ? 5000 : 5),
  });
  assert.ok(maxReadCount > 4);
});
