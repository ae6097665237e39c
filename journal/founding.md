# Founding, and what an empty disk means

## Problem

An empty data directory meant "new". `FoundingTest`, run against release 0.1.0, showed on real processes:

| Situation | 0.1.0 |
|---|---|
| A node has neither `peers` nor `join` | It serves a new, empty cluster |
| That node then gets a `join` address of the real cluster | It ignores it |
| All three founders restart without their disks | They serve a new, empty cluster |
| Two nodes are wiped, and the third missed a commit | All three recover, without that commit |
| A single founder's disk from before the growth is restored | It serves alone |
| `node.meta` is missing on the two nodes that hold a commit | They tell the operator to wipe them |

## The founding act

These options were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| A `--found` option | It stays in the unit or config file, and founds again when the disks are missing |
| A cluster ID in the config file | The same, and the empty cluster even has the old ID, which defeats the clients' check |
| A request to a running node | Sound. It needs credentials before the cluster exists, and every script must poll for the port |
| `node init` writes a file into the data directory | Chosen. The permission disappears with the disk, and is deleted once the node has a map. It works before or after the start |

Node 0 used to keep each peer's first answer. An operator can now take hours between the starts and
`node init`, so it discards the answers from before the request. `cluster start` uses its own
`cluster.json` as the evidence that the directory has held a cluster.

## Telling a new replica from a wiped one

Both are empty, and an interrupted founding must still complete.

| Option | Verdict |
|---|---|
| In Raft alone: an entry exists only after all voters have stored a vote, so a voter without a term is lost if the candidate has an entry | This was the first choice, and is wrong: when all three replicas are wiped, no candidate has an entry, and the shard serves as empty |
| The map records "founded", and nothing serves before every node has stored that | Sound. A wiped node copies the map of any peer, so it takes two rounds over all nodes, at the heartbeat interval: 10 s with 1,000 nodes |
| A nonce of the founding *process* | A power cut during the founding makes all replicas lost |
| A nonce of the founding *directory* | Chosen |

An empty directory stores a random nonce before it answers node 0, and the first map lists the nonces. Only
a directory that finds its own nonce there marks its replicas as new. Each step is durable before the next:
the marks, `node.meta`, the deletion of the nonce, then per replica term 1 in the log and the deletion of its
mark, and only then its first message. A crash repeats a step. Afterward a log without a term is lost,
whether the data directory or only a loop's directory was deleted. Directories of 0.1.0 have terms, so they
need no migration. `AvailabilityTest#foundingCompletesAfterPowerCuts` cuts the power of all nodes twice, at
intervals from 10 microseconds to almost a second.

A replica that a move adds to a running node is not marked as lost, or every move would report lost replicas.
So one case is not recognized: a wiped node that copies a map from before a move, and then learns of that move,
in which it had already been promoted. It is as harmless as an old copy of one disk, but does not count toward
blocking the group if a second disk is lost during that move.

## Both copies of node.meta

Fetching the map from a peer is not enough. The directory may belong to another cluster or node. The number of
loop directories may be wrong if one is missing too. And with a map older than the lost one, the node deletes
replicas that it has received since. So the cluster ID, node ID, loop count and map version are the *name* of an
empty file, renamed with each stored map. The node accepts only a map of that cluster and at least that version,
and keeps its logs and stores. Without that file too, it refuses to start.

## An old copy of a single founder

The copy says that its node is the only voter, so it needs nobody's vote.

| Option | Verdict |
|---|---|
| Listen for peers for some seconds before serving | Fails when they are down or cut off, and delays every start |
| Refuse joins until the founder is restarted with `--join` | Sound while the option stays, but growth then needs downtime |
| Record the joined addresses outside the data directory, and ask them before serving | Chosen. `--join` and the stored map add addresses |

All addresses must answer, because any one may have a stale map. The newer map carries a committed position that
the copy lacks, which keeps it from leading. [assumptions.md](assumptions.md) has what remains.

### A missing file meant "never grew"

Release 0.2.0 wrote the file at the first join. An outside test moved a grown founder's data directory to another volume, restored an old copy
there, and read stale notes. Reading the code showed two more ways: a truncated file, and a move *before* the growth followed by a
restore at the first location. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Every start writes the file at the current location | It passes that test, but not a restore to a location where the node has never run. Kept for copies of earlier releases, which name no file |
| The file exists from the founding on, and its absence means "wait" | Needed, but an empty list that a move leaves behind is then false evidence |
| A move deletes the previous file | A test copy of a cluster directory would stop the original at its next start |
| `node.meta` lists every location, and all files that still exist are updated and read | Chosen, with an end marker against truncation. A move on one machine needs no step |

The cost: a one-node cluster in a container that keeps only its data directory now waits after it is recreated. Its state equals that of
an old copy whose file is gone, so it cannot be served safely. The log names the remedy.

## Exit codes

`-XX:+ExitOnOutOfMemoryError` exits with 3, which also meant "decommissioned". The two codes that prevent a restart
are now 80 and 81: above `sysexits.h`, and below the codes of shells, signals and systemd.
