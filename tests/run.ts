// Starts one cluster with TLS and tokens, and runs the test files against it, one at a time.
// Arguments select files, such as "client".
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import type { IncomingMessage } from "node:http";
import { get } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { runCedartx } from "./commands.js";
import { findBasePort } from "./ports.js";

const TOKEN_TIMEOUT_MILLIS = 60_000;
const testDirectory = fileURLToPath(new URL(".", import.meta.url));
const selection = process.argv.slice(2);
const files = (await readdir(testDirectory))
  .filter((name) => name.endsWith(".test.js"))
  .filter((name) => selection.length === 0 || selection.includes(name.replace(".test.js", "")));
if (files.length === 0) throw new Error(`no test file matches ${selection.join(", ")}`);
const directory = await mkdtemp(join(tmpdir(), "cedartx-test-"));
const basePort = await findBasePort();

/** A node rereads its tokens once a second, and refuses a new one until then. */
async function waitForReaderToken(port: number): Promise<void> {
  const token = (await readFile(`${directory}/security/clients/reader/token`, "utf8")).trim();
  const options = {
    ca: await readFile(`${directory}/security/ca.crt`),
    headers: { authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(TOKEN_TIMEOUT_MILLIS),
  };
  for (;;) {
    const request = get(`https://127.0.0.1:${port}/metrics`, options);
    const [response] = (await once(request, "response")) as [IncomingMessage];
    response.resume();
    if (response.statusCode !== 401) return;
    await sleep(100);
  }
}

// The usual default, so that file-modes.test.ts cannot pass by inheriting a stricter mask.
process.umask(0o022);
// Ctrl-C ends the child processes; this one continues, to stop the cluster.
process.on("SIGINT", () => undefined);
try {
  await runCedartx(
    "cluster",
    "start",
    `--data-directory=${directory}`,
    `--base-port=${basePort}`,
    "--shards=12",
    "--secure",
    "--jvm-option=-Xmx512m",
    "--jvm-option=-XX:TieredStopAtLevel=1",
    "--node-option=--loops=1",
  );
  await runCedartx(
    "security",
    "add-token",
    "reader",
    "--right=read",
    `--directory=${directory}/security`,
  );
  await Promise.all([0, 1, 2].map((nodeId) => waitForReaderToken(basePort + nodeId)));
  const tests = spawn(
    process.execPath,
    [
      "--test",
      "--test-concurrency=1",
      "--test-timeout=180000",
      "--test-reporter=spec",
      ...files.map((name) => join(testDirectory, name)),
    ],
    {
      stdio: "inherit",
      env: {
        ...process.env,
        CLUSTER_DIRECTORY: directory,
        CLUSTER_BASE_PORT: String(basePort),
        CEDARTX_CREDENTIALS: `${directory}/security/clients/admin`,
        NODE_EXTRA_CA_CERTS: `${directory}/security/ca.crt`,
      },
    },
  );
  await once(tests, "exit");
  process.exitCode = tests.exitCode ?? 1;
} finally {
  await runCedartx("cluster", "stop", `--data-directory=${directory}`);
  await rm(directory, { recursive: true });
}
