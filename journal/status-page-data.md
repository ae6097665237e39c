# The status page's data

Every node must show the whole cluster, at no cost to the save path, and without weakening the
protection against cross-site requests.

## Reaching the other nodes

Only the last option was built.

| Option | Assessment |
|---|---|
| The browser queries every node | Needs CORS, which the nodes refuse, and a route from the browser to every node |
| The node queries the client ports | It must forward the viewer's token, or hold one of its own |
| Reports travel in the replication frames | Costs the event loops something when nobody is looking |
| **The node queries the peer ports** | Mutual TLS already authenticates it. Nothing runs without a viewer, and viewers share one collection |

The page computes rates from two reports, so nodes keep no history and the plots start empty.

## Hot keys

The receiving node samples one request in 32 into a Misra-Gries summary. All of `recordRequest`, the
latency histogram included, took 94 to 149 ns of CPU per three-step commit: six runs of 10 million
calls on one thread of a busy shared machine, with mostly distinct keys. A save's budget is 150 us.
Contention between threads was not measured.

The first summary had 256 entries. For a counter with about 100 writes a second, the page showed 61.
The summary's error bound was about 16 a second at that load, and sampling 50 events adds about
15%. It now has 1,024 entries.

## Aborts

Counting aborts in commit replies missed expired and requested aborts, and counted a resent commit
twice. The home shard's leader now counts each abort when it applies the record.

## Lag

A follower that is cut off does not know the leader's commit index, so no node can export its own
lag. Subtracting two nodes' indexes in Prometheus would mostly measure the time between their
scrapes. The alert therefore compares a replica's applied index with the group's commit index of one
minute earlier.
