# One diagnosis for the command and the page

## Problem

The page derived node states in JavaScript from the raw reports. It named a dead node without a remedy, described a total outage as "0 of 60 shards have a leader", and missed each rule that was added to `cedartx status` later.

## Decision

`ClusterStatus` moved from the command to the server module, and the page's node sends its result. The page's own rules were deleted.

The same rules give a wrong answer from the wrong place. A node that is cut off hears no peer, and would advise restarting the healthy majority. So a node that reaches no serving oracle calls silent nodes `unreachable`, and only a refused connection means `down`.
The command also has routes that the peer port lacks. The page's node therefore tries a silent node through a third one, which keeps a cut link from looking like a dead node, and asks `/livez` on its client port, which tells a partition from a hang.
Forwarding the viewer's token to the other client ports would have matched the command exactly, but a token does not leave the node that receives it.

One difference remains: a node that only the operator's machine reaches is `partitioned` for the command, and does not answer for the page.

## A hung node

The page stayed green until its request's timeout of 10 s. The report now says how long a collection may take, and the page turns red 1 s after that. With three nodes, that took 2.8, 3.4 and 3.4 s after SIGSTOP. The request continues, so a large, slow cluster still gets its data.
The links to other nodes needed one exception in the guard against other sites: a navigation to `/status/`, whose HTML holds no data.

## Hot keys

The viral counter was not first in two of four looks. Those looks were not repeated on the old code. The likely cause is chance: one request in 32 gives a key with 25 writes a second about 12 samples in 15 s.
The sampling period now follows the load, for at most 400 samples a second on a node. A low load is counted exactly, and a peak costs no more than before.
Under Cedarleaf's traffic at 300 saves/s, the viral counter was then first in eight of eight looks.
A sampled commit is matched with its response, so attempts and committed writes are separate columns.
