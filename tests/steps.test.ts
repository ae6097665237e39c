// Steps and reads beyond those of a save, through the TypeScript client, HTTP and the commands.
import assert from "node:assert/strict";
import { test } from "node:test";
import { generateId, type Step } from "../clients/typescript/src/index.js";
import { createCheckedClient } from "./checked-client.js";
import { createKey, endpoints } from "./cluster.js";
import { runCedartx } from "./commands.js";

const client = createCheckedClient();
const commit = (...steps: object[]) => client.commit(generateId(), steps as Step[]);
const runDataCommand = (...commandArguments: string[]) =>
  runCedartx(...commandArguments, `--endpoints=${endpoints.join(",")}`);

test("a resumed transaction reads its own trims", async () => {
  const log = createKey();
  await commit(...["a", "b", "c"].map((value) => ({ op: "append", ...log, value })));
  const transaction = client.begin();
  const stored = await transaction.read(log);
  assert.ok(stored.kind === "log" && stored.entries[0]);
  transaction.trimThrough(log, stored.entries[0]);
  assert.deepEqual(await transaction.read(log), { ...stored, entries: stored.entries.slice(1) });
  transaction.trimToNewest(log, 1);

  const resumed = await client.resume(await transaction.stage());
  const expected = { ...stored, entries: stored.entries.slice(2) };
  assert.deepEqual(await resumed.read(log), expected);
  const version = (await resumed.commit()).commit_timestamp;
  assert.deepEqual((await client.read([log], { after: stored.entries[0] })).records, [
    { ...expected, version, truncated: true },
  ]);
});

test("the commands read a log forward, and trim through a printed position", async () => {
  const { partition } = createKey();
  await commit(...["a", "b"].map((value) => ({ op: "append", partition, value })));

  const page = await runDataCommand("get", partition, "--after=start", "--entry-limit=1");
  const [, position = ""] =
    /has_newer_entries=true\n.* value="a" position=(\S+)/.exec(page) ?? assert.fail(page);
  await runDataCommand("trim", partition, `--through=${position}`);

  const [log] = (await client.read([{ partition }])).records;
  assert.deepEqual(log?.kind === "log" && log.entries.map(({ value }) => value), ["b"]);
});

test("an invalid step is refused with the name of its field", async () => {
  const position = { commit_timestamp: "5", transaction_id: generateId(), step_index: 0 };
  const cases: [object, RegExp][] = [
    [{ op: "trim" }, /steps\[0\]\.through or keep_newest is required/],
    [{ op: "trim", through: position, keep_newest: 1 }, /but not both/],
    [{ op: "trim", keep_newest: -1 }, /steps\[0\]\.keep_newest is -1/],
    [{ op: "trim", through: { commit_timestamp: "5" } }, /through\.transaction_id is required/],
    [
      { op: "trim", through: { ...position, commit_timestamp: "0" } },
      /through\.commit_timestamp is 0/,
    ],
    [{ op: "append", value: "", keep_newest: 1 }, /keep_newest does not apply/],
  ];
  for (const [step, message] of cases)
    await assert.rejects(commit({ ...createKey(), ...step }), {
      code: "INVALID_ARGUMENT",
      message,
    });
});

test("an invalid read is refused with the name of its field", async () => {
  const key = createKey();
  const after = {
    commit_timestamp: String(2n ** 62n),
    transaction_id: generateId(),
    step_index: 0,
  };
  await assert.rejects(client.read([key], { after }), /after has the later commit_timestamp/);
  await assert.rejects(client.read([key, key], { after: "start" }), /after needs exactly one key/);
  await assert.rejects(
    client.read([key], { after: "start", allow_stale: true }),
    /after cannot be combined/,
  );
});
