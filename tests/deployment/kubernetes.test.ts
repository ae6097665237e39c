// The tests share one cluster, and run in this order.
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { resolve } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { gzipSync } from "node:zlib";
import { runCedartx, waitUntil } from "../commands.js";
import { assertClientsCommit } from "./clients.js";
import {
  directory,
  DOMAIN,
  DROPPING_ADDRESS,
  HOST_ADDRESS,
  REFUSING_ADDRESS,
  runScript,
  setAddresses,
} from "./network.js";
import { installCluster, NODE_SECRETS, Pod, waitForStatus } from "./pods.js";

const SERVICE_HOST = `nodes.${DOMAIN}`;
const { image, pods } = await installCluster();

test("a pod returns with a new address and a secret of the default mode", async () => {
  await assertClientsCommit(pods[1].hostName);

  assert.equal(await pods[1].stop(), 0);
  pods[1].secretMode = 0o644;
  await pods[1].start();

  await pods[1].waitForProbe("readinessProbe");
  await assertClientsCommit(pods[1].hostName);
  await waitForStatus(pods[0].hostName, "No problems found.");
  assert.match(await runScript(`ls ${directory}/${pods[1].name}/counter`), /\.counter/);
});

test("nodes, clients and commands pass over the faulty addresses of a name", async (context) => {
  for (const port of [7400, 7401]) {
    const silentServer = createServer((socket) => socket.on("error", () => undefined));
    await once(silentServer.listen(port, HOST_ADDRESS), "listening");
    context.after(() => silentServer.close());
  }
  const addresses = [HOST_ADDRESS, REFUSING_ADDRESS, DROPPING_ADDRESS, pods[2].address];
  await setAddresses("nodes", addresses);
  await assertClientsCommit(SERVICE_HOST);

  const newPod = new Pod(image, 3);
  await newPod.start();
  // A headless service also lists the pod that is joining.
  await setAddresses("nodes", [newPod.address, ...addresses]);

  await waitForStatus(SERVICE_HOST, newPod.hostName);
  await newPod.waitForProbe("readinessProbe");
});

test("nginx resets no call with the documented limits, and the client names a missing one", async (context) => {
  const createServerBlock = (port: number, limits: string) => `server {
    listen ${HOST_ADDRESS}:${port} ssl http2;
    error_log ${directory}/nginx-${port}.log;
    ${limits}
    location / { grpc_pass grpcs://${pods[0].address}:7400; }
  }`;
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path ${directory}/${name};`,
  );
  writeFileSync(
    `${directory}/nginx.conf`,
    `daemon off; master_process off; pid ${directory}/nginx.pid; events {}
    http {
      access_log off; ${temporaryPaths.join(" ")}
      ssl_certificate ${NODE_SECRETS}/node.pem; ssl_certificate_key ${NODE_SECRETS}/node.pem;
      grpc_ssl_protocols TLSv1.3;
      grpc_ssl_trusted_certificate ${NODE_SECRETS}/ca.crt; grpc_ssl_verify on; grpc_ssl_name localhost;
      ${createServerBlock(8400, `include ${resolve("deploy/nginx/cedartx-limits.conf")};`)}
      ${createServerBlock(8401, "")}
    }`,
  );
  const nginx = spawn("nginx", ["-e", "stderr", "-c", `${directory}/nginx.conf`], {
    stdio: "inherit",
  });
  context.after(() => nginx.kill());
  await waitUntil("nginx listens", async () => (await runScript("ss -ltn")).includes(":8401"));
  // The command resolves only the proxy, and so cannot go to the nodes directly.
  writeFileSync(`${directory}/client-hosts`, `${HOST_ADDRESS} cedartx.${DOMAIN}\n`);
  const importNotes = async (port: number) => {
    const lines = Array.from({ length: 1500 }, (_, index) =>
      JSON.stringify({
        partition: `note/${port}/${index}`,
        value: randomBytes(1500).toString("base64"),
      }),
    );
    const file = `${directory}/notes-${port}.jsonl.gz`;
    writeFileSync(file, gzipSync(lines.join("\n")));
    const { stdout, stderr } = await promisify(execFile)(
      "bin/cedartx",
      ["import", file, `--endpoints=cedartx.${DOMAIN}:${port}`],
      {
        env: {
          ...process.env,
          CEDARTX_JAVA_OPTIONS: `-Djdk.net.hosts.file=${directory}/client-hosts`,
        },
      },
    );
    assert.match(stdout, /Imported 1,500 records/);
    return stderr;
  };

  const [, defaultErrors] = await Promise.all([importNotes(8400), importNotes(8401)]);

  assert.doesNotMatch(readFileSync(`${directory}/nginx-8400.log`, "utf8"), /too large/);
  assert.match(defaultErrors, /client_max_body_size 0/);
});

test("a backup takes the root of a new volume", async () => {
  await runScript(`mkdir -p ${directory}/volume/lost+found`);

  await runCedartx("backup", `${directory}/volume`, `--endpoints=${pods[0].hostName}:7400`);

  await runCedartx("backup", "--verify", `${directory}/volume`);
});
