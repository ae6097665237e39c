// Derives what the page shows from ClusterReport messages. 64-bit integers arrive as strings.

const ABORT_PREFIX = "aborted_";

const sumValues = (values) => values.reduce((sum, value) => sum + Number(value), 0);
const findMaximum = (values) => values.reduce((max, value) => Math.max(max, Number(value)), 0);

/** Returns the nodes, the Raft groups (the oracle last) and the intents of one report. */
export function summarizeCluster(report) {
  const reports = new Map(report.nodes.map((node) => [node.status.nodeId, node]));
  const placements = [...report.map.shards, report.map.metadata];
  const groups = placements.map((placement, index) => summarizeGroup(placement, index, reports));
  const replicas = groups.flatMap((group) => group.replicas);
  const leaders = groups.flatMap((group) => (group.leader ? [group.leader.status] : []));
  return {
    groups,
    nodes: report.map.nodes
      .filter((node) => node.state !== "DECOMMISSIONED")
      .map((node) =>
        summarizeNode(
          node,
          reports.get(node.nodeId),
          replicas.filter((replica) => replica.nodeId === node.nodeId),
        ),
      ),
    maxLag: findMaximum(replicas.map((replica) => replica.lag ?? 0)),
    validatedIntentCount: sumValues(leaders.map((leader) => leader.validatedIntentCount)),
    stagedIntentCount: sumValues(leaders.map((leader) => leader.stagedIntentCount)),
    oldestIntentAgeMillis: findMaximum(leaders.map((leader) => leader.oldestIntentAgeMillis)),
  };
}

function summarizeGroup(placement, index, reports) {
  const replicas = [...placement.nodeIds, ...(placement.move?.addedNodeIds ?? [])].map(
    (nodeId) => ({
      nodeId,
      status: reports.get(nodeId)?.status.replicas.find((replica) => replica.group === index),
    }),
  );
  // A leader that was cut off may not have noticed yet that a later term has begun.
  const [leader] = replicas
    .filter((replica) => replica.status?.serving)
    .sort((left, right) => Number(BigInt(right.status.term) - BigInt(left.status.term)));
  const commitIndex = findMaximum(replicas.map((replica) => replica.status?.commitIndex ?? 0));
  for (const replica of replicas) {
    if (!replica.status) {
      replica.role = reports.has(replica.nodeId) ? "starting" : "down";
    } else {
      replica.role = findRole(replica, leader);
      replica.lag = commitIndex - replica.status.appliedIndex;
    }
  }
  const complete = replicas.every((replica) => ["leader", "follower"].includes(replica.role));
  const failed = !leader || needsBlockedDisk(leader, replicas);
  return {
    index,
    replicas,
    leader,
    health: failed ? "failed" : complete ? "healthy" : "degraded",
  };
}

function needsBlockedDisk(leader, replicas) {
  const { voterIds, silentIds, diskBlocked } = leader.status;
  const voters = replicas.filter((replica) => voterIds.includes(replica.nodeId));
  const hasBlockedWrites = (status) => status?.diskBlocked && !status.onlyLoadsBlocked;
  const availableCount = voters.filter(
    ({ nodeId, status }) =>
      !hasBlockedWrites(status) && !status?.recovering && !silentIds.includes(nodeId),
  ).length;
  return (
    diskBlocked ||
    (voters.some((voter) => hasBlockedWrites(voter.status)) &&
      availableCount <= voterIds.length / 2)
  );
}

function findRole(replica, leader) {
  const { status } = replica;
  if (status.recovering && replica !== leader) return "recovering";
  if (status.lost || status.damage || status.quarantined) return "damaged";
  if (replica === leader) return "leader";
  if (status.diskBlocked) return "blocked";
  const silent =
    leader?.status.silentIds.includes(replica.nodeId) || status.silentIds.includes(leader?.nodeId);
  return silent ? "partitioned" : "follower";
}

function summarizeNode(descriptor, report, replicas) {
  const countRole = (role) => replicas.filter((replica) => replica.role === role).length;
  let state = "up";
  if (!report) state = "down";
  else if (replicas.length > 0 && report.status.replicas.length === 0) state = "starting";
  else if (replicas.some((replica) => replica.status?.diskBlocked)) state = "blocked on its disk";
  else if (countRole("recovering") > 0) state = "recovering";
  else if (countRole("damaged") > 0) state = "damaged";
  else if (countRole("partitioned") > 0) state = "partitioned";
  else if (report.status.diskSpace === "DISK_SPACE_EXHAUSTED") state = "full";
  else if (report.status.diskSpace === "DISK_SPACE_LOW") state = "nearly full";
  else if (descriptor.state === "DECOMMISSIONING") state = "decommissioning";
  else if (report.status.draining) state = "draining";
  else if (report.status.slowness) state = "slow";
  return {
    ...descriptor,
    state,
    disk: report?.disk,
    replicaCount: replicas.length,
    leaderCount: countRole("leader"),
    maxLag: report && findMaximum(replicas.map((replica) => replica.lag ?? 0)),
  };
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
  for (const { key, access, rate } of report.nodes.flatMap((node) => node.hotKeys)) {
    const identity = JSON.stringify([key.partition, key.item]);
    const row = rows.get(identity) ?? { ...key, READ: 0, WRITE: 0, CONFLICT: 0 };
    row[access] += rate;
    rows.set(identity, row);
  }
  return [...rows.values()].sort(
    (left, right) => right.READ + right.WRITE - left.READ - left.WRITE,
  );
}
