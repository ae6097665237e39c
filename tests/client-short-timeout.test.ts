// Failure detection with a timeout below the probe interval, against a model of fetch in virtual time.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { CedartxClient } from "../clients/typescript/src/index.js";
import { enableVirtualTime } from "./virtual-time.js";

/** Returns the times of the failed reads. After 500 ms, one of three nodes answers only answeredPaths. */
async function collectFailureMillis(
  context: TestContext,
  answeredPaths: string[],
): Promise<number[]> {
  const advanceTime = enableVirtualTime(context);
  const fetchModel: typeof fetch = async (url, request) => {
    const { port, pathname } = new URL(url as string);
    await new Promise((resolve, reject) => {
      if (performance.now() < 500 || port !== "1" || answeredPaths.includes(pathname))
        setTimeout(resolve, 1);
      request?.signal?.addEventListener("abort", reject);
    });
    const isolation = performance.now() >= 900 && port === "1" && { "cedartx-isolated": "true" };
    return Response.json(
      { records: [] },
      { headers: { "cedartx-cluster-id": "test", ...isolation } },
    );
  };
  const endpoints = [1, 2, 3].map((port) => `http://127.0.0.1:${port}`);
  const client = new CedartxClient({ endpoints, fetch: fetchModel, timeoutMillis: 100 });
  const failureMillis: number[] = [];
  let successCount = 0;
  while (performance.now() < 4200) {
    if (performance.now() % 50 === 0 && performance.now() <= 4000)
      client.read([{ partition: "note" }]).then(
        () => successCount++,
        () => failureMillis.push(performance.now()),
      );
    await advanceTime();
  }
  assert.equal(successCount + failureMillis.length, 80);
  assert.notEqual(failureMillis.length, 0);
  return failureMillis;
}

test("a client with a timeout of 100 ms avoids a silent node", async (context) => {
  const failureMillis = await collectFailureMillis(context, []);
  assert.ok(Math.max(...failureMillis) < 2000, `failureMillis=${failureMillis.join()}`);
});

test("a client with a timeout of 100 ms avoids a node that answers only probes", async (context) => {
  const failureMillis = await collectFailureMillis(context, ["/livez"]);
  assert.ok(Math.max(...failureMillis) < 2000, `failureMillis=${failureMillis.join()}`);
});
