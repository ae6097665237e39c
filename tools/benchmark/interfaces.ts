// Times the steps and reads beyond a save through HTTP, the TypeScript client and the commands,
// on a small and a large partition. The argument is a node's address. Prints median times in ms.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import {
  CedartxClient,
  generateId,
  type ReadOptions,
  type ScanOptions,
  type Step,
} from "../../clients/typescript/src/index.js";
import { runCedartx } from "../../tests/commands.js";

const SAMPLE_COUNT = 5;
const BATCH_SIZE = 10_000;
const endpoint = process.argv[2] ?? assert.fail("pass HOST:PORT");
const client = new CedartxClient({ endpoints: [endpoint] });

/** One request in the form of each interface. */
interface Request {
  http: () => Promise<unknown>;
  typescript: () => Promise<unknown>;
  command: string[];
}

async function postJson(path: string, body: object): Promise<void> {
  const response = await fetch(`http://${endpoint}/v1/${path}`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  });
  assert.equal(response.status, 200, await response.text());
}

async function writeSteps(count: number, createStep: (item: string) => Step): Promise<void> {
  for (let start = 0; start < count; start += BATCH_SIZE) {
    const steps = Array.from({ length: Math.min(BATCH_SIZE, count - start) }, (_, offset) =>
      createStep(String(start + offset)),
    );
    await client.commit(generateId(steps), steps);
  }
}

async function writePartition(itemCount: number): Promise<string> {
  const partition = randomUUID();
  await writeSteps(itemCount, (item) => ({
    op: "put",
    partition,
    item,
    value: item,
    expected_version: "any",
  }));
  return partition;
}

async function writeLog(entryCount: number): Promise<string> {
  const partition = randomUUID();
  await writeSteps(entryCount, (value) => ({ op: "append", partition, value }));
  return partition;
}

function createCommit(step: Step, ...command: string[]): Request {
  return {
    http: () => postJson(`transactions/${generateId([step])}/commit`, { steps: [step] }),
    typescript: () => client.commit(generateId([step]), [step]),
    command,
  };
}

function createScan(partition: string, options: ScanOptions, ...commandOptions: string[]): Request {
  return {
    http: () => postJson("scan", { partition, ...options }),
    typescript: () => client.scan(partition, options),
    command: ["scan", partition, ...commandOptions],
  };
}

/** Each function writes new records of the given size, and returns the request to time. */
const paths: Record<string, (size: number) => Promise<Request>> = {
  async log_forward(size) {
    const partition = await writeLog(size);
    const options: ReadOptions = { after: "start", entry_limit: 100 };
    return {
      http: () => postJson("read", { keys: [{ partition }], ...options }),
      typescript: () => client.read([{ partition }], options),
      command: ["get", partition, "--after=start", "--entry-limit=100"],
    };
  },
  async trim(size) {
    const partition = await writeLog(size);
    return createCommit(
      { op: "trim", partition, keep_newest: 5 },
      "trim",
      partition,
      "--keep-newest=5",
    );
  },
  async reverse_scan(size) {
    return createScan(
      await writePartition(size),
      { reverse: true, limit: 100 },
      "--reverse",
      "--limit=100",
    );
  },
  async bounded_add(size) {
    const partition = randomUUID();
    await writeSteps(size, () => ({ op: "add", partition, delta: 1 }));
    return createCommit(
      { op: "add", partition, delta: -1, minimum: 0 },
      "add",
      partition,
      "--delta=-1",
      "--minimum=0",
    );
  },
  /** The changed item is the last, so the watch passes all others. */
  async watch(size) {
    const partition = await writePartition(size);
    const { snapshot } = await client.read([{ partition }]);
    await writeSteps(1, () => ({ op: "add", partition, item: "z", delta: 1 }));
    return createScan(
      partition,
      { changed_since: snapshot, wait_millis: 30_000 },
      `--changed-since=${snapshot}`,
      "--wait=30s",
    );
  },
  async delete_range(size) {
    const partition = await writePartition(size);
    return createCommit({ op: "delete_range", partition }, "delete-range", partition, "--all");
  },
  expiring_put(size) {
    const [partition, value] = [randomUUID(), "x".repeat(size)];
    return Promise.resolve(
      createCommit(
        { op: "put", partition, value, expected_version: "any", ttl_seconds: 60 },
        "put",
        partition,
        `--value=${value}`,
        "--expected-version=any",
        "--ttl=60s",
      ),
    );
  },
};

const senders: Record<string, (request: Request) => Promise<unknown>> = {
  http: (request) => request.http(),
  typescript: (request) => request.typescript(),
  command: (request) => runCedartx(...request.command, `--endpoints=${endpoint}`),
};

for (const [name, createRequest] of Object.entries(paths)) {
  for (const size of [10, 100_000]) {
    let line = `${name.padEnd(14)}${String(size).padStart(7)}`;
    for (const [interfaceName, sendRequest] of Object.entries(senders)) {
      const millis: number[] = [];
      while (millis.length < SAMPLE_COUNT) {
        const request = await createRequest(size);
        const startMillis = performance.now();
        await sendRequest(request);
        millis.push(performance.now() - startMillis);
      }
      const median = millis.sort((left, right) => left - right)[SAMPLE_COUNT >> 1] ?? NaN;
      line += `  ${interfaceName} ${median.toFixed(1).padStart(7)}`;
    }
    console.log(line);
  }
}
