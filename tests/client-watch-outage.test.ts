// Watches across an outage of the only node, against a model of fetch in virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { CedartxClient } from "../clients/typescript/src/index.js";
import { enableVirtualTime } from "./virtual-time.js";

const OUTAGE_START_MILLIS = 1000;
const OUTAGE_END_MILLIS = 21_000;

/** Above the client's resend budget, so that most wait for a responding endpoint. */
const WATCH_COUNT = 300;

test("watches that are resent after an outage return empty pages", async (context) => {
  const advanceTime = enableVirtualTime(context);
  const sendMillis: number[] = [];
  const fetchModel: typeof fetch = async (url, request) => {
    const body = JSON.parse((request?.body as string | undefined) ?? "{}") as {
      wait_millis?: number;
    };
    const startMillis = performance.now();
    const endMillis = startMillis + 1 + (body.wait_millis ?? 0);
    if (new URL(url as string).pathname === "/v1/scan") sendMillis.push(startMillis);
    await new Promise((resolve, reject) => {
      if (endMillis < OUTAGE_START_MILLIS || startMillis >= OUTAGE_END_MILLIS)
        setTimeout(resolve, endMillis - startMillis);
      request?.signal?.addEventListener("abort", reject);
    });
    return Response.json(
      { records: [], snapshot: "8192" },
      { headers: { "cedartx-cluster-id": "test" } },
    );
  };
  const client = new CedartxClient({ endpoints: ["http://127.0.0.1:1"], fetch: fetchModel });

  const results: string[] = [];
  for (let index = 0; index < WATCH_COUNT; index++)
    client.scan(`note/${index}`, { changedSince: "4096", waitMillis: 30_000 }).then(
      () => results.push("page"),
      (error: unknown) => results.push(String(error)),
    );
  while (results.length < WATCH_COUNT && performance.now() < 60_000) await advanceTime();

  assert.equal(results.length, WATCH_COUNT);
  assert.ok(Math.max(...sendMillis) >= OUTAGE_END_MILLIS, "no watch was resent after the outage");
  const failures = results.filter((result) => result !== "page");
  assert.equal(failures.length, 0, `${failures.length} watches failed: ${failures[0]}`);
});
