import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import {
  AbortedError,
  generateId,
  type ClientOptions,
  type Key,
  type Step,
  UnknownOutcomeError,
} from "../clients/typescript/src/index.js";
import { hashIdPrefix } from "../clients/typescript/src/ids.js";
import {
  createClient,
  createKey,
  fetchText,
  getAddress,
  restartNodes,
  signalNode,
  waitUntil,
} from "./cluster.js";

type Fault = (send: () => Promise<Response>, signal: AbortSignal) => Promise<Response>;

/** The slot of the partition "hot", as a node computes it. */
const HOT_SLOT = 2715;

const client = createClient();
const createSteps = (key: Key): Step[] => [{ op: "add", ...key, delta: 1 }];

const deliverReply: Fault = (send) => send();
const loseReply: Fault = async (send) => {
  await (await send()).text();
  throw new TypeError("connection reset");
};
const withholdReply: Fault = async (send, signal) => {
  await Promise.all([send().then((response) => response.text()), once(signal, "abort")]);
  throw new TypeError("aborted");
};
const replaceReply: Fault = async (send) => {
  await (await send()).text();
  return new Response("<h1>Too Many Requests</h1>", { status: 429 });
};
const { cluster_id: clusterId } = JSON.parse(await fetchText(0, "/v1/cluster")) as {
  cluster_id: string;
};
const createNodeReply =
  (status: number, body: object): Fault =>
  () =>
    Promise.resolve(Response.json(body, { status, headers: { "cedartx-cluster-id": clusterId } }));
const createRefusal = (status: number, error: string) =>
  createNodeReply(status, { error, message: "injected" });

/** Applies one fault to each send of a commit or staging, and the last one to all further sends. */
function createFaultyClient(faults: Fault[], options: Partial<ClientOptions> = {}) {
  const sends: string[] = [];
  const faultyClient = createClient({
    ...options,
    fetch: (url, request) => {
      const send = () => fetch(url, request);
      if (typeof url !== "string" || !/\/(commit|stage)\?/.test(url) || !request?.signal)
        return send();
      const fault = faults[Math.min(sends.push(url), faults.length) - 1] ?? deliverReply;
      return fault(send, request.signal);
    },
  });
  return { faultyClient, sends };
}

async function readCounter(key: Key): Promise<number> {
  const [record] = (await client.read([key])).records;
  return record?.kind === "counter" ? Number(record.value) : 0;
}

for (const [name, fault] of Object.entries({ loseReply, withholdReply, replaceReply })) {
  test(`after ${name}, the resend returns the outcome and the commit applies once`, async () => {
    const key = createKey();
    const { faultyClient, sends } = createFaultyClient([fault, deliverReply]);
    await faultyClient.run((transaction) => {
      transaction.add(key, 1);
    });
    assert.equal(sends.length, 2);
    assert.equal(await readCounter(key), 1);
  });
}

test("a proxy's reply leaves a commit in doubt, whatever its form", async () => {
  const replies: [number, object][] = [
    [408, { error: "Request Timeout", message: "upstream timed out" }],
    [429, { error: "OVERLOADED", message: "retry budget exhausted" }],
    [503, { error: "UNAVAILABLE", message: "upstream connection reset" }],
    [200, { status: "maintenance" }],
    [409, { status: "ABORTED", reason: "CONFLICT" }],
  ];
  await Promise.all(
    replies.map(async ([status, body]) => {
      let sendCount = 0;
      const { faultyClient } = createFaultyClient(
        [
          () => {
            sendCount++;
            return Promise.resolve(Response.json(body, { status }));
          },
        ],
        { timeoutMillis: 5000 },
      );
      await assert.rejects(
        faultyClient.commit(generateId(), createSteps(createKey())),
        UnknownOutcomeError,
      );
      assert.ok(sendCount > 1);
    }),
  );
});

test("after a commit names a hot counter, an add to it determines the home", async () => {
  const [first, hot] = [{ partition: "first" }, { partition: "hot" }];
  const committed = { status: "COMMITTED", commit_timestamp: "1" };
  const { faultyClient } = createFaultyClient([
    async (send) => Response.json({ ...committed, hot_slot: HOT_SLOT }, await send()),
  ]);
  assert.deepEqual(await faultyClient.commit(generateId(), createSteps(createKey())), committed);

  const id = faultyClient.generateId([...createSteps(first), ...createSteps(hot)]);
  const bytes = Buffer.from(id.replaceAll("-", ""), "hex");
  assert.equal((bytes.readUInt16BE(14) + hashIdPrefix(bytes)) & 0xffff, HOT_SLOT);
});

test("a refusal after a lost reply is an unknown outcome, which run does not rerun", async () => {
  const key = createKey();
  const { faultyClient } = createFaultyClient([loseReply, createRefusal(403, "PERMISSION_DENIED")]);
  const error = await faultyClient
    .run((transaction) => {
      transaction.add(key, 1);
    })
    .catch((cause: unknown) => cause);
  assert.ok(error instanceof UnknownOutcomeError);
  assert.equal((await client.getStatus(error.transactionId)).status, "COMMITTED");
  assert.equal(await readCounter(key), 1);
});

test("a refusal after a lost reply to stage is an unknown outcome", async () => {
  const [id, steps] = [generateId(), createSteps(createKey())];
  const { faultyClient } = createFaultyClient([loseReply, createRefusal(403, "PERMISSION_DENIED")]);
  await assert.rejects(faultyClient.stageSteps(id, 0, steps), UnknownOutcomeError);
  assert.equal((await client.inspect(id)).status, "OPEN");
  await client.abort(id);
});

test("a node's UNAVAILABLE reply to stage is an unknown outcome, also before another refusal", async () => {
  const unavailable = createRefusal(503, "UNAVAILABLE");
  for (const lastFault of [unavailable, createRefusal(403, "PERMISSION_DENIED")]) {
    const { faultyClient } = createFaultyClient([unavailable, lastFault], { timeoutMillis: 3000 });
    const staging = faultyClient.stageSteps(generateId(), 0, createSteps(createKey()));
    await assert.rejects(staging, UnknownOutcomeError);
  }
});

test("a transaction remembers its doubt across calls of commit", async () => {
  const key = createKey();
  const refusal = createRefusal(403, "PERMISSION_DENIED");
  const transaction = createFaultyClient([
    refusal,
    loseReply,
    refusal,
    refusal,
    deliverReply,
  ]).faultyClient.begin();
  transaction.add(key, 1);
  await assert.rejects(transaction.commit(), { code: "PERMISSION_DENIED" });
  await assert.rejects(transaction.commit(), UnknownOutcomeError);
  await assert.rejects(transaction.commit(), UnknownOutcomeError);
  await transaction.commit();
  assert.equal(await readCounter(key), 1);
});

test("OVERLOADED is retried twice, or without limit while the outcome is unknown", async () => {
  const key = createKey();
  const overload = createRefusal(429, "OVERLOADED");
  const refused = createFaultyClient([overload]);
  await assert.rejects(refused.faultyClient.commit(generateId(), createSteps(key)), {
    code: "OVERLOADED",
  });
  assert.equal(refused.sends.length, 3);

  const doubtful = createFaultyClient([
    loseReply,
    overload,
    overload,
    overload,
    overload,
    deliverReply,
  ]);
  await doubtful.faultyClient.commit(generateId(), createSteps(key));
  assert.equal(await readCounter(key), 1);
});

test("at the deadline, only a commit with an unanswered send has an unknown outcome", async () => {
  const unknown = createNodeReply(503, { status: "UNKNOWN" });
  const commitWith = (fault: Fault) =>
    createFaultyClient([fault], { timeoutMillis: 1500 }).faultyClient.commit(
      generateId(),
      createSteps(createKey()),
    );
  await Promise.all([
    assert.rejects(commitWith(createRefusal(503, "UNAVAILABLE")), { code: "UNAVAILABLE" }),
    ...[unknown, withholdReply, createRefusal(500, "INTERNAL")].map((fault) =>
      assert.rejects(commitWith(fault), UnknownOutcomeError),
    ),
  ]);
});

for (const signal of ["SIGSTOP", "SIGKILL"] as const) {
  test(`every save applies exactly once while a node gets ${signal}`, async (context) => {
    const counters = [createKey(), createKey(), createKey()];
    const workerCount = 16;
    let commitCount = 0;
    let stopped = false;
    const runWorker = async () => {
      while (!stopped) {
        try {
          await client.run((transaction) => {
            counters.forEach((key) => {
              transaction.add(key, 1);
            });
          });
          commitCount++;
        } catch (error) {
          // A transaction may abort if a shard is unavailable; any other error fails the test.
          if (!(error instanceof AbortedError)) throw error;
        }
      }
    };
    const workers = Promise.all(Array.from({ length: workerCount }, runWorker));
    const injectFault = async () => {
      await waitUntil("the load runs", () => commitCount > 100);
      signalNode(0, signal);
      context.after(async () => {
        if (signal === "SIGSTOP") signalNode(0, "SIGCONT");
        await restartNodes();
      });
      const expectedCount = commitCount + 10 * workerCount;
      await waitUntil("commits resume", () => commitCount > expectedCount);
    };
    await Promise.all([workers, injectFault().finally(() => (stopped = true))]);
    assert.deepEqual(
      await Promise.all(counters.map(readCounter)),
      counters.map(() => commitCount),
    );
  });
}

test("a node that reports being slow gets no requests until it has recovered", async () => {
  let slowOrigin: string | undefined;
  let hasRecovered = false;
  let slowSendCount = 0;
  const observedClient = createClient({
    fetch: async (url, request) => {
      const { origin, pathname } = new URL(url instanceof Request ? url.url : url);
      slowOrigin ??= origin;
      const response = await fetch(url, request);
      if (origin !== slowOrigin) return response;
      if (pathname !== "/livez") slowSendCount++;
      const headers = new Headers(response.headers);
      if (!hasRecovered) headers.set("cedartx-slow-resource", "disk");
      return new Response(await response.text(), { status: response.status, headers });
    },
  });
  const sendReads = async () => {
    slowSendCount = 0;
    for (let count = 0; count < 12; count++) await observedClient.read([createKey()]);
    return slowSendCount;
  };
  await sendReads();
  assert.equal(await sendReads(), 0);

  hasRecovered = true;
  await waitUntil("the node gets requests", async () => (await sendReads()) > 0);
});

test("requests go to their shards' leaders, which the client's one endpoint names", async () => {
  let forwardedCount = 0;
  const origins = new Set<string>();
  const routingClient = createClient({
    endpoints: [getAddress(0)],
    fetch: async (url, request) => {
      const response = await fetch(url, request);
      if (response.headers.has("cedartx-leader")) forwardedCount++;
      if (response.url.includes("/v1/")) origins.add(new URL(response.url).origin);
      return response;
    },
  });
  await waitUntil("no request is forwarded", async () => {
    forwardedCount = 0;
    for (let count = 0; count < 10; count++) {
      const key = createKey();
      await routingClient.commit(generateId(), createSteps(key));
      await routingClient.inspect(`not a UUID: ${key.partition}`);
      await routingClient.read([key]);
      await routingClient.scan(key.partition);
    }
    return forwardedCount === 0 && origins.size > 1;
  });
});

test("a node reports that it is isolated while both of its peers are paused", async (context) => {
  const isIsolated = async () => {
    // A node asks the oracle only after a request, and not just after its last timestamp.
    await fetchText(0, "/v1/cluster");
    const response = await fetch(`https://${getAddress(0)}/livez`);
    await response.text();
    return response.headers.has("cedartx-isolated");
  };
  const signalPeers = (signal: NodeJS.Signals) => {
    for (const nodeId of [1, 2]) signalNode(nodeId, signal);
  };
  context.after(() => {
    signalPeers("SIGCONT");
  });
  signalPeers("SIGSTOP");
  await waitUntil("the node is isolated", isIsolated);
  signalPeers("SIGCONT");
  await waitUntil("the node reaches the oracle", async () => !(await isIsolated()));
});
