// The tests share one cluster, and run in this order.
import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, submitToken, waitForSameProblems, waitForText } from "../browser.js";
import { runCedartx, waitUntil } from "../commands.js";
import { assertClientsCommit, token } from "./clients.js";
import { directory, DOMAIN, DROPPING_ADDRESS, runScript } from "./network.js";
import { installCluster, NODE_SECRETS, tryCedartx, waitForStatus } from "./pods.js";

const { pods } = await installCluster();
const host = pods[0].hostName;

test("a renewal by name keeps every client working", async () => {
  await runCedartx("security", "add-node", "pods", `--directory=${directory}/secrets`);

  for (const pod of pods) await pod.updateSecret(NODE_SECRETS);

  await waitUntil("all nodes have loaded it", () =>
    pods.every((pod) => pod.readLog().match(/Loaded the certificate/g)?.length === 2),
  );
  await assertClientsCommit(host);
});

test("the commands notice a node that would not return from a restart", async () => {
  const otherDirectory = `${directory}/other`;
  const otherSecrets = `${otherDirectory}/nodes/pods`;
  const checkStop = () => tryCedartx(host, "node", "safe-to-stop", "--node=2");
  await runCedartx("security", "init", `--directory=${otherDirectory}`, `pods=*.nodes.${DOMAIN}`);
  // Node 2 and the commands trust the new authority, but the other nodes do not.
  await runScript(`
    cp ${NODE_SECRETS}/tokens ${otherSecrets}
    cat ${NODE_SECRETS}/ca.crt >>${otherSecrets}/ca.crt
    cp ${otherSecrets}/ca.crt ${directory}/secrets/clients/admin
    cp -r ${otherSecrets} ${directory}/both-authorities
    cp ${NODE_SECRETS}/node.pem ${directory}/both-authorities`);
  await pods[2].updateSecret(`${directory}/both-authorities`);
  await waitUntil(
    "node 2 trusts both",
    () => pods[2].readLog().match(/Loaded the certificate/g)?.length === 3,
  );
  await assertClientsCommit(pods[2].hostName);

  await pods[2].updateSecret(otherSecrets);
  await waitForStatus(host, "cannot open a new TLS connection to node 2");
  await waitUntil("the stop is refused", async () =>
    (await checkStop()).includes("node 2 would not return"),
  );

  await pods[2].updateSecret(NODE_SECRETS);
  await runCedartx("security", "add-node", "pods=wrong.test", `--directory=${directory}/secrets`);
  await waitForStatus(host, "No problems found.");
  await pods[2].updateSecret(NODE_SECRETS);
  await waitForStatus(host, `a TLS handshake for the host ${pods[2].hostName} fails`);
  assert.match(await checkStop(), /node 2 would not return/);
  await assertClientsCommit(pods[2].hostName);
  await pods[2].updateSecret(`${directory}/both-authorities`);
});

test("the status page describes a partition from both sides", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const [majorityPage, minorityPage] = [
    await browser.newPage({ ignoreHTTPSErrors: true }),
    await browser.newPage({ ignoreHTTPSErrors: true }),
  ];
  for (const [page, pod] of [
    [majorityPage, pods[0]],
    [minorityPage, pods[2]],
  ] as const) {
    page.setDefaultTimeout(90_000);
    await page.goto(`https://${pod.hostName}:7400/`);
    await submitToken(page, token);
    await waitForText(page, "#health.healthy", "No problems found.");
  }

  await pods[2].configureNetwork(`
    ip route add default via ${DROPPING_ADDRESS} table 9
    ip rule add ipproto tcp dport 7401 table 9
    ip rule add ipproto tcp sport 7401 table 9`);

  await waitForText(
    majorityPage,
    "#health.degraded",
    "6 of 6 shards are serving. 2 of 3 nodes are up.",
  );
  await waitForText(majorityPage, "#nodes tr", /^2.*partitioned/);
  await waitForText(minorityPage, "#health.failed", "cannot tell whether others do");
  await waitForText(minorityPage, "#problems li", "may serve other clients");
  assert.doesNotMatch(await minorityPage.locator("#problems").innerText(), /Restart|decommission/);
  await waitForSameProblems(majorityPage, () => tryCedartx(host, "status", "--json"));
  await minorityPage.getByRole("link", { name: host }).click();
  await submitToken(minorityPage, token);
  await waitForText(minorityPage, "#time", "from node 0");

  await pods[2].configureNetwork("ip route flush table 9");
  await waitForText(majorityPage, "#health.healthy", "No problems found.");
});
