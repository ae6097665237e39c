import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const WAIT_TIMEOUT_MILLIS = 60_000;

/** Returns the standard output, or throws if the exit code is not 0. Paths are from the root. */
export async function runCommand(command: string, ...commandArguments: string[]): Promise<string> {
  return (await promisify(execFile)(command, commandArguments)).stdout;
}

export function runCedartx(...commandArguments: string[]): Promise<string> {
  return runCommand("bin/cedartx", ...commandArguments);
}

export async function waitUntil(
  description: string,
  condition: () => boolean | Promise<boolean>,
): Promise<void> {
  const deadlineMillis = performance.now() + WAIT_TIMEOUT_MILLIS;
  while (!(await condition())) {
    assert.ok(performance.now() < deadlineMillis, `timed out waiting until ${description}`);
    await sleep(50);
  }
}
