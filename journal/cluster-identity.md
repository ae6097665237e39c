# A list of addresses means the cluster of its majority

## Problem

Without a cluster ID, a client ([W26](bugs/W26-foreign-endpoint.md)) and a node with an empty disk ([W60](bugs/W60-wiped-node-joins-foreign-cluster.md)) must infer their cluster from addresses, and addresses get reused. Four fixes of the clients tried to explain each silent endpoint, last by probing the map's nodes and letting each dead one account for a possible alias. Each left a variant, because nothing defined which cluster a mixed list means. They also cost availability: one dead proxy blocked every new client, and a silent aliased node delayed it by 3.3 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Require the cluster ID | Closes every case, but breaks every program and the quick start |
| Require an answer from every endpoint | One dead node blocks every new client |
| A majority of answers only | A list of two nodes tolerates no failure, although the map names both |
| A majority of the endpoints, counting a silent one for a cluster whose map lists it | Chosen |

An earlier review rejected the majority because a foreign cluster can have it. That list cannot be told from a list of the foreign cluster with a stale entry, so it is now a stated limit of the fault model. The probes of members, the alias accounting and the longer wait for a minority are deleted.

## Details that the proposal lacked

- **A late answer can refute the majority.** With two endpoints, a foreign node's stale map can list the silent right one. The clients used to avoid a member's address at which another cluster answers, and would have kept writing to the foreign cluster. They now do so only while a majority remains, and otherwise fail for good. The price is that a client with two endpoints stops if one was dead from its start and is then reused.
- **For `--peers`, the majority says almost nothing.** A map is acceptable only if it lists all of `--peers`, so a retired cluster with the same list always has it. The protection there is to ask all peers before adopting a map, and the machine's record.
- **Asking all peers is quadratic at a founding:** a million connections for 1,000 nodes. A founder finds its data directory's nonce in the map, which proves more than any majority, and asks nobody else. That also lets a used machine found a new cluster without an option, so the proposed exception for unanimous `--peers` was dropped.
- **The record is a file of its own,** named by the peer address, and not a field of the counter files. Those are named by cluster and node, and are never deleted, so after a move to another cluster two would claim the address.
- **An address that answers without a map counts as silent.** Leaving it out of the count would let new nodes list each other, but it may be a member that was wiped too, beside one reused address.
- **A node waits for every address's timeout,** not 600 ms. It chooses once, and its first connections run on a cold JVM.

## Tests

`ClusterBindingTest#clusterWithAtMostHalfOfTheEndpointsReceivesNothing` tries every list of six addresses of two clusters, two of them aliases, with every non-empty subset answering: 665 cases. The stated limit has `#usesAForeignClusterWithMostEndpointsUnlessTheClusterIdIsSet`, its counterpart in `tests/cluster-id.test.ts`, and `JoinerTest#newMachineJoinsAForeignClusterThatHasMostAddresses`.

An independent tester, a model, then ran two real clusters of three nodes. Each client got all 63 lists of four node addresses and two proxies, in four states: all up; one cluster paused; one killed, with a node of the other; one node and its proxy down.

| Clients | Commits to a cluster with at most half of the list, of 252 attempts |
|---|---|
| Java and TypeScript of this release | 0 each |
| Java and TypeScript of 0.7.0 | 40 each, so only an upgrade of the client closes W26 |

A proxy that switched between the clusters under running clients of both releases led no commit to the other cluster. A node with an empty disk exited for a mixed `--join` and for a foreign one on a used machine, and waited beside one foreign and one dead address.
