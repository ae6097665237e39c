// Requests that wait for long, against a model of fetch in virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { CedartxClient, generateId, UnknownOutcomeError } from "../clients/typescript/src/index.js";
import { enableVirtualTime } from "./virtual-time.js";

const ENDPOINTS = ["http://127.0.0.1:1"];
const HEADERS = { "cedartx-cluster-id": "test" };

test("commits that wait for an outage leave room for reads", async (context) => {
  const advanceTime = enableVirtualTime(context);
  const fetchModel: typeof fetch = async (url, request) => {
    await new Promise((resolve, reject) => {
      if (!(url as string).includes("/commit")) setTimeout(resolve, 1);
      request?.signal?.addEventListener("abort", reject);
    });
    return Response.json({ records: [], snapshot: "8192" }, { headers: HEADERS });
  };
  const client = new CedartxClient({
    endpoints: ENDPOINTS,
    fetch: fetchModel,
    maxOutstandingRequests: 100,
  });
  const commitErrors: unknown[] = [];
  const readErrors: unknown[] = [];

  for (let count = 1; count <= 250; count++) {
    client
      .commit(generateId(), [{ op: "add", partition: "counter/1", delta: 1 }])
      .catch((error: unknown) => commitErrors.push(error));
    client.read([{ partition: "note/1" }]).catch((error: unknown) => readErrors.push(error));
    const endMillis = performance.now() + 20;
    while (performance.now() < endMillis) await advanceTime();
  }

  assert.deepEqual(readErrors, []);
  assert.ok(commitErrors.length >= 150);
  assert.ok(commitErrors.every((error) => error instanceof UnknownOutcomeError));
});

test("a feed's page may outlast the timeout while it arrives", async (context) => {
  const advanceTime = enableVirtualTime(context);
  const fetchModel: typeof fetch = (url) => {
    let chunkCount = (url as string).includes("/read") ? 60 : 0;
    const body = new ReadableStream<Uint8Array>({
      async pull(controller) {
        if (chunkCount-- > 0) {
          await new Promise((resolve) => setTimeout(resolve, 500));
          controller.enqueue(Buffer.from(" "));
        } else {
          controller.enqueue(Buffer.from(JSON.stringify({ position: "next", records: [] })));
          controller.close();
        }
      },
    });
    return Promise.resolve(new Response(body, { headers: HEADERS }));
  };
  const { feeds } = new CedartxClient({ endpoints: ENDPOINTS, fetch: fetchModel });

  const results: string[] = [];
  feeds.read("feed").then(
    (page) => results.push(page.position),
    (error: unknown) => results.push(String(error)),
  );
  while (results.length === 0 && performance.now() < 60_000) await advanceTime();

  assert.deepEqual(results, ["next"]);
});
