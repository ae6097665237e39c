// Slow and stalled transfers, against a scripted node.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CedartxClient, generateId } from "../clients/typescript/src/index.js";
import { waitUntil } from "./cluster.js";

const KEYS = [{ partition: "note/7" }];
const READ_RESULT = { snapshot: "1", records: [] };

/** Returns the endpoints of a node that passes each request but a probe to listener. */
async function startNode(
  context: TestContext,
  listener: RequestListener,
  isIsolated = () => false,
): Promise<string[]> {
  const server = createServer((request, response) => {
    response.setHeader("cedartx-cluster-id", "test");
    if (isIsolated()) response.setHeader("cedartx-isolated", "true");
    if (request.url === "/livez") response.end();
    else listener(request, response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  return [`127.0.0.1:${(server.address() as AddressInfo).port}`];
}

test("a reply that stalls is abandoned, even if fetch ignores the signal", async (context) => {
  let sendCount = 0;
  const endpoints = await startNode(context, (_, response) => {
    if (++sendCount === 1) response.write("{");
    else response.end(JSON.stringify(READ_RESULT));
  });
  const client = new CedartxClient({
    endpoints,
    fetch: (url, request) => fetch(url, { ...request, signal: null }),
  });
  const result = await Promise.race([client.read(KEYS), sleep(30_000, "pending", { ref: false })]);
  assert.deepEqual(result, READ_RESULT);
});

test("a reply that arrives for over a third of the timeout is not requested again", async (context) => {
  let sendCount = 0;
  const endpoints = await startNode(context, (_, response) => {
    sendCount++;
    const interval = setInterval(() => response.write(" "), 50);
    const timer = setTimeout(() => {
      clearInterval(interval);
      response.end(JSON.stringify(READ_RESULT));
    }, 4500);
    response.on("close", () => {
      clearInterval(interval);
      clearTimeout(timer);
    });
  });
  assert.deepEqual(await new CedartxClient({ endpoints }).read(KEYS), READ_RESULT);
  assert.equal(sendCount, 1);
});

test("a feed's consumer asks for smaller pages until one arrives in time", async (context) => {
  const maxPageBytes = 100_000;
  const endpoints = await startNode(context, (request, response) => {
    void json(request).then((body) => {
      const { size_bytes = 1 << 20 } = body as { size_bytes?: number };
      if (size_bytes > maxPageBytes) response.write("{");
      else response.end(JSON.stringify({ position: "next", records: [] }));
    });
  });
  const { feeds } = new CedartxClient({ endpoints, timeoutMillis: 1000 });
  const position = feeds
    .consume("feed", { acknowledge: false })
    .next()
    .then(({ value }) => value.position);
  assert.equal(await Promise.race([position, sleep(60_000, "pending", { ref: false })]), "next");
});

test("a feed's consumer reads on while its acknowledgment has no reply", async (context) => {
  const endpoints = await startNode(context, (request, response) => {
    request.resume();
    const page = { position: "next", resolved_timestamp: "1", records: [], transactions: [] };
    response.end(JSON.stringify(page));
  });
  const pendingReplies: ((response: Response) => void)[] = [];
  const { feeds } = new CedartxClient({
    endpoints,
    timeoutMillis: 600_000,
    fetch: (url, request) =>
      (url as string).includes("/acknowledge")
        ? new Promise((resolve) => pendingReplies.push(resolve))
        : fetch(url, request),
  });
  context.after(() => {
    const headers = { "cedartx-cluster-id": "test" };
    for (const resolve of pendingReplies) resolve(new Response('{"feeds": [{}]}', { headers }));
  });
  const pages = feeds.consume("feed");
  await pages.next();

  const position = pages.next().then(({ value }) => value.position);

  assert.equal(await Promise.race([position, sleep(60_000, "pending", { ref: false })]), "next");
  await waitUntil("an acknowledgment has been sent", () => pendingReplies.length > 0);
});

test("a commit of 8 MiB that takes 5 s to arrive is sent once", async (context) => {
  let sendCount = 0;
  const endpoints = await startNode(context, (request, response) => {
    sendCount++;
    request.resume();
    setTimeout(() => response.end('{"status": "COMMITTED", "commit_timestamp": "1"}'), 5000);
  });
  await new CedartxClient({ endpoints }).commit(generateId(), [
    { op: "append", partition: "note/7", value: "x".repeat(8 << 20) },
  ]);
  assert.equal(sendCount, 1);
});

test("a node that answers only probes gets no requests until it serves again", async (context) => {
  let [partitioned, hasWaitingRead, readCount] = [true, false, 0];
  const answerRead: RequestListener = (_, response) => response.end(JSON.stringify(READ_RESULT));
  const endpoints = [
    ...(await startNode(context, answerRead)),
    ...(await startNode(
      context,
      (request, response) => {
        readCount++;
        hasWaitingRead = partitioned;
        if (!partitioned) answerRead(request, response);
      },
      () => partitioned && hasWaitingRead,
    )),
  ];
  const client = new CedartxClient({ endpoints, timeoutMillis: 60_000 });
  const reads: Promise<unknown>[] = [];
  const sendReads = async () => {
    readCount = 0;
    for (let count = 0; count < 10; count++) {
      reads.push(client.read(KEYS));
      await sleep(50);
    }
    return readCount;
  };
  // Below the resend after a third of the timeout.
  const deadlineMillis = performance.now() + 15_000;
  const checkDeadline = () => {
    assert.ok(
      performance.now() < deadlineMillis,
      "the client still waits for the partitioned node",
    );
  };
  while ((await sendReads()) === 0) checkDeadline();
  while ((await sendReads()) > 0) checkDeadline();
  await Promise.all(reads);
  checkDeadline();

  partitioned = false;
  await waitUntil("the node gets requests", async () => (await sendReads()) > 0);
  await Promise.all(reads);
});

test("a probe that needs three round trips of 400 ms aborts no request", async (context) => {
  let sendCount = 0;
  const endpoints = await startNode(context, (_, response) => {
    sendCount++;
    setTimeout(() => response.end(JSON.stringify(READ_RESULT)), 1500);
  });
  let probeCount = 0;
  const client = new CedartxClient({
    endpoints,
    timeoutMillis: 30_000,
    fetch: async (url, request) => {
      if ((url as string).endsWith("/livez"))
        await sleep(probeCount++ === 0 ? 400 : 1200, undefined, {
          signal: request?.signal ?? undefined,
        });
      return fetch(url, request);
    },
  });
  await client.read(KEYS);
  assert.equal(sendCount, 1);
});

test("a large commit leaves a node that answers only probes, without other traffic", async (context) => {
  const receivers: number[] = [];
  const startReceiver = (index: number) =>
    startNode(
      context,
      (request, response) => {
        if (request.method === "POST") receivers.push(index);
        request.resume().on("end", () => {
          if (index !== receivers[0])
            response.end('{"status": "COMMITTED", "commit_timestamp": "1"}');
        });
      },
      () => index === receivers[0],
    );
  const endpoints = [...(await startReceiver(0)), ...(await startReceiver(1))];
  const commit = new CedartxClient({ endpoints, timeoutMillis: 120_000 }).commit(generateId(), [
    { op: "append", partition: "note/7", value: "x".repeat(1 << 20) },
  ]);
  // Below the resend after a third of the timeout.
  assert.notEqual(
    await Promise.race([commit, sleep(30_000, "pending", { ref: false })]),
    "pending",
  );
});

test("an upload that delays the probes by 1 s is sent once", async (context) => {
  let sendCount = 0;
  const endpoints = await startNode(context, (request, response) => {
    sendCount++;
    request.resume();
    setTimeout(() => response.end('{"status": "COMMITTED", "commit_timestamp": "1"}'), 5000);
  });
  const client = new CedartxClient({
    endpoints,
    timeoutMillis: 30_000,
    fetch: async (url, request) => {
      if (sendCount > 0) await sleep(1000, undefined, { signal: request?.signal ?? undefined });
      return fetch(url, request);
    },
  });
  await client.commit(generateId(), [
    { op: "append", partition: "note/7", value: "x".repeat(8 << 20) },
  ]);
  assert.equal(sendCount, 1);
});

test("EXPIRED after a lost reply is an unknown outcome, and a refusal in the next call", async (context) => {
  let sendCount = 0;
  const endpoints = await startNode(context, (_, response) => {
    if (++sendCount === 1) response.destroy();
    else response.writeHead(410).end('{"error": "EXPIRED", "message": "the outcome is purged"}');
  });
  const transaction = new CedartxClient({ endpoints }).begin();
  transaction.add({ partition: "counter" }, 1);
  await assert.rejects(transaction.commit(), { name: "UnknownOutcomeError" });
  await assert.rejects(transaction.commit(), { name: "RefusalError", code: "EXPIRED" });
});
