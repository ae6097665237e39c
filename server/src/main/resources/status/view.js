import { Chart } from "./chart.js";
import { createElement, formatBytes, formatNumber, renderTable } from "./dom.js";
import { computeRates, mergeHotKeys, summarizeCluster } from "./model.js";

const MAX_HOT_KEY_COUNT = 10;
const LATENCY_TITLE = "Latency in ms";
const MAX_NAMED_NODE_COUNT = 5;
const DEGRADED_FAILURE_THRESHOLD = 0.01;
const OUTAGE_FAILURE_THRESHOLD = 0.5;

const findElement = (id) => document.getElementById(id);
const createNumberColumn = (title, getValue, format = formatNumber) => ({
  title,
  className: "number",
  getText: (row) => format(getValue(row)),
});

const NODE_COLUMNS = [
  { title: "Node", getText: (node) => node.nodeId },
  { title: "Address", getText: (node) => node.clientAddress },
  { title: "Zone", getText: (node) => node.zone },
  {
    title: "State",
    getText: (node) => node.state,
    getClassName: (node) => ({ up: "healthy", down: "failed" })[node.state] ?? "degraded",
  },
  createNumberColumn("Replicas", (node) => node.replicaCount),
  createNumberColumn("Leaders", (node) => node.leaderCount),
  createNumberColumn("Lag (entries)", (node) => node.maxLag),
  createNumberColumn("Log", (node) => node.disk?.logBytes, formatBytes),
  createNumberColumn("Store", (node) => node.disk?.storeBytes, formatBytes),
  createNumberColumn("Disk available", (node) => node.disk?.availableBytes, formatBytes),
];
const REPLICA_COLUMNS = [
  { title: "Node", getText: (replica) => replica.nodeId },
  { title: "Role", getText: (replica) => replica.role },
  createNumberColumn("Term", (replica) => replica.status && BigInt(replica.status.term)),
  createNumberColumn("Applied index", (replica) => replica.status?.appliedIndex),
  createNumberColumn("Lag (entries)", (replica) => replica.lag),
  createNumberColumn("Validated intents", (replica) => replica.status?.validatedIntentCount),
  createNumberColumn("Staged intents", (replica) => replica.status?.stagedIntentCount),
];
const HOT_KEY_COLUMNS = [
  { title: "Partition", className: "key", getText: (key) => key.partition },
  { title: "Item", className: "key", getText: (key) => key.item },
  createNumberColumn("Writes/s", (key) => Math.round(key.WRITE)),
  createNumberColumn("Reads/s", (key) => Math.round(key.READ)),
  createNumberColumn("Conflicts/s", (key) => Math.round(key.CONFLICT)),
];

const seenAbortReasons = new Set();
const seenRefusalCodes = new Set();

/** The series of each chart. rates is undefined until there are two reports. */
const CHART_SERIES = {
  "Throughput per second": (_, rates) => ({ commits: rates?.commits, reads: rates?.reads }),
  [LATENCY_TITLE]: (_, rates) => rates?.latencyMillis ?? {},
  "Aborts per second, by reason": (_, rates) => selectFailures(rates?.aborts, seenAbortReasons),
  "Refusals per second, by code": (_, rates) => selectFailures(rates?.refusals, seenRefusalCodes),
  Intents: (cluster) => ({
    validated: cluster.validatedIntentCount,
    staged: cluster.stagedIntentCount,
  }),
  "Largest replica lag in entries": (cluster) => ({ lag: cluster.maxLag }),
};

/** Keeps the legends short: a reason has a series only once it has occurred. */
function selectFailures(rates, seenNames) {
  if (!rates) return {};
  const entries = Object.entries(rates).filter(([name, rate]) => rate > 0 || seenNames.has(name));
  entries.forEach(([name]) => seenNames.add(name));
  return {
    total: entries.reduce((sum, [, rate]) => sum + rate, 0),
    ...Object.fromEntries(entries),
  };
}

let charts;
let previousReport;
let groups = [];
let selectedGroupIndex = 0;

export function showProblem(text) {
  showHealth("failed", text);
  document.querySelector("main").className = "stale";
  previousReport = undefined;
  charts?.forEach(({ chart }) => chart.addGap());
}

export function showReport(report) {
  if (report.timeMillis === previousReport?.timeMillis) return;
  Object.assign(document.querySelector("main"), { hidden: false, className: "" });
  const cluster = summarizeCluster(report);
  const rates = previousReport && computeRates(previousReport, report);
  previousReport = report;
  groups = cluster.groups;
  const time = new Date(Number(report.timeMillis));
  findElement("cluster").textContent =
    `Cluster ${report.map.clusterId} at ${time.toLocaleTimeString("en-GB")}`;
  renderHealth(cluster, rates?.failedFraction ?? 0);
  renderTotals(cluster, rates);
  charts ??= Object.entries(CHART_SERIES).map(([title, getSeries]) => ({
    chart: new Chart(findElement("charts"), title, title === LATENCY_TITLE),
    getSeries,
  }));
  charts.forEach(({ chart, getSeries }) => chart.addPoint(time / 1000, getSeries(cluster, rates)));
  renderTable(findElement("nodes"), NODE_COLUMNS, cluster.nodes);
  renderGroups();
  renderTable(
    findElement("hot-keys"),
    HOT_KEY_COLUMNS,
    mergeHotKeys(report).slice(0, MAX_HOT_KEY_COUNT),
  );
}

function showHealth(className, textContent) {
  const element = findElement("health");
  // A screen reader announces every assignment.
  if (element.textContent !== textContent) Object.assign(element, { className, textContent });
}

function renderHealth(cluster, failedFraction) {
  const shardCount = groups.length - 1;
  const servingCount = groups.slice(0, -1).filter((group) => group.leader).length;
  const affectedNodes = cluster.nodes.filter((node) => node.state !== "up");
  const restoring = groups.some((group) => group.leader?.status.restoring);
  const failing = failedFraction >= DEGRADED_FAILURE_THRESHOLD;
  const sentences = [
    `${servingCount} of ${shardCount} shards have a leader.`,
    ...(groups.at(-1).leader ? [] : ["The timestamp oracle has no leader."]),
    ...(restoring ? ["A restore has not finished, so data requests are refused."] : []),
    ...(affectedNodes.length > MAX_NAMED_NODE_COUNT
      ? [`${affectedNodes.length} nodes are not up.`]
      : affectedNodes.map((node) => `Node ${node.nodeId} is ${node.state}.`)),
    ...(failing ? [`${Math.round(100 * failedFraction)}% of the requests fail.`] : []),
  ];
  const failed =
    restoring ||
    failedFraction >= OUTAGE_FAILURE_THRESHOLD ||
    groups.some((group) => group.health === "failed");
  if (failed) showHealth("failed", sentences.join(" "));
  else if (affectedNodes.length > 0 || failing) showHealth("degraded", sentences.join(" "));
  else showHealth("healthy", `${sentences[0]} All nodes are up.`);
}

function renderTotals(cluster, rates) {
  const totals = {
    "Commits/s": rates?.commits,
    "Reads/s": rates?.reads,
    "Commit p99 (ms)": rates?.latencyMillis["commit p99"],
    "Read p99 (ms)": rates?.latencyMillis["read p99"],
    "Validated intents": cluster.validatedIntentCount,
    "Oldest intent (ms)": cluster.oldestIntentAgeMillis,
    "Staged intents": cluster.stagedIntentCount,
  };
  findElement("totals").replaceChildren(
    ...Object.entries(totals).map(([title, value]) =>
      createElement(
        "div",
        "",
        createElement("dt", "", title),
        createElement("dd", "", formatNumber(value)),
      ),
    ),
  );
}

/** Updates the cells in place, which keeps the keyboard focus. */
function renderGroups() {
  const container = findElement("shards");
  const oracleIndex = groups.length - 1;
  for (const { index, leader, health } of groups) {
    const cell = container.children[index] ?? container.appendChild(createGroupCell(index));
    cell.className = health;
    cell.ariaPressed = String(index === selectedGroupIndex);
    cell.replaceChildren(
      createElement("b", "", index === oracleIndex ? "oracle" : index),
      leader ? `node ${leader.nodeId}` : "none",
    );
  }
  const table = findElement("replicas");
  renderTable(table, REPLICA_COLUMNS, groups[selectedGroupIndex].replicas);
  table.createCaption().textContent = `Replicas of ${selectedGroupIndex === oracleIndex ? "the oracle" : `shard ${selectedGroupIndex}`}`;
}

function createGroupCell(index) {
  const cell = createElement("button");
  cell.addEventListener("click", () => {
    selectedGroupIndex = index;
    renderGroups();
  });
  return cell;
}
