// Derives what the page shows from ClusterReport messages. 64-bit integers arrive as strings.

const ABORT_PREFIX = "aborted_";

const sumValues = (values) => values.reduce((sum, value) => sum + Number(value), 0);
const findMaximum = (values) => values.reduce((max, value) => Math.max(max, Number(value)), 0);

/** Joins the diagnosis of a report with its figures. The last of the groups is the oracle. */
export function summarizeCluster({ diagnosis, map, nodes }) {
  const reports = new Map(nodes.map((node) => [node.status.nodeId, node]));
  const groups = [
    ...diagnosis.shards.map((group, shard) => summarizeGroup(group, String(shard), reports)),
    summarizeGroup(diagnosis.oracle, "oracle", reports),
  ];
  const leaders = groups.flatMap((group) => group.leaderStatus ?? []);
  return {
    groups,
    nodes: map.nodes
      .map((node) => ({
        ...node,
        ...diagnosis.nodes[node.nodeId],
        hasReport: reports.has(node.nodeId),
        disk: reports.get(node.nodeId)?.disk,
      }))
      .filter((node) => node.state !== "decommissioned"),
    maxLag: findMaximum(diagnosis.nodes.map((node) => node.maxLag)),
    validatedIntentCount: sumValues(leaders.map((leader) => leader.validatedIntentCount)),
    stagedIntentCount: sumValues(leaders.map((leader) => leader.stagedIntentCount)),
    oldestIntentAgeMillis: findMaximum(leaders.map((leader) => leader.oldestIntentAgeMillis)),
  };
}

function summarizeGroup({ group, leaderId, acceptsRequests, roles }, name, reports) {
  const findStatus = (nodeId) =>
    reports.get(nodeId)?.status.replicas.find((replica) => replica.group === group);
  const leaderStatus = findStatus(leaderId);
  const replicas = Object.entries(roles).map(([nodeId, role]) => {
    const status = findStatus(Number(nodeId));
    const lag =
      status && leaderStatus && Math.max(0, leaderStatus.commitIndex - status.appliedIndex);
    return { nodeId, role, status, lag };
  });
  const isComplete = replicas.every(({ role }) => role === "leader" || role === "follower");
  const health = !acceptsRequests ? "failed" : isComplete ? "healthy" : "degraded";
  return { name, leaderId, leaderStatus, replicas, health };
}

/** Returns the rates per second between two reports, over the processes that are in both. */
export function computeRates(previous, current) {
  const previousNodes = new Map(previous.nodes.map((node) => [node.status.nodeId, node]));
  const [events, refusals, responses, commitBuckets, readBuckets] = [{}, {}, {}, [], []];
  for (const node of current.nodes) {
    const earlier = previousNodes.get(node.status.nodeId);
    if (earlier?.startTimeMillis !== node.startTimeMillis) continue;
    const seconds = (node.uptimeMillis - earlier.uptimeMillis) / 1000;
    const addRates = (rates, getCounts) => {
      for (const [name, count] of Object.entries(getCounts(node))) {
        rates[name] = (rates[name] ?? 0) + (count - (getCounts(earlier)[name] ?? 0)) / seconds;
      }
    };
    addRates(events, (report) => report.status.eventCounts);
    addRates(refusals, (report) => report.refusalCounts);
    addRates(responses, (report) => ({
      all: report.responseCount,
      failed: report.failedResponseCount,
    }));
    addRates(commitBuckets, (report) => report.commitLatencyCounts);
    addRates(readBuckets, (report) => report.readLatencyCounts);
  }
  const aborts = Object.entries(events)
    .filter(([name]) => name.startsWith(ABORT_PREFIX))
    .map(([name, rate]) => [name.slice(ABORT_PREFIX.length), rate]);
  const bounds = current.latencyBoundsSeconds;
  return {
    // A node reads its two counts at slightly different times.
    failedFraction: responses.failed > 0 ? Math.min(1, responses.failed / responses.all) : 0,
    commits: events.committed ?? 0,
    reads: sumValues(readBuckets),
    aborts: Object.fromEntries(aborts),
    refusals,
    latencyMillis: {
      "commit p50": estimateQuantileMillis(0.5, commitBuckets, bounds),
      "commit p99": estimateQuantileMillis(0.99, commitBuckets, bounds),
      "read p50": estimateQuantileMillis(0.5, readBuckets, bounds),
      "read p99": estimateQuantileMillis(0.99, readBuckets, bounds),
    },
  };
}

/** Interpolates within a bucket, as Prometheus does. Returns null for an empty histogram. */
function estimateQuantileMillis(quantile, buckets, boundsSeconds) {
  let rank = quantile * sumValues(buckets);
  if (rank === 0) return null;
  for (const [index, upperBound] of boundsSeconds.entries()) {
    if (rank <= buckets[index]) {
      const lowerBound = boundsSeconds[index - 1] ?? 0;
      return 1000 * (lowerBound + ((upperBound - lowerBound) * rank) / buckets[index]);
    }
    rank -= buckets[index];
  }
  return 1000 * boundsSeconds.at(-1);
}

/** Merges the nodes' samples by key, and returns the hottest keys first. */
export function mergeHotKeys(report) {
  const rows = new Map();
  for (const { key, shard, access, rate } of report.nodes.flatMap((node) => node.hotKeys)) {
    const identity = JSON.stringify([key.partition, key.item]);
    const row = rows.get(identity) ?? {
      ...key,
      identity,
      shard,
      leaderId: report.diagnosis.shards[shard].leaderId,
      READ: 0,
      WRITE: 0,
      WRITE_ATTEMPT: 0,
      CONFLICT: 0,
    };
    row[access] += rate;
    rows.set(identity, row);
  }
  return [...rows.values()].sort(
    (left, right) => right.READ + right.WRITE_ATTEMPT - left.READ - left.WRITE_ATTEMPT,
  );
}
