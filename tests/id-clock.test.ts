// The date of new IDs, against a model of fetch.
import assert from "node:assert/strict";
import { test } from "node:test";
import { CedartxClient, toDate } from "../clients/typescript/src/index.js";

const DAY_MILLIS = 86_400_000;
const UNITS_PER_MILLISECOND = 4_096_000n;

const getIdMillis = (id: string) => parseInt(id.replaceAll("-", "").slice(0, 12), 16);

for (const [leadDayCount, expectedDayCount] of [
  [30, 30],
  [-30, 0],
] as const)
  test(`IDs are dated ${expectedDayCount} days ahead if the cluster is ${leadDayCount}`, async () => {
    const clusterMillis = Date.now() + leadDayCount * DAY_MILLIS;
    const snapshot = String(BigInt(clusterMillis - toDate(0n).getTime()) * UNITS_PER_MILLISECOND);
    const headers = { "cedartx-cluster-id": "test" };
    const client = new CedartxClient({
      endpoints: ["http://127.0.0.1:1"],
      fetch: () => Promise.resolve(Response.json({ snapshot, records: [] }, { headers })),
    });

    await client.read([{ partition: "note" }]);

    const dayCount = (getIdMillis(client.generateId([])) - Date.now()) / DAY_MILLIS;
    assert.ok(Math.abs(dayCount - expectedDayCount) < 0.1, `dayCount=${dayCount}`);
  });
