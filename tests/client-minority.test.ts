// A node that leads a shard and cannot reach the oracle, against a model of fetch in virtual time.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { CedartxClient, generateId } from "../clients/typescript/src/index.js";
import { enableVirtualTime } from "./virtual-time.js";

/** Returns the number of commits that the minority node receives between 3 s and 6 s. */
async function countMinorityCommits(context: TestContext, sendsInspections: boolean) {
  const advanceTime = enableVirtualTime(context);
  const counts = { minority: 0, majority: 0 };
  const fetchModel: typeof fetch = async (url, request) => {
    const { port, pathname } = new URL(url as string);
    const isMinority = port === "1" && performance.now() < 6000;
    if (pathname.endsWith("/commit") && performance.now() >= 3000)
      counts[isMinority ? "minority" : "majority"]++;
    if (isMinority && /\/(commit|read)$/.test(pathname))
      await new Promise((_, reject) => request?.signal?.addEventListener("abort", reject));
    return Response.json(
      { status: "COMMITTED", commit_timestamp: "1" },
      {
        headers: {
          "cedartx-cluster-id": "test",
          ...(isMinority && performance.now() >= 400 && { "cedartx-isolated": "true" }),
        },
      },
    );
  };
  const endpoints = [1, 2, 3].map((port) => `http://127.0.0.1:${port}`);
  const client = new CedartxClient({ endpoints, fetch: fetchModel });
  const steps = [{ op: "add", partition: "counter", delta: 1 } as const];
  while (performance.now() < 6000) {
    if (performance.now() % 50 === 0) {
      void client.commit(generateId(), steps);
      if (sendsInspections) void client.inspect(generateId());
    }
    await advanceTime();
  }
  assert.ok(counts.majority >= 30, `majority=${counts.majority}`);
  return counts.minority;
}

test("commits avoid a minority node", async (context) => {
  assert.equal(await countMinorityCommits(context, false), 0);
});

test("commits avoid a minority node that answers the application's inspections", async (context) => {
  assert.equal(await countMinorityCommits(context, true), 0);
});
