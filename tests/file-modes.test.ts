import assert from "node:assert/strict";
import { mkdtemp, readdir, rm } from "node:fs/promises";
import { statSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { createKey, directory, endpoints } from "./cluster.js";
import { runCedartx } from "./commands.js";

async function assertOwnerOnly(root: string, expectedName: string): Promise<void> {
  const names = await readdir(root, { recursive: true });
  assert.ok(names.includes(expectedName));
  // A running node may delete a file after it was listed.
  const getMode = (name: string) =>
    statSync(join(root, name), { throwIfNoEntry: false })?.mode ?? 0;
  assert.deepEqual(
    names.filter((name) => (getMode(name) & 0o077) !== 0),
    [],
  );
}

test("only the owner can read the data directories, logs and secrets of a cluster", async () => {
  await assertOwnerOnly(directory, "node-0.log");
});

test("only the owner can read a backup, an export and a saved value", async (context) => {
  const outputDirectory = await mkdtemp(join(tmpdir(), "cedartx-test-"));
  context.after(() => rm(outputDirectory, { recursive: true }));
  const { partition } = createKey();
  const endpointsOption = `--endpoints=${endpoints.join()}`;
  await runCedartx("put", partition, "--value=text", "--expected-version=absent", endpointsOption);
  await Promise.all([
    runCedartx("backup", `${outputDirectory}/backup`, endpointsOption),
    runCedartx("export", `${outputDirectory}/notes.jsonl`, endpointsOption),
    runCedartx("get", partition, `--output-file=${outputDirectory}/note`, endpointsOption),
  ]);
  await assertOwnerOnly(outputDirectory, "backup/manifest.json");
});
