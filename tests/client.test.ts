import assert from "node:assert/strict";
import { test } from "node:test";
import { Validator } from "@seriousme/openapi-schema-validator";
import {
  AlreadyCommittedError,
  CedartxClient,
  ConflictError,
  generateId,
  type Key,
  type KeyRecord,
  type Step,
} from "../clients/typescript/src/index.js";
import { createClient, createKey, fetchText, getAddress, readToken, waitUntil } from "./cluster.js";
import { checkExchange } from "./openapi.js";

const exchanges: Parameters<typeof checkExchange>[] = [];
const client = createClient({
  fetch: async (url, request) => {
    const response = await fetch(url, request);
    if (response.url.includes("/v1/")) {
      exchanges.push([response.url, request ?? {}, response.status, await response.clone().text()]);
    }
    return response;
  },
});

const getValue = (record?: KeyRecord) => (record && "value" in record ? record.value : undefined);
const readValue = async (key: Key) => getValue((await client.read([key])).records[0]);

test("a save applies once under its ID, and other steps under that ID are refused", async () => {
  const [note, counter, log] = [createKey(), createKey(), createKey()];
  const steps: Step[] = [
    { op: "put", ...note, value: "täxt", expected_version: "absent" },
    { op: "add", ...counter, delta: 2n ** 60n + 1n },
    { op: "append", ...log, value_base64: "/w==" },
  ];
  const id = `save/${generateId()} ?#%`;
  const outcome = await client.commit(id, steps);
  assert.deepEqual(await client.commit(id, steps), outcome);
  assert.deepEqual(await client.getStatus(id), outcome);
  assert.deepEqual(await client.abort(id), outcome);
  await assert.rejects(client.commit(id, steps.slice(1)), { code: "ID_REUSED" });
  await assert.rejects(client.resume(id), AlreadyCommittedError);

  const { records } = await client.read([note, counter, log]);
  assert.deepEqual(records.map(getValue), ["täxt", "1152921504606846977", undefined]);
  assert.ok(records[2]?.kind === "log");
  assert.deepEqual(
    records[2].entries.map((entry) => entry.value_base64),
    ["/w=="],
  );
});

test("a generated ID has its home on the shard of the first write", async () => {
  const key = { partition: `nöte/${generateId()}` };
  const step: Step = { op: "add", ...key, delta: 1 };
  const ids = Array.from({ length: 10 }, () =>
    generateId([{ op: "check", ...createKey(), expected_version: "absent" }, step]),
  );
  await Promise.all(ids.map((id) => client.stage(id, 0, step)));

  // A home shard holds the open record, and a key's shard holds the staged intent.
  await waitUntil("one shard has all open records", async () =>
    /^cedartx_replica_open_transactions\S+ 10\.0$/m.test(await fetchText(0, "/metrics")),
  );
  const metrics = await fetchText(0, "/metrics");
  const findGroups = (name: string) =>
    [...metrics.matchAll(new RegExp(`^cedartx_replica_${name}(\\S+) [1-9]`, "gm"))].map(
      (match) => match[1],
    );
  assert.deepEqual(
    findGroups("staged_intents").filter(
      (group) => !findGroups("open_transactions").includes(group),
    ),
    [],
  );
  ids.forEach((id) => {
    assert.match(id, /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
  });
  await Promise.all(ids.map((id) => client.abort(id)));
});

test("run reruns after conflicts and loses no update", async () => {
  const key = createKey();
  let runCount = 0;
  await Promise.all(
    Array.from({ length: 20 }, () =>
      client.run(async (transaction) => {
        runCount++;
        transaction.put(key, String(Number(getValue(await transaction.read(key)) ?? 0) + 1));
      }),
    ),
  );
  assert.equal(await readValue(key), "20");
  assert.ok(runCount > 20);
});

test("reads share a snapshot, and reads and scans become conditions", async () => {
  const [first, second] = [createKey(), createKey()];
  const [reader, scanner, unvalidated] = [client.begin(), client.begin(), client.begin()];
  await reader.read(first);
  await scanner.scan(second.partition);
  await unvalidated.read(first, { validated: false });
  await client.run((transaction) => {
    transaction.put(first, "new", "absent");
    transaction.put({ ...second, item: "phantom" }, "new", "absent");
  });
  assert.deepEqual(await reader.scan(second.partition, "", { validated: false }), []);

  for (const transaction of [reader, scanner, unvalidated]) transaction.add(createKey(), 1);
  await assert.rejects(reader.commit(), ConflictError);
  await assert.rejects(scanner.commit(), ConflictError);
  assert.equal((await unvalidated.commit()).status, "COMMITTED");
});

test("a scan spans pages and shows the transaction's own writes", async () => {
  const { partition } = createKey();
  await client.run((transaction) => {
    for (let index = 1000; index < 2100; index++)
      transaction.put({ partition, item: `n${index}` }, "old", "absent");
  });
  const ownView = await client.run(async (transaction) => {
    assert.equal((await transaction.scan(partition)).length, 1100);
    transaction.delete({ partition, item: "n1000" });
    transaction.put({ partition, item: "b" }, new TextEncoder().encode("new"));
    transaction.add({ partition, item: "a" }, 5);
    return transaction.scan(partition);
  });
  const stored = await client.scan(partition, { limit: 3 });
  assert.deepEqual(stored.records.map(getValue), ["5", "new", "old"]);
  assert.deepEqual(
    ownView.slice(0, 3).map((record) => [record.item, getValue(record)]),
    stored.records.map((record) => [record.item, getValue(record)]),
  );
});

test("a scan continues past a page of deleted items", async () => {
  const { partition } = createKey();
  await client.run((transaction) => {
    transaction.put({ partition, item: "z" }, "last", "absent");
    for (let index = 0; index < 2500; index++)
      transaction.put({ partition, item: `n${index}` }, "old", "absent");
  });
  await client.run((transaction) => {
    for (let index = 0; index < 2500; index++)
      transaction.delete({ partition, item: `n${index}` }, "any");
  });
  assert.deepEqual((await client.scan(partition, { limit: 1 })).records.map(getValue), ["last"]);
});

test("another client resumes a staged transaction, unless a step is missing", async () => {
  const [note, counter] = [createKey(), createKey()];
  const transaction = client.begin();
  await Promise.all([transaction.read(note), transaction.scan(counter.partition)]);
  transaction.put(note, "staged");
  const id = await transaction.stage();
  assert.equal((await client.inspect(id, { includeSteps: true })).status, "OPEN");
  assert.equal(await readValue(note), undefined);

  const resumed = await createClient().resume(id);
  resumed.add(counter, 1);
  await resumed.commit();
  assert.deepEqual([await readValue(note), await readValue(counter)], ["staged", "1"]);

  const incompleteId = generateId();
  await client.stage(incompleteId, 1, { op: "add", ...counter, delta: 1 });
  await assert.rejects(client.resume(incompleteId), { code: "STEP_MISSING" });
  assert.equal((await client.abort(incompleteId)).status, "ABORTED");
});

async function stageNote(): Promise<[string, number]> {
  const transaction = client.begin();
  transaction.put(createKey(), "text", "absent");
  return [await transaction.stage(), 1];
}

test("a repeated resume without a step count fails, and its add applies once", async () => {
  const [[id], counter] = [await stageNote(), createKey()];
  const resumeAndAdd = async (key: Key) => {
    const transaction = await client.resume(id);
    transaction.add(key, 1);
    return transaction;
  };
  const expectedError = { name: "AmbiguousResumeError", message: /index 1.*stepCount/ };
  await (await resumeAndAdd(counter)).stage();
  await assert.rejects((await resumeAndAdd(counter)).stage(), expectedError);
  await assert.rejects((await resumeAndAdd(createKey())).stage(), expectedError);
  await assert.rejects((await resumeAndAdd(counter)).commit(), expectedError);
  await assert.rejects((await resumeAndAdd(createKey())).commit(), expectedError);
  await (await client.resume(id)).commit();
  assert.equal(await readValue(counter), "1");
});

test("a read fails if its snapshot includes the transaction's own commit", async () => {
  const [counter, staged] = [createKey(), client.begin()];
  staged.add(counter, 1);
  const id = await staged.stage();
  const [early, late] = [await client.resume(id, 1), await client.resume(id, 1)];
  await early.read(createKey(), { validated: false });
  await (await client.resume(id, 1)).commit();
  assert.equal(getValue(await early.read(counter, { validated: false })), "1");
  await assert.rejects(late.read(counter, { validated: false }), AlreadyCommittedError);
  await assert.rejects(staged.scan(counter.partition), AlreadyCommittedError);
});

test("a repeated handler makes the same checks, in whatever order its reads complete", async () => {
  const [[id, stepCount], keys] = [await stageNote(), [createKey(), createKey()]];
  await client.commit(
    generateId(),
    keys.map((key) => ({ op: "add", ...key, delta: 1 })),
  );
  for (const orderedKeys of [keys, keys.toReversed()]) {
    const transaction = await client.resume(id, stepCount);
    for (const key of orderedKeys) await transaction.read(key);
    await transaction.stage();
    assert.equal(transaction.getStagedStepCount(), 3);
  }
  await client.abort(id);
});

test("a repeated handler with a further step stages nothing", async () => {
  const [[id, stepCount], counter] = [await stageNote(), createKey()];
  const first = await client.resume(id, stepCount);
  first.add(counter, 1);
  await first.stage();
  const longer = await client.resume(id, stepCount);
  longer.add(counter, 1);
  longer.add(counter, 10);
  await assert.rejects(longer.stage(), { code: "ID_REUSED" });
  await assert.rejects(longer.commit(), { code: "STEP_MISSING" });
  await first.commit();
  assert.equal(await readValue(counter), "1");
});

test("a longer handler that resumed before the first one staged applies nothing", async () => {
  const [[id, stepCount], counter] = [await stageNote(), createKey()];
  const [first, longer] = [await client.resume(id, stepCount), await client.resume(id, stepCount)];
  // These calls overlap, so each request repeats the steps of the previous ones.
  await Promise.all(
    [1, 2, 3].map((delta) => {
      first.add(counter, delta);
      return first.stage();
    }),
  );
  for (const delta of [1, 2, 3, 10]) longer.add(counter, delta);
  await assert.rejects(longer.stage(), { code: "ID_REUSED" });
  await assert.rejects(longer.stage(), { code: "ID_REUSED" });
  await assert.rejects(longer.commit(), { code: "STEP_MISSING" });
  await first.commit();
  assert.equal(await readValue(counter), "6");
});

test("a resumed handler commits while its own staging requests are unanswered", async () => {
  const [[id, stepCount], counter] = [await stageNote(), createKey()];
  const handler = await client.resume(id, stepCount);
  await client.stage(id, stepCount, { op: "add", ...counter, delta: 1 });
  handler.add(counter, 1);
  const staging = Promise.allSettled([handler.stage()]);
  handler.add(counter, 10);
  await handler.commit();
  await staging;
  assert.equal(await readValue(counter), "11");
});

test("null selects the default item, and a validated read", async () => {
  const key = createKey();
  await client.commit(generateId(), [{ op: "add", ...key, delta: 1 }]);
  // The exchanges of client must match the schema, which has no null.
  const transaction = createClient().begin();
  const nullKey = { ...key, item: null as never };
  transaction.add(nullKey, 5);
  const record = await transaction.read(nullKey, { validated: null as never });
  assert.equal(record.kind === "counter" && record.value, "6");
  await client.commit(generateId(), [{ op: "add", ...key, delta: 1 }]);
  await assert.rejects(transaction.commit(), ConflictError);
});

for (const hasRival of [false, true]) {
  test(`a resumed transaction writes in a range that it scanned, with hasRival=${hasRival}`, async () => {
    const { partition } = createKey();
    const [stored, added] = [
      { partition, item: "row/1" },
      { partition, item: "row/2" },
    ];
    const putStored = (value: string) =>
      client.commit(generateId(), [{ op: "put", ...stored, value, expected_version: "any" }]);
    await putStored("old");
    const first = client.begin();
    await first.scan(partition, "row/");
    const resumed = await client.resume(await first.stage(), first.getStagedStepCount());
    resumed.put(stored, "new");
    resumed.put(added, "new");
    assert.throws(() => {
      resumed.put({ partition, item: "other" }, "new");
    }, /no validated read/);
    if (hasRival) {
      await putStored("rival");
      await assert.rejects(resumed.commit(), ConflictError);
    } else {
      await resumed.commit();
    }
    assert.equal(await readValue(stored), hasRival ? "rival" : "new");
  });
}

test("readMany reads the keys that it was called with", async () => {
  const key = { ...createKey(), item: "a" };
  const keys = [key];
  const read = client.begin().readMany(keys);
  key.item = "b";
  keys.push(key);
  assert.deepEqual(
    (await read).map(({ item }) => item),
    ["a"],
  );
});

test("own appends count toward entryLimit, and the cursor skips no stored entry", async () => {
  const [log, otherLog] = [createKey(), createKey()];
  const getValues = (record?: KeyRecord) =>
    record?.kind === "log" ? record.entries.map((entry) => entry.value).join("") : "";
  await client.run((transaction) => {
    for (const value of "abc") for (const key of [log, otherLog]) transaction.append(key, value);
  });
  const transaction = client.begin();
  transaction.append(log, "d");
  for (const [entryLimit, ...expected] of [
    [1, "abc", "d", "c"],
    [2, "ab", "cd", "bc"],
  ] as const) {
    const [record, other] = await transaction.readMany([log, otherLog], { entryLimit });
    assert.ok(record?.kind === "log" && record.cursor !== undefined);
    const [older] = (await client.read([log], { cursor: record.cursor })).records;
    assert.deepEqual([older, record, other].map(getValues), expected);
  }
});

test("a read returns no cursor to entries that the transaction deleted", async () => {
  const log = createKey();
  await client.commit(generateId(), [{ op: "append", ...log, value: "deleted" }]);
  const transaction = client.begin();
  transaction.delete(log, "any");
  for (const value of "abc") transaction.append(log, value);
  const record = await transaction.read(log, { entryLimit: 2 });
  assert.ok(record.kind === "log");
  assert.deepEqual(record.entries, [{ value: "b" }, { value: "c" }]);
  assert.equal(record.cursor, undefined);
});

test("a cursor below own appends is refused for other keys or another snapshot", async () => {
  const log = createKey();
  await client.commit(generateId(), [{ op: "append", ...log, value: "stored" }]);
  const transaction = client.begin();
  transaction.append(log, "own");
  const record = await transaction.read(log, { entryLimit: 1 });
  assert.ok(record.kind === "log");
  const { cursor } = record;
  const expectedError = { code: "INVALID_ARGUMENT", message: /cursor/ };
  for (const keys of [[createKey()], [{ ...log, item: "other" }], [log, createKey()]]) {
    await assert.rejects(client.read(keys, { cursor }), expectedError);
  }
  await assert.rejects(client.read([log], { cursor, snapshot: "1" }), expectedError);
  const page = await client.read([log], { cursor });
  assert.deepEqual(await client.read([log], { cursor, snapshot: page.snapshot }), page);
});

test("a cursor below own appends takes a new snapshot, and returns only the earlier entries", async () => {
  const log = createKey();
  const appendValues = (...values: string[]) =>
    client.commit(
      generateId(),
      values.map((value) => ({ op: "append", ...log, value })),
    );
  await appendValues("a", "b");
  const transaction = client.begin();
  transaction.append(log, "own");
  const record = await transaction.read(log, { entryLimit: 1 });
  assert.ok(record.kind === "log");
  const { commit_timestamp: commitTimestamp } = await appendValues("later");
  const readOlderValues = async () => {
    const { snapshot, records } = await client.read([log], { cursor: record.cursor });
    assert.ok(BigInt(snapshot) >= BigInt(commitTimestamp) && records[0]?.kind === "log");
    return records[0].entries.map((entry) => entry.value);
  };
  assert.deepEqual(await readOlderValues(), ["a", "b"]);
  await client.commit(generateId(), [{ op: "delete", ...log, expected_version: "any" }]);
  await appendValues("recreated");
  assert.deepEqual(await readOlderValues(), []);
});

test("a repeated resume at a step count applies once, whether it stages or commits", async () => {
  const [[id, stepCount], counter] = [await stageNote(), createKey()];
  const resumeAndAdd = async (count: number, delta: number) => {
    const transaction = await client.resume(id, count);
    transaction.add(counter, delta);
    return transaction;
  };
  await (await resumeAndAdd(stepCount, 1)).stage();
  const retry = await resumeAndAdd(stepCount, 1);
  await retry.stage();
  await assert.rejects((await resumeAndAdd(stepCount, 5)).stage(), { code: "ID_REUSED" });
  await assert.rejects((await client.resume(id, stepCount)).commit(), { code: "STEP_MISSING" });
  const attempts = await Promise.all(
    [0, 1].map(() => resumeAndAdd(retry.getStagedStepCount(), 10)),
  );
  for (const attempt of attempts) await attempt.commit();
  assert.equal(await readValue(counter), "11");
});

test("of concurrent handlers with different steps, one stages all and the others none", async () => {
  const [[id, stepCount], counter] = [await stageNote(), createKey()];
  const stageAdds = async (deltas: number[]) => {
    const transaction = await client.resume(id, stepCount);
    for (const delta of deltas) transaction.add(counter, delta);
    await transaction.stage();
    return deltas.reduce((sum, delta) => sum + delta);
  };
  const results = await Promise.allSettled([[1], [10, 20], [100, 200, 400]].map(stageAdds));
  const sums = results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
  await assert.rejects(stageAdds([2, 4, 8, 16]), { code: "ID_REUSED" });
  await (await client.resume(id)).commit();
  assert.deepEqual([await readValue(counter)], sums.map(String));
});

test("staged steps with a gap are not resumed", async () => {
  const [id, stepCount] = await stageNote();
  await client.stage(id, 2, { op: "add", ...createKey(), delta: 10 });
  await assert.rejects(client.resume(id, stepCount), { code: "STEP_MISSING", message: /index 1/ });
  await client.abort(id);
});

test("a transaction reads and scans a whole log, unless it passes entryLimit", async () => {
  const log = createKey();
  const values = Array.from({ length: 1202 }, (_, index) => String(index));
  const getValues = (record?: KeyRecord) =>
    record?.kind === "log" ? record.entries.map((entry) => entry.value) : [];
  await client.commit(
    generateId(),
    values.map((value) => ({ op: "append", ...log, value })),
  );
  const transaction = client.begin();
  assert.equal(getValues(await transaction.read(log)).length, values.length);
  assert.deepEqual(getValues((await transaction.scan(log.partition))[0]), values);
  assert.deepEqual(
    getValues(await transaction.read(log, { entryLimit: 1100 })),
    values.slice(-1100),
  );
});

test("invalid input and credentials are refused with their cause", async () => {
  const key = createKey();
  const steps: Step[] = [{ op: "add", ...key, delta: 1 }];
  const commitAs = (token: string) => createClient({ token }).commit(generateId(), steps);
  await assert.rejects(commitAs("wrong"), { code: "UNAUTHENTICATED" });
  await assert.rejects(commitAs(readToken("reader")), { code: "PERMISSION_DENIED" });
  await assert.rejects(client.read([{ partition: "" }]), { code: "INVALID_ARGUMENT" });
  await assert.rejects(client.inspect(".."), { code: "INVALID_ARGUMENT" });
  await assert.rejects(
    client.commit(generateId(), [{ op: "add", ...key, delta: 2 ** 60 }]),
    /delta=.* safe integer/,
  );
  assert.throws(() => {
    client.begin().put(key, "blind");
  }, /no validated read/);
  assert.throws(
    () => new CedartxClient({ endpoints: [`http://${getAddress(0)}`], token: "secret" }),
    /https/,
  );
  assert.equal(await readValue(key), undefined);
});

test("text with an unpaired surrogate is refused, and so is an ID that a path cannot hold", async () => {
  const { partition } = createKey();
  const expectedError = { code: "INVALID_ARGUMENT", message: /not valid Unicode/ };
  await assert.rejects(client.scan(partition, { prefix: "\ud83d" }), expectedError);
  await assert.rejects(client.scan(`${partition}\ud83d`), expectedError);
  await assert.rejects(client.getStatus("save-\ud83d"), expectedError);
  const value = `${"\0".repeat(1 << 20)}\ud83d`;
  await assert.rejects(
    createClient().commit(generateId(), [{ op: "append", partition, value }]),
    expectedError,
  );
  for (const id of ["a\0b", "a\x7f", "a/../b", "a\\..\\b", "..;7"])
    await assert.rejects(client.getStatus(id), { code: "INVALID_ARGUMENT" });
  await assert.rejects(client.getStatus("x".repeat(10_000)), { code: "LIMIT_EXCEEDED" });
  for (const suffix of ["..b", "a/./b", "a//b", "\u0085", "\\"])
    assert.equal((await client.getStatus(partition + suffix)).status, "ABORTED");
});

test("the client refuses exactly the IDs whose path a node refuses without naming its cluster", async () => {
  const affixes = ["", "a", ".", "/", "\\", ";", "%"];
  const ids = [
    ...Array.from({ length: 0xa1 }, (_, code) => `a${String.fromCharCode(code)}b`),
    ...affixes.flatMap((prefix) =>
      affixes.flatMap((suffix) => [`${prefix}..${suffix}b`, `a${prefix}..${suffix}`]),
    ),
  ];
  const unrecordedClient = createClient();
  const mismatches: string[] = [];
  for (const id of ids) {
    const reply = await fetch(
      `https://${getAddress(0)}/v1/transactions/${encodeURIComponent(id)}/status`,
    );
    await reply.text();
    const isAccepted = reply.headers.has("cedartx-cluster-id");
    const result = await unrecordedClient.inspect(id).then(
      ({ status }) => status,
      (error: unknown) => String(error),
    );
    if (!result.includes(isAccepted ? "NOT_FOUND" : "not a valid path segment"))
      mismatches.push(`${JSON.stringify(id)}: ${result}`);
  }
  assert.deepEqual(mismatches, []);
});

test("a value of 8 MiB of zero bytes commits, and a body above the limit is refused", async () => {
  const [key, largeClient] = [createKey(), createClient({ timeoutMillis: 60_000 })];
  await largeClient.run((transaction) => {
    transaction.put(key, new Uint8Array(8 << 20), "absent");
  });
  const step: Step = { op: "append", ...key, value: "x".repeat(8 << 20) };
  await assert.rejects(largeClient.commit(generateId(), Array<Step>(7).fill(step)), {
    code: "LIMIT_EXCEEDED",
  });
  await largeClient.commit(generateId(), [{ op: "delete", ...key, expected_version: "any" }]);
});

test("docs/openapi.yaml is valid and describes the exchanges of the tests above", async () => {
  assert.deepEqual(await new Validator().validate("docs/openapi.yaml"), { valid: true });
  exchanges.push([
    `https://${getAddress(0)}/v1/cluster`,
    {},
    200,
    await fetchText(0, "/v1/cluster"),
  ]);
  assert.deepEqual(
    new Set(exchanges.map((exchange) => exchange[2])),
    new Set([200, 400, 409, 422]),
  );
  exchanges.forEach((exchange) => {
    checkExchange(...exchange);
  });
});

test("a new client with an unreachable member commits, or reports a wrong token", async () => {
  const fetchExceptNode0: typeof fetch = (url, request) =>
    (url as string).includes(getAddress(0))
      ? Promise.reject(new TypeError("connection refused"))
      : fetch(url, request);
  const steps = [{ op: "add", ...createKey(), delta: 1 } as const];
  await createClient({ fetch: fetchExceptNode0 }).commit(generateId(), steps);
  await assert.rejects(
    createClient({ fetch: fetchExceptNode0, token: "wrong" }).commit(generateId(), steps),
    {
      code: "UNAUTHENTICATED",
    },
  );
});
