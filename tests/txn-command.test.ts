import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { AbortedError, generateId, type Step } from "../clients/typescript/src/index.js";
import { createClient, createKey, endpoints, fetchText, waitUntil } from "./cluster.js";

const client = createClient();

function explainId(id: string): string {
  return spawnSync("bin/cedartx", ["txn", id, `--endpoints=${endpoints.join()}`], {
    encoding: "utf8",
  }).stdout;
}

async function abortSteps(...steps: Step[]): Promise<string> {
  const id = generateId(steps);
  await assert.rejects(client.commit(id, steps), AbortedError);
  return id;
}

test("cedartx txn explains each outcome, and the metrics count each abort reason", async () => {
  const key = createKey();
  const add: Step = { op: "add", ...key, delta: 2n ** 63n - 1n };
  const note = createKey();
  const put: Step = { op: "put", ...note, value: "text", expected_version: "absent" };
  const [committedId, openId, requestedId, expiredId] = [
    generateId(),
    generateId(),
    generateId(),
    generateId(),
  ];
  await client.commit(committedId, [add, put]);
  await client.stage(expiredId, 0, add, 1);
  await client.stage(openId, 0, add);
  await client.getStatus(requestedId);

  assert.match(explainId(committedId), /^COMMITTED .*commit_timestamp=\d+/);
  assert.match(explainId(openId), new RegExp(`^OPEN .*staged.*${key.partition}`, "s"));
  assert.match(explainId(generateId()), /^NOT_FOUND .*--status/s);
  assert.match(explainId(requestedId), /reason=REQUESTED.*status query/s);
  assert.match(
    explainId(await abortSteps(put)),
    new RegExp(`reason=CONFLICT.*${note.partition}.*current_version=\\d+`, "s"),
  );
  assert.match(
    explainId(await abortSteps(add)),
    new RegExp(`reason=COUNTER_OVERFLOW.*${key.partition}`, "s"),
  );
  assert.match(
    explainId(await abortSteps({ op: "append", ...key, value: "text" })),
    new RegExp(`reason=WRONG_KIND.*${key.partition}`, "s"),
  );
  await waitUntil(
    "the staged step expires",
    async () => (await client.inspect(expiredId)).status === "ABORTED",
  );
  assert.match(explainId(expiredId), /reason=TIMED_OUT.*expired/s);
  await client.abort(openId);

  const metrics = (
    await Promise.all([0, 1, 2].map((nodeId) => fetchText(nodeId, "/metrics")))
  ).join("");
  for (const reason of ["requested", "conflict", "counter_overflow", "wrong_kind", "timed_out"]) {
    assert.match(metrics, new RegExp(`^cedartx_aborts_total{reason="${reason}"} [1-9]`, "m"));
  }
});
