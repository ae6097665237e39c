# Replicas that are known to differ

## Problem

In release 0.2.0, a comparison could prove that an answer may be wrong, and the group gave it anyway:

- Without a majority of equal digests, the group kept serving, and the answer depended on the leader.
- An outvoted leader served until its second mismatch, and after it for as long as no peer accepted the leadership.
- A restart forgot both findings.
- A leader in doubt still sent snapshots. One wiped follower would have given its rows a majority.

The manual admitted the first two. The others were found by reading the code.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Refuse only the keys of the differing slices | It keeps the rest of the shard available. But a slice can be in the outcomes or the intents, which bear on any key. A pass also cannot continue behind a slice without a majority, because the replicas disagree on where it ends, so the later keys are unchecked on replicas of which two are faulty. And every read, validation, fold and scan would need a range check |
| Mark all replicas as damaged | It needs no new state. But a replica that misses the verdict is then the only healthy one, and repairs the others from its own rows |
| Commit the verdict in the log | No replica can miss it. It needs a new entry type, a state row that the digest itself covers, and a way to commit through a leader whose state machine must not lead |
| Quarantine: Raft and comparisons continue, but the state machine does not lead | Chosen. It adds no check to any request |

The cost is availability: two faulty replicas stop their whole shard, and in the metadata group the whole cluster. A wrong digest that does not
recur costs a leader change.

## Details that needed care

- **The state machine leads at most once in a term.** When a leader's quarantine ends, it steps down, so no entry of its earlier leadership
  meets a second one in the same term.
- **A verdict is a message, and can be lost.** The voter that missed it still accepts leadership, so a handover would select exactly that one. A quarantined leader
  therefore hands over to a voter in doubt only if that voter has stopped accepting and begun again, as a trusted one does. The verdict is
  repeated every 5 s. If the leader also fails in between, its successor serves until its own round ends. That is the state in which the leader
  failed just before the last digest arrived, and nothing was known.
- **Only a whole pass ends a quarantine.** A replica that was demoted or restarted during a pass has skipped slices, so it tracks whether it saw each verdict.
- **Trust replaces the majority, and nothing else.** `trust-disk --accept-data-loss` marks the node's digests as trusted, and only trusted digests then
  count. The repair is the usual one. The command acts on a whole node, so it skips a replica that is merely outvoted while another leads. If an operator trusts
  two nodes that differ, they have no majority, and the group refuses again.

`ReplicaComparisonTest` covers these, and six rule-removal patches are named `scrub-quarantine-*`.
