# Operator commands through one endpoint

## Problem

Through a forwarded port, `status` printed `0 of 6 serving` for a healthy cluster, called every node
`down`, and advised decommissioning each. `safe-to-stop` and `drain` failed too. The commands asked
each node at its advertised client address, and took their own failure to connect for the node's
state. No test saw it, because all ran on the cluster's network. A recovery must reach every node,
so it would have been impossible from a bastion.

## Options

These were compared by reasoning; only the last was built.

| Option | Against it |
|---|---|
| One RPC that returns the whole cluster's status | Fixes `status` alone. Every later per-node call needs its own version |
| The node proxies the HTTP/2 call to the target's client port | The least code, and the target checks the token itself. But behind a load balancer, the client port is often open to the balancer only. Nothing else requires that nodes reach each other's client port, so a healthy cluster would look dead again |
| Always relay over the peer port | A node whose peer links are cut would be `down`, not `partitioned`, even for an operator who can reach it. One node would open a connection for each of 1,000 |
| Try the advertised address, and relay over the peer port if that fails | A second's delay where a firewall drops packets |

## Design

A header names the target's node ID. The entry node checks the token against the method as usual,
and sends the method's name and the request's bytes over a new peer connection. The target looks the
method up in its gRPC service definition, so a new RPC needs no relay code. The address comes from
the entry node's stored map, and the handshake checks the cluster and the node ID. So a caller cannot
make a node connect anywhere else, and the metadata group is not involved.

The command finds a route with status requests: direct, through up to three endpoints, and through
two third nodes in case a link is cut. They start staggered and share one deadline, so a paused node
costs no more time than before. A call that changes something takes only the route that has answered.
It carries the header on the direct route too: another member that has taken over the address then
relays it, instead of draining itself.

## What a relay does not solve

- If the endpoint's node is itself cut off, its view equals that of the last survivor. `status` then
  says `unreachable` and `Unknown`, and gives no advice to decommission. Only a refused connection
  on the peer port, or silence on the clients' own network, makes a node `down`.
- A decommissioned node exited at once, which would end a `decommission` through that node's port
  with a connection error. It now waits 4 s.
- A TLS client checks the endpoint's host, which for a forwarded port is `localhost`. Skipping the
  check on loopback would accept any certificate of a shared authority, so new node certificates
  carry that name instead.

`SingleEndpointTest` runs the commands through a round-robin proxy, with TLS, against nodes on whose
advertised addresses nothing listens.
