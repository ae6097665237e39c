import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { CedartxClient, generateId } from "../../clients/typescript/src/index.js";
import { runCedartx } from "../commands.js";
import { directory } from "./network.js";

export const token = readFileSync(`${directory}/secrets/clients/admin/token`, "utf8").trim();
let expectedTotal = 0;

/** Adds to one counter with a new client of each kind. The command uses the Java client. */
export async function assertClientsCommit(host: string): Promise<void> {
  const endpoint = `${host}:7400`;
  await runCedartx("add", "citation/1", "--delta=1", "--timeout=60s", `--endpoints=${endpoint}`);
  const client = new CedartxClient({ endpoints: [endpoint], token, timeoutMillis: 60_000 });
  await client.commit(generateId(), [{ op: "add", partition: "citation/1", delta: 1 }]);
  expectedTotal += 2;

  const { records } = await client.read([{ partition: "citation/1" }]);
  assert.equal((records[0] as { value: string }).value, String(expectedTotal));
}
