import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium, type Browser, type Page } from "playwright-core";
import { AbortedError, generateId } from "../clients/typescript/src/index.js";
import {
  createClient,
  createKey,
  fetchText,
  getAddress,
  readToken,
  restartNodes,
  signalNode,
} from "./cluster.js";
import { runCommand } from "./commands.js";

const MARKUP_KEY = '<img src="x" onerror="document.title=1"><b>bold</b>';
const BROWSER_ARGUMENTS = [
  "--disable-gpu",
  "--disable-quic",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
];

/** Sends commits, conflicts and reads of MARKUP_KEY until signal aborts. */
async function generateLoad(signal: AbortSignal): Promise<void> {
  const client = createClient();
  while (!signal.aborted) {
    await Promise.all(
      [
        client.commit(generateId(), [{ op: "add", partition: MARKUP_KEY, delta: 1 }]),
        client.read([{ partition: MARKUP_KEY }]),
        client.commit(generateId(), [
          { op: "put", ...createKey(), value: "", expected_version: "2" },
        ]),
      ].map((request) =>
        request.catch((error: unknown) => {
          if (!(error instanceof AbortedError)) throw error;
        }),
      ),
    );
    await sleep(10);
  }
}

async function generateFailingCommits(nodeId: number, signal: AbortSignal): Promise<void> {
  while (!signal.aborted) {
    const url = `https://${getAddress(nodeId)}/v1/transactions/${generateId()}/commit`;
    const response = await fetch(`${url}?timeout_millis=100`, {
      method: "POST",
      headers: { authorization: `Bearer ${readToken("admin")}` },
      body: JSON.stringify({ steps: [{ op: "add", ...createKey(), delta: 1 }] }),
    });
    assert.match(await response.text(), /UNKNOWN|UNAVAILABLE|OVERLOADED/);
  }
}

async function launchBrowser(): Promise<Browser> {
  const executablePath =
    process.env.CHROMIUM ?? (await runCommand("sh", "-c", "command -v chromium")).trim();
  return chromium.launch({ executablePath, args: BROWSER_ARGUMENTS });
}

async function waitForText(page: Page, selector: string, hasText: RegExp | string): Promise<void> {
  await page.locator(selector, { hasText }).first().waitFor();
}

async function submitToken(page: Page, token: string): Promise<void> {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Show status" }).click();
}

test("the status page follows a cluster under load through a node's failure", async (context) => {
  const browser = await launchBrowser();
  const loadController = new AbortController();
  const load = Promise.all(Array.from({ length: 4 }, () => generateLoad(loadController.signal)));
  context.after(async () => {
    loadController.abort();
    await browser.close();
    await restartNodes();
    await load;
  });
  // The browser does not know the cluster's certificate authority.
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => {
    if (!/401|403|ERR_CONNECTION/.test(message.text())) problems.push(message.text());
  });
  const requestedHosts = new Set<string>();
  page.on("request", (request) => requestedHosts.add(new URL(request.url()).host));

  await page.goto(`http://${getAddress(1)}/`);
  await waitForText(page, "#health", "requires TLS");
  assert.ok(await page.getByLabel("Token").isHidden());
  const response = await page.goto(`https://${getAddress(1)}/`);
  assert.match(response?.headers()["content-security-policy"] ?? "", /default-src 'none'/);
  await submitToken(page, "wrong");
  await waitForText(page, "#health", "unknown or revoked");
  await page.route("**/status.json", (route) => route.fulfill({ status: 403, json: {} }), {
    times: 1,
  });
  await submitToken(page, "monitor");
  await waitForText(page, "#health", "lacks the right to read");
  await submitToken(page, readToken("reader"));

  await waitForText(page, "#health", "12 of 12 shards have a leader. All nodes are up.");
  await waitForText(page, "#totals div", /^Commits\/s[1-9]/);
  await waitForText(page, "#totals div", /^Commit p99 \(ms\)\d/);
  await waitForText(page, ".u-series", /^conflict[1-9]/);
  await waitForText(page, "#hot-keys td", MARKUP_KEY);
  assert.equal(await page.locator("#hot-keys img, #hot-keys b").count(), 0);
  assert.equal(await page.locator("#charts canvas").count(), 6);
  assert.equal(await page.locator("#shards .healthy").count(), 13);

  signalNode(2, "SIGKILL");
  await waitForText(page, "#health.degraded", "12 of 12 shards have a leader. Node 2 is down.");
  await page.getByRole("button", { name: "oracle" }).click();
  await waitForText(page, "#replicas caption", "the oracle");
  await waitForText(page, "#replicas tr", /^2down/);
  assert.equal(await page.locator("#shards button", { hasText: "node 2" }).count(), 0);

  loadController.abort();
  await load;
  signalNode(0, "SIGKILL");
  await waitForText(
    page,
    "#health.failed",
    "0 of 12 shards have a leader. The timestamp oracle has no leader.",
  );
  const outageController = new AbortController();
  const failingLoad = generateFailingCommits(1, outageController.signal);
  await waitForText(page, "#health.failed", "100% of the requests fail.").finally(() => {
    outageController.abort();
  });
  await failingLoad;
  signalNode(1, "SIGKILL");
  await waitForText(page, "#health.failed", "No data from this node");
  await restartNodes();
  await waitForText(page, "#health.healthy", "All nodes are up.");

  assert.deepEqual(problems, []);
  assert.deepEqual([...requestedHosts], [getAddress(1)]);
});

interface NodeReport {
  responseCount: number;
  failedResponseCount: number;
  status: {
    diskSpace: string;
    replicas: { silentIds: number[]; damage: string; diskBlocked: boolean }[];
  };
}

test("the status page is green only while the cluster serves", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  let editedNodeCount = 1;
  let editReport: (node: NodeReport) => void = () => undefined;
  await page.route("**/status.json", async (route) => {
    const report = JSON.parse(await fetchText(1, "/status.json")) as { nodes: NodeReport[] };
    report.nodes.slice(0, editedNodeCount).forEach(editReport);
    await route.fulfill({ json: report });
  });
  await page.goto(`https://${getAddress(1)}/`);
  await waitForText(page, "#health.healthy", "All nodes are up.");

  let failureCount = 0;
  editReport = (node) =>
    (node.responseCount = node.failedResponseCount = failureCount += 1_000_000);
  await waitForText(page, "#health.failed", "100% of the requests fail.");
  editReport = (node) => (node.status.diskSpace = "DISK_SPACE_LOW");
  await waitForText(page, "#health.degraded", "Node 0 is nearly full.");
  editReport = (node) => {
    for (const replica of node.status.replicas) replica.silentIds = [1, 2];
  };
  await waitForText(page, "#health.degraded", "Node 0 is partitioned.");
  editReport = (node) => {
    for (const replica of node.status.replicas) replica.damage = "wrong checksum";
  };
  await waitForText(page, "#health.degraded", "Node 0 is damaged.");
  editedNodeCount = 2;
  editReport = (node) => {
    for (const replica of node.status.replicas) replica.diskBlocked = true;
  };
  await waitForText(page, "#health.failed", "Node 0 is blocked on its disk.");

  await page.unrouteAll({ behavior: "wait" });
  await page.route("**/status.json", (route) => route.abort());
  await waitForText(page, "#health.failed", "No data from this node");
  const filter = await page.locator("main").evaluate((main) => getComputedStyle(main).filter);
  assert.equal(filter, "grayscale(1)");
});
