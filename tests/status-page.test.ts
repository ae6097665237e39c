import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { AbortedError, generateId } from "../clients/typescript/src/index.js";
import {
  createClient,
  createKey,
  fetchText,
  getAddress,
  getStatusText,
  readToken,
  restartNodes,
  signalNode,
} from "./cluster.js";
import { launchBrowser, submitToken, waitForSameProblems, waitForText } from "./browser.js";

const MARKUP_KEY = '<img src="x" onerror="document.title=1"><b>bold</b>';
const LONG_KEY_PREFIX = "x".repeat(300);

/** Sends commits, conflicts and reads of MARKUP_KEY until signal aborts. */
async function generateLoad(signal: AbortSignal): Promise<void> {
  const client = createClient();
  while (!signal.aborted) {
    await Promise.all(
      [
        client.commit(generateId(), [{ op: "add", partition: MARKUP_KEY, delta: 1 }]),
        client.read([
          { partition: MARKUP_KEY },
          ...["a", "b"].map((suffix) => ({ partition: LONG_KEY_PREFIX + suffix })),
        ]),
        client.commit(generateId(), [
          { op: "put", partition: "stale", value: "", expected_version: "2" },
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
    if (!/401|403|ERR_CONNECTION|ERR_EMPTY_RESPONSE/.test(message.text()))
      problems.push(message.text());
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

  await waitForText(page, "#health", "12 of 12 shards are serving. No problems found.");
  await waitForText(page, "#totals div", /^Commits\/s[1-9]/);
  await waitForText(page, "#totals div", /^Commit p99 \(ms\)\d/);
  await waitForText(page, ".u-series", /^conflict[1-9]/);
  await waitForText(page, "#hot-keys td", MARKUP_KEY);
  assert.equal(await page.locator("#hot-keys img, #hot-keys b").count(), 0);
  assert.equal(await page.locator("#charts canvas").count(), 6);
  assert.equal(await page.locator("#shards .healthy").count(), 13);

  const readHotKey = (hasText: string) =>
    page.locator("#hot-keys tr", { hasText }).locator("td").allTextContents();
  await waitForText(page, "#hot-keys tbody tr:first-child", MARKUP_KEY);
  await waitForText(page, "#hot-keys td", "stale");
  // After the item: the shard, its leader, the attempts and the committed writes.
  assert.match(
    (await readHotKey("stale")).slice(2, 6).join(" "),
    /^\d+ [0-2–] [\d.]*[1-9][\d.]* 0$/,
  );
  const longKey = page.locator("#hot-keys td", { hasText: `${LONG_KEY_PREFIX}b` });
  assert.ok(await longKey.evaluate((cell) => cell.scrollWidth <= cell.clientWidth));
  await longKey.selectText();
  for (let refreshCount = 0; refreshCount < 3; refreshCount++)
    await page.waitForResponse("**/status.json");
  assert.equal(await page.evaluate(() => getSelection()?.toString().trim()), `${LONG_KEY_PREFIX}b`);

  signalNode(2, "SIGKILL");
  await waitForText(page, "#health.degraded", "12 of 12 shards are serving. 2 of 3 nodes are up.");
  await waitForText(page, "#problems li", /^Node 2 .* Restart it/);
  await waitForSameProblems(page, getStatusText);
  await page.getByRole("button", { name: "oracle" }).click();
  await waitForText(page, "#replicas caption", "the oracle");
  await waitForText(page, "#replicas tr", /^2no answer/);
  assert.equal(await page.locator("#shards button", { hasText: "node 2" }).count(), 0);

  loadController.abort();
  await load;
  signalNode(0, "SIGKILL");
  await waitForText(page, "#health.failed", "The cluster serves no transactions.");
  await waitForText(
    page,
    "#problems li",
    "A majority of the replicas is down. Restart nodes [0, 2]",
  );
  await waitForSameProblems(page, getStatusText);
  const outageController = new AbortController();
  const failingLoad = generateFailingCommits(1, outageController.signal);
  await waitForText(page, "#health.failed", "100% of the requests fail.").finally(() => {
    outageController.abort();
  });
  await failingLoad;
  signalNode(1, "SIGSTOP");
  // Unlike the message of a failed request, this one has no cause.
  await waitForText(page, "#health.failed", /^This node does not answer\.$/).finally(() => {
    signalNode(1, "SIGKILL");
  });
  await waitForText(page, "#health.failed", "This node does not answer: ");
  await waitForText(page, "#age:visible", /The figures below are [1-9]\d* s old/);
  const filter = await page.locator("main").evaluate((main) => getComputedStyle(main).filter);
  assert.equal(filter, "grayscale(1)");
  const link = page.getByRole("link", { name: getAddress(0) });
  assert.equal(await link.getAttribute("href"), `https://${getAddress(0)}/status/`);
  await restartNodes();
  await waitForText(page, "#health.healthy", "No problems found.");
  assert.ok(await page.locator("#age").isHidden());

  assert.deepEqual(problems, []);
  assert.deepEqual([...requestedHosts], [getAddress(1)]);
});

test("the status page is not green while the diagnosis has a problem", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const diagnosis = { serving: true, problems: ["The disk of node 0 is nearly full."] };
  await page.route("**/status.json", async (route) => {
    const report = JSON.parse(await fetchText(1, "/status.json")) as { diagnosis: object };
    Object.assign(report.diagnosis, diagnosis);
    await route.fulfill({ json: report });
  });
  await page.goto(`https://${getAddress(1)}/`);

  await waitForText(page, "#health.degraded", /^12 of 12 shards are serving\.$/);
  await waitForText(page, "#problems li", "nearly full");
  diagnosis.serving = false;
  await page.locator("#health.failed").waitFor();
  await page.unrouteAll({ behavior: "wait" });
});

test("the status page is red while most requests fail, although all shards serve", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  let failureCount = 0;
  await page.route("**/status.json", async (route) => {
    const report = JSON.parse(await fetchText(1, "/status.json")) as { nodes: object[] };
    failureCount += 1_000_000;
    for (const node of report.nodes)
      Object.assign(node, { responseCount: failureCount, failedResponseCount: failureCount });
    await route.fulfill({ json: report });
  });
  await page.goto(`https://${getAddress(1)}/`);

  await waitForText(
    page,
    "#health.failed",
    "12 of 12 shards are serving. 100% of the requests fail.",
  );
  await page.unrouteAll({ behavior: "wait" });
});

interface Group {
  roles: Record<string, string>;
}

interface Report {
  timeMillis: string;
  diagnosis: { shards: Group[]; oracle: Group; nodes: { state: string }[] };
  nodes: { hotKeys: object[] }[];
}

test("the status page needs two reports to be green, and survives a smaller cluster", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const report = JSON.parse(await fetchText(1, "/status.json")) as Report;
  Object.assign(report.diagnosis, { serving: true, problems: [] });
  const key = { partition: `first${"\n".repeat(150)}last`, item: "" };
  for (const node of report.nodes) node.hotKeys = [{ key, shard: 0, access: "READ", rate: 1 }];
  for (const group of [...report.diagnosis.shards, report.diagnosis.oracle]) {
    Object.assign(group, { acceptsRequests: true, roles: { 0: "leader", 1: "follower" } });
  }
  for (const node of report.diagnosis.nodes) node.state = "up";
  await page.route("**/status.json", (route) => route.fulfill({ json: report }));
  await page.goto(`https://${getAddress(1)}/`);

  await waitForText(page, "#health", "12 of 12 shards are serving. Measuring the requests.");
  await waitForText(page, "#hot-keys td", /^first␊{150}last$/);
  await page.locator("#shards button").nth(11).click();
  await waitForText(page, "#replicas caption", "shard 11");

  report.diagnosis.shards.length = 6;
  report.diagnosis.oracle.roles[1] = "not ready";
  report.timeMillis = String(Number(report.timeMillis) + 1000);
  await waitForText(page, "#replicas caption", "shard 0");
  await waitForText(page, "#health.degraded", "Replicas are not ready in 1 of 7 groups.");
});
