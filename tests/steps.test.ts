// Steps and reads beyond those of a save, through the TypeScript client, HTTP and the commands.
import assert from "node:assert/strict";
import { test } from "node:test";
import { generateId, type Step, toDate } from "../clients/typescript/src/index.js";
import { createCheckedClient } from "./checked-client.js";
import { createClient, createKey, endpoints, waitUntil } from "./cluster.js";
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

test("put stores all bytes of a typed array", async () => {
  const key = createKey();
  const numbers = new Float32Array([1, 0.25, -0.5, 0.75]).subarray(1);
  await client.run(async (transaction) => {
    await transaction.read(key);
    transaction.put(key, numbers as unknown as Uint8Array);
  });

  const [record] = (await client.read([key])).records;
  assert.equal(
    record?.kind === "value" && record.value_base64,
    Buffer.from(numbers.slice().buffer).toString("base64"),
  );
});

test("a timeout that is a numeric string allows reruns", async () => {
  const key = createKey();
  const configured = createClient({ runTimeoutMillis: "30000" as unknown as number });
  let attemptCount = 0;

  await configured.run(async (transaction) => {
    await transaction.read(key);
    if (++attemptCount === 1)
      await commit({ op: "put", ...key, value: "other", expected_version: "any" });
    transaction.put(key, "own");
  });

  assert.equal(attemptCount, 2);
});

test("the commands refuse an ID with a trailing carriage return", async () => {
  const key = { partition: createKey().partition };
  const id = generateId();
  await runDataCommand("add", key.partition, "--delta=1", `--id=${id}`);

  for (const commandArguments of [
    ["add", key.partition, "--delta=1", `--id=${id}\r`],
    ["txn", `${id}\r`, "--status"],
    ["txn", `\uFEFF${id}`, "--status"],
  ]) {
    await assert.rejects(runDataCommand(...commandArguments), /white space/);
  }
  const [counter] = (await client.read([key])).records;
  assert.equal(counter?.kind === "counter" && counter.value, "1");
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

test("a resumed transaction reads its own range deletion, and a later put survives it", async () => {
  const { partition } = createKey();
  await commit(...["a", "b", "c", "d"].map((item) => ({ op: "add", partition, item, delta: 1 })));
  const transaction = client.begin();
  transaction.deleteRange(partition, { end: "d" });
  transaction.put({ partition, item: "b" }, "text");

  const resumed = await client.resume(await transaction.stage());
  const records = await resumed.scan(partition, { limit: 2 });
  await resumed.commit();

  for (const listed of [records, (await client.scan(partition)).records])
    assert.deepEqual(
      listed.map(({ item, kind }) => `${item} ${kind}`),
      ["b value", "d counter"],
    );
});

test("the command deletes a range, and a whole partition only with --all", async () => {
  const { partition } = createKey();
  await commit(...["a", "b"].map((item) => ({ op: "add", partition, item, delta: 1 })));

  await assert.rejects(runDataCommand("delete-range", partition, "--prefix="), /pass either --all/);
  await runDataCommand("delete-range", partition, "--prefix=a");
  assert.equal((await client.scan(partition)).records.length, 1);
  await runDataCommand("delete-range", partition, "--all");
  assert.deepEqual((await client.scan(partition)).records, []);
});

test("the client and the command date a commit", async () => {
  const startMillis = Date.now();
  const { commit_timestamp } = await commit({ op: "add", ...createKey(), delta: 1 });
  const commitMillis = toDate(commit_timestamp).getTime();

  assert.ok(commitMillis > startMillis - 5_000 && commitMillis < Date.now() + 5_000);
  assert.equal(Date.parse((await runCedartx("date", commit_timestamp)).trim()), commitMillis);
});

test("a value reports its TTL, and is deleted after it", async () => {
  const { partition } = createKey();
  const transaction = client.begin();
  transaction.put({ partition, item: "a" }, "text", "any", { ttlSeconds: 3600 });
  const { commit_timestamp } = await (await client.resume(await transaction.stage())).commit();
  await runDataCommand("put", partition, "b", "--value=x", "--expected-version=any", "--ttl=1s");

  await waitUntil("b expires", async () => (await client.scan(partition)).records.length === 1);
  const [record] = (await client.scan(partition, { reverse: true })).records;
  assert.ok(record?.kind === "value" && record.expires_at && record.ttl_seconds);
  assert.equal(toDate(record.expires_at).getTime() - toDate(commit_timestamp).getTime(), 3_600_000);
  assert.ok(record.ttl_seconds > 3400 && record.ttl_seconds <= 3600);
  assert.match(await runDataCommand("get", partition, "a"), /expires_at=\d+ ttl_seconds=3\d{3}\n/);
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
    [{ op: "add", delta: 1, minimum: 2, maximum: 1 }, /steps\[0\]\.minimum is 2/],
    [{ op: "check_range", snapshot: "5", start: "b", end: "a" }, /steps\[0\]\.start is above end/],
    [{ op: "delete_range", start: "b", end: "a" }, /steps\[0\]\.start is above end/],
    [{ op: "delete_range", item: "a" }, /steps\[0\]\.item does not apply/],
    ...[0, -1].map((ttl_seconds): [object, RegExp] => [
      { op: "put", value: "", expected_version: "any", ttl_seconds },
      /steps\[0\]\.ttl_seconds is/,
    ]),
    [{ op: "add", delta: 1, ttl_seconds: 1 }, /ttl_seconds does not apply/],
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
  await assert.rejects(
    client.scan("p", { start: "b", end: "a", reverse: true }),
    /start is above end/,
  );
  await assert.rejects(client.scan("p", { end: "\ud800" }), /end is not valid Unicode/);
  await assert.rejects(client.scan("p", { waitMillis: 1 }), /wait_millis needs changed_since/);
  await assert.rejects(
    client.read([key], { after: "start", waitMillis: 30_001 }),
    /wait_millis is 30001/,
  );
  await assert.rejects(client.read([key, key], { after: "start" }), /after needs exactly one key/);
  await assert.rejects(
    client.read([key], { after: "start", allow_stale: true }),
    /after cannot be combined/,
  );
});

for (const [item, conflicts] of [
  ["b", false],
  ["cc", true],
  ["z", true],
] as const) {
  test(`a scan with a limit ${conflicts ? "conflicts with" : "ignores"} a write of ${item}`, async () => {
    const { partition } = createKey();
    await commit(
      ...["a", "c", "d", "e"].map((stored) => ({ op: "add", partition, item: stored, delta: 1 })),
    );
    const transaction = client.begin();
    transaction.delete({ partition, item: "e" }, "any");

    const records = await transaction.scan(partition, { reverse: true, limit: 2, keysOnly: true });
    assert.deepEqual(
      records.map((record) => record.item),
      ["d", "c"],
    );
    await commit({ op: "add", partition, item, delta: 1 });

    const result = transaction.commit();
    await (conflicts
      ? assert.rejects(result, new RegExp(`item=${item} expected_version`))
      : result);
  });
}

test("keys_only omits the content, over HTTP and in the command", async () => {
  const { partition } = createKey();
  const version = (
    await commit(...["a", "b", "c"].map((item) => ({ op: "add", partition, item, delta: 1 })))
  ).commit_timestamp;

  const { records } = await client.scan(partition, { start: "b", end: "c", keysOnly: true });
  assert.deepEqual(records, [{ partition, item: "b", kind: "counter", version }]);
  assert.match(
    await runDataCommand("scan", partition, "--end=c", "--reverse", "--keys-only"),
    /^.* item="b" kind=counter version=\d+\n.* item="a" .*\nsnapshot=\d+\n$/,
  );
});

test("run returns the new version, and gives up on a version that fails twice", async () => {
  const key = createKey();
  let attemptCount = 0;
  const save = (version: string) =>
    client.runWithTimestamp((transaction) => {
      attemptCount++;
      transaction.put(key, "", version);
    });
  const { commitTimestamp } = await save("absent");
  await save(commitTimestamp);

  attemptCount = 0;
  await assert.rejects(save(commitTimestamp), { name: "ConflictError" });
  assert.equal(attemptCount, 2);
});

test("an option has the same names in a transaction as outside, and no other", async () => {
  const log = createKey();
  await commit(...["a", "b"].map((value) => ({ op: "append", ...log, value })));

  for (const options of [{ entryLimit: 1 }, { entry_limit: 1 }]) {
    for (const record of [
      await client.begin().read(log, options),
      ...(await client.read([log], options)).records,
    ])
      assert.equal(record.kind === "log" && record.entries.length, 1);
  }
  await assert.rejects(
    client.begin().read(log, { limit: 1 } as object),
    /limit is an unknown option/,
  );
  assert.throws(() => {
    client.begin().deleteRange(log.partition, 5 as unknown as object);
  }, /options is a number/);
});

test("deleteRange reads a Proxy, and refuses a misspelled getter", async () => {
  const { partition } = createKey();
  await commit(...["draft", "final"].map((item) => ({ op: "add", partition, item, delta: 1 })));
  const proxy = new Proxy({}, { get: (_, name) => (name === "prefix" ? "draft" : undefined) });
  class MisspelledRange {
    readonly #prefix = "draft";
    get prefx() {
      return this.#prefix;
    }
  }

  await client.run((transaction) => {
    transaction.deleteRange(partition, proxy);
  });

  const { records } = await client.scan(partition);
  assert.deepEqual(
    records.map((record) => record.item),
    ["final"],
  );
  assert.throws(() => {
    client.begin().deleteRange(partition, new MisspelledRange() as object);
  }, /prefx is an unknown option/);
});

test("a scan in a transaction reads options that are getters", async () => {
  const { partition } = createKey();
  await commit(...["draft", "final"].map((item) => ({ op: "add", partition, item, delta: 1 })));
  class DraftRange {
    readonly #prefix = "draft";
    get prefix() {
      return this.#prefix;
    }
  }

  const records = await client.begin().scan(partition, new DraftRange());

  assert.deepEqual(
    records.map((record) => record.item),
    ["draft"],
  );
});

test("deleteRange takes no getter, Promise, RegExp or Map for the empty range", async () => {
  const { partition } = createKey();
  await commit(...["draft", "final"].map((item) => ({ op: "add", partition, item, delta: 1 })));
  class DraftRange {
    readonly #prefix = "draft";
    get prefix() {
      return this.#prefix;
    }
  }

  await client.run((transaction) => {
    transaction.deleteRange(partition, new DraftRange());
  });

  const { records } = await client.scan(partition);
  assert.deepEqual(
    records.map((record) => record.item),
    ["final"],
  );
  for (const range of [Promise.resolve({}), /^draft/, new Map([["prefix", "draft"]])]) {
    assert.throws(() => {
      client.begin().deleteRange(partition, range as object);
    }, /options is a (Promise|RegExp|Map)/);
  }
});

test("a watch is sent once, and waits beyond the timeout", async () => {
  const { partition } = createKey();
  const { snapshot } = await client.scan(partition);
  let sendCount = 0;
  const watcher = createClient({
    timeoutMillis: 4000,
    fetch: (url, request) => {
      if (typeof request?.body === "string" && request.body.includes(partition)) sendCount++;
      return fetch(url, request);
    },
  });

  const [page, output] = await Promise.all([
    watcher.scan(partition, { changedSince: snapshot, waitMillis: 4500 }),
    runDataCommand("scan", partition, `--changed-since=${snapshot}`, "--wait=1s"),
    client.scan(partition, { changedSince: "1", waitMillis: 1 }),
  ]);

  assert.deepEqual([page.records, sendCount], [[], 1]);
  assert.match(output, /^snapshot=\d+\n$/);
});
