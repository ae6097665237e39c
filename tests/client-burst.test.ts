// Bursts of requests over TLS, against a model of fetch and a node in virtual time.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { CedartxClient } from "../clients/typescript/src/index.js";
import { enableVirtualTime } from "./virtual-time.js";

const HANDSHAKE_MILLIS = 5;
const READ_MILLIS = 5;

/** Returns a fetch that opens a connection unless one is idle, and whose node serves its work in order. */
function createFetch() {
  const counts = { idle: 0, reads: 0, abortedReads: 0 };
  let busyUntilMillis = 0;
  const fetchModel: typeof fetch = async (_, request) => {
    const waitUntilMillis = (endMillis: number) =>
      new Promise((resolve, reject) => {
        setTimeout(resolve, endMillis - performance.now());
        request?.signal?.addEventListener("abort", reject);
      });
    const body = typeof request?.body === "string" ? request.body : undefined;
    if (body) {
      counts.reads++;
      request?.signal?.addEventListener("abort", () => counts.abortedReads++);
    }
    if (counts.idle > 0) counts.idle--;
    else {
      busyUntilMillis = Math.max(busyUntilMillis, performance.now()) + HANDSHAKE_MILLIS;
      await waitUntilMillis(busyUntilMillis);
    }
    await waitUntilMillis(Math.max(busyUntilMillis, performance.now()) + (body ? READ_MILLIS : 1));
    counts.idle++;
    return Response.json({ records: [] }, { headers: { "cedartx-cluster-id": "test" } });
  };
  return { fetchModel, counts };
}

/** Starts count reads at once, and returns the virtual time at which each succeeded. */
async function runBurst(context: TestContext, fetchModel: typeof fetch, count: number) {
  const advanceTime = enableVirtualTime(context);
  const client = new CedartxClient({ endpoints: ["https://127.0.0.1:1"], fetch: fetchModel });
  const advanceUntil = async (isDone: () => boolean) => {
    while (!isDone() && performance.now() < 20_000) {
      await advanceTime();
    }
  };
  await advanceUntil(() => performance.now() > 100);
  const endMillis = new Map<number, number>();
  for (let index = 0; index < count; index++) {
    client.read([{ partition: `note/${index}` }]).then(
      () => endMillis.set(index, performance.now()),
      () => undefined,
    );
  }
  await advanceUntil(() => endMillis.size === count);
  return endMillis;
}

test("the handshakes of 600 concurrent requests abort none of them", async (context) => {
  const { fetchModel, counts } = createFetch();
  const endMillis = await runBurst(context, fetchModel, 600);
  assert.ok(counts.reads >= 600);
  assert.equal(counts.abortedReads, 0, `abortedReads=${counts.abortedReads}`);
  assert.equal(counts.reads, 600);
  assert.equal(endMillis.size, 600);
});
