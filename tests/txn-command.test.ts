import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cp, mkdir, mkdtemp, readdir, realpath, rm, symlink } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { AbortedError, generateId, type Step } from "../clients/typescript/src/index.js";
import { createClient, createKey, endpoints, fetchText, waitUntil } from "./cluster.js";
import { runCommand } from "./commands.js";

const client = createClient();

/** The exit code depends on the outcome, so only the output is checked. */
function explainId(id: string): Promise<string> {
  return new Promise((resolve) => {
    execFile(
      "bin/cedartx",
      ["txn", id, `--endpoints=${endpoints.join()}`],
      (_, output, errorOutput) => {
        resolve(output + errorOutput);
      },
    );
  });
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

  await waitUntil(
    "the staged step expires",
    async () => (await client.inspect(expiredId)).status === "ABORTED",
  );

  const expectedPatterns = {
    [committedId]: "^COMMITTED .*commit_timestamp=[1-9]",
    [openId]: `^OPEN .*staged.*${key.partition}`,
    [generateId()]: "^NOT_FOUND .*--status",
    [requestedId]: "reason=REQUESTED.*status query",
    [expiredId]: "reason=TIMED_OUT.*expired",
    [await abortSteps(put)]: `reason=CONFLICT.*${note.partition}.*current_version=[1-9]`,
    [await abortSteps(add)]: `reason=COUNTER_OVERFLOW.*${key.partition}`,
    [await abortSteps({ op: "append", ...key, value: "text" })]:
      `reason=WRONG_KIND.*${key.partition}`,
    [await abortSteps(
      { ...add, ...createKey() },
      { op: "check_range", ...createKey(), snapshot: "1" },
    )]: "reason=SNAPSHOT_EXPIRED.*too old",
  };
  await Promise.all(
    Object.entries(expectedPatterns).map(async ([id, pattern]) => {
      assert.match(await explainId(id), new RegExp(pattern, "s"));
    }),
  );
  await client.abort(openId);

  const metrics = (
    await Promise.all([0, 1, 2].map((nodeId) => fetchText(nodeId, "/metrics")))
  ).join("");
  for (const reason of [
    "requested",
    "conflict",
    "counter_overflow",
    "wrong_kind",
    "timed_out",
    "snapshot_expired",
  ]) {
    assert.match(metrics, new RegExp(`^cedartx_aborts_total{reason="${reason}"} [1-9]`, "m"));
  }
});

test("a command that has committed exits with 0 although it cannot write a file of over 4 MiB", async (context) => {
  // A new installation, so that nothing that an earlier command has written is reused.
  const root = await mkdtemp(join(tmpdir(), "cedartx-test-"));
  context.after(() => rm(root, { recursive: true }));
  await cp("bin", join(root, "bin"), { recursive: true });
  await mkdir(join(root, "lib"));
  const buildDirectory = await realpath(".build/current");
  for (const name of await readdir(buildDirectory)) {
    if (name.endsWith(".jar")) await symlink(join(buildDirectory, name), join(root, "lib", name));
  }
  const script =
    'ulimit -f 4096; exec "$2"/bin/cedartx add "$0" --delta=1 --timeout=60s --endpoints="$1"';
  assert.match(
    await runCommand("bash", "-c", script, createKey().partition, endpoints.join(), root),
    /^COMMITTED /m,
  );
});
