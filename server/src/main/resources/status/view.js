import { Chart } from "./chart.js";
import {
  createElement,
  formatBytes,
  formatNumber,
  renderChildren,
  renderTable,
  setText,
} from "./dom.js";
import { computeRates, mergeHotKeys, summarizeCluster } from "./model.js";

const MAX_HOT_KEY_COUNT = 10;
const LATENCY_TITLE = "Latency in ms";
const MAX_LINK_COUNT = 5;
const DEGRADED_FAILURE_THRESHOLD = 0.01;
const OUTAGE_FAILURE_THRESHOLD = 0.5;

const isUnreachable = (node) => node.state === "unreachable";
/** Shows each line break as a symbol, so that a key cannot make its row taller than the page. */
const formatKey = (text) => text?.replaceAll("\n", "␊");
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
  createNumberColumn("Lag (entries)", (node) => (node.hasReport ? node.maxLag : undefined)),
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
  { title: "Partition", className: "key", getText: (key) => formatKey(key.partition) },
  { title: "Item", className: "key", getText: (key) => formatKey(key.item) },
  { title: "Shard", className: "number", getText: (key) => key.shard },
  { title: "Leader", className: "number", getText: (key) => key.leaderId },
  createNumberColumn("Write attempts/s", (key) => key.WRITE_ATTEMPT),
  createNumberColumn("Committed writes/s", (key) => key.WRITE),
  createNumberColumn("Reads/s", (key) => key.READ),
  createNumberColumn("Conflicts/s", (key) => key.CONFLICT),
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
let lastReportMillis;
let groups = [];
let selectedGroupName = "0";

export function showProblem(text) {
  showHealth("failed", text);
  findElement("problems").replaceChildren();
  document.querySelector("main").className = "stale";
  findElement("other-nodes").hidden = findElement("links").children.length === 0;
  if (previousReport) charts?.forEach(({ chart }) => chart.addGap());
  previousReport = undefined;
  showAge();
}

/** Says how old the figures are while they are not being updated. */
export function showAge() {
  const element = findElement("age");
  element.hidden = previousReport !== undefined || lastReportMillis === undefined;
  const seconds = Math.round((Date.now() - lastReportMillis) / 1000);
  if (!element.hidden) setText(element, `The figures below are ${seconds} s old.`);
}

export function showReport(report) {
  if (report.timeMillis === previousReport?.timeMillis) return;
  Object.assign(document.querySelector("main"), { hidden: false, className: "" });
  const cluster = summarizeCluster(report);
  const rates = previousReport && computeRates(previousReport, report);
  previousReport = report;
  lastReportMillis = Date.now();
  showAge();
  groups = cluster.groups;
  const time = new Date(Number(report.timeMillis));
  setText(findElement("cluster"), `Cluster ${report.map.clusterId}`);
  setText(findElement("time"), `from node ${report.nodeId} at ${time.toLocaleTimeString("en-GB")}`);
  renderHealth(report.diagnosis, cluster, rates?.failedFraction);
  renderLinks(cluster.nodes, report.nodeId);
  renderTotals(cluster, rates);
  charts ??= Object.entries(CHART_SERIES).map(([title, getSeries]) => ({
    chart: new Chart(findElement("charts"), title, title === LATENCY_TITLE),
    getSeries,
  }));
  charts.forEach(({ chart, getSeries }) => chart.addPoint(time / 1000, getSeries(cluster, rates)));
  renderTable(findElement("nodes"), NODE_COLUMNS, cluster.nodes, (node) => node.nodeId);
  renderGroups();
  const hotKeys = mergeHotKeys(report).slice(0, MAX_HOT_KEY_COUNT);
  renderTable(findElement("hot-keys"), HOT_KEY_COLUMNS, hotKeys, (key) => key.identity);
}

function showHealth(className, text) {
  findElement("health").className = className;
  setText(findElement("health"), text);
}

function describeService({ shards, oracle }, nodes) {
  const servingCount = shards.filter((shard) => shard.acceptsRequests).length;
  if (oracle.acceptsRequests && servingCount > 0)
    return `${servingCount} of ${shards.length} shards are serving.`;
  return nodes.some(isUnreachable)
    ? "This node serves no transactions, and cannot tell whether others do."
    : "The cluster serves no transactions.";
}

/** failedFraction is undefined until there are two reports. */
function renderHealth(diagnosis, { nodes, groups }, failedFraction) {
  const { serving, problems } = diagnosis;
  const isFailing = failedFraction >= DEGRADED_FAILURE_THRESHOLD;
  const affectedCount = nodes.filter((node) => node.state !== "up").length;
  const sentences = [describeService(diagnosis, nodes)];
  if (affectedCount > 0 && !nodes.some(isUnreachable))
    sentences.push(`${nodes.length - affectedCount} of ${nodes.length} nodes are up.`);
  if (isFailing) sentences.push(`${Math.round(100 * failedFraction)}% of the requests fail.`);
  const degradedCount = groups.filter((group) => group.health === "degraded").length;
  if (sentences.length === 1 && degradedCount > 0)
    sentences.push(`Replicas are not ready in ${degradedCount} of ${groups.length} groups.`);
  const text = sentences.join(" ");
  if (!serving || failedFraction >= OUTAGE_FAILURE_THRESHOLD) showHealth("failed", text);
  else if (sentences.length > 1 || problems.length > 0) showHealth("degraded", text);
  else if (failedFraction === undefined) showHealth("", `${text} Measuring the requests.`);
  else showHealth("healthy", `${text} No problems found.`);
  renderChildren(
    findElement("problems"),
    [...new Set(problems)],
    String,
    () => createElement("li"),
    setText,
  );
}

/** Prepares the links before they are needed, because this node may not answer then. */
function renderLinks(nodes, ownNodeId) {
  const otherNodes = nodes
    .filter((node) => node.nodeId !== ownNodeId)
    .sort((left, right) => (right.state === "up") - (left.state === "up"))
    .slice(0, MAX_LINK_COUNT);
  const createLink = ({ clientAddress }) =>
    Object.assign(createElement("a"), { href: `${location.protocol}//${clientAddress}/status/` });
  const getAddress = (node) => node.clientAddress;
  renderChildren(findElement("links"), otherNodes, getAddress, createLink, (link, node) =>
    setText(link, getAddress(node)),
  );
  findElement("other-nodes").hidden = !nodes.some(isUnreachable);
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

function renderGroups() {
  // Another cluster, with fewer shards, may now answer at this address.
  if (!groups.some((group) => group.name === selectedGroupName)) selectedGroupName = "0";
  renderChildren(
    findElement("shards"),
    groups,
    (group) => group.name,
    createGroupCell,
    (cell, { name, leaderId, health }) => {
      cell.className = health;
      cell.ariaPressed = String(name === selectedGroupName);
      setText(cell.lastChild, leaderId === undefined ? "none" : `node ${leaderId}`);
    },
  );
  const table = findElement("replicas");
  const { name, replicas } = groups.find((group) => group.name === selectedGroupName);
  renderTable(table, REPLICA_COLUMNS, replicas, (replica) => replica.nodeId);
  setText(
    table.createCaption(),
    `Replicas of ${name === "oracle" ? "the oracle" : `shard ${name}`}`,
  );
}

function createGroupCell({ name }) {
  const cell = createElement("button", "", createElement("b", "", name), createElement("span"));
  cell.addEventListener("click", () => {
    selectedGroupName = name;
    renderGroups();
  });
  return cell;
}
