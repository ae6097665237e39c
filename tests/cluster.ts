// The cluster that run.ts has started.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { CedartxClient, type ClientOptions, type Key } from "../clients/typescript/src/index.js";
import { runCedartx } from "./commands.js";

export { waitUntil } from "./commands.js";

export const directory =
  process.env.CLUSTER_DIRECTORY ?? assert.fail("run the tests with npm test");

export const getAddress = (nodeId: number) =>
  `127.0.0.1:${Number(process.env.CLUSTER_BASE_PORT) + nodeId}`;
export const endpoints = [0, 1, 2].map(getAddress);

export function readToken(name: "admin" | "reader"): string {
  return readFileSync(`${directory}/security/clients/${name}/token`, "utf8").trim();
}

export function createClient(options: Partial<ClientOptions> = {}): CedartxClient {
  return new CedartxClient({ endpoints, token: readToken("admin"), ...options });
}

export function createKey(): Key {
  return { partition: `test/${randomUUID()}` };
}

export async function fetchText(nodeId: number, path: string): Promise<string> {
  const headers = { authorization: `Bearer ${readToken("reader")}` };
  const response = await fetch(`https://${getAddress(nodeId)}${path}`, { headers });
  assert.equal(response.status, 200);
  return response.text();
}

export function signalNode(nodeId: number, signal: NodeJS.Signals): void {
  process.kill(Number.parseInt(readFileSync(`${directory}/node-${nodeId}.pid`, "utf8")), signal);
}

/** Returns the JSON of the status command, whose exit code is 1 in an outage. */
export async function getStatusText(): Promise<string> {
  return runCedartx("status", "--json", `--endpoints=${getAddress(1)}`).catch(
    (error: unknown) => (error as { stdout: string }).stdout,
  );
}

export async function restartNodes(): Promise<void> {
  await runCedartx("cluster", "start", `--data-directory=${directory}`);
}
