# X4: A join with a malformed address halted every node at every start

**Found by** an independent tester of the limits, a model, in 0.4.0.

**Symptom.** After `ChangeMembership` with the peer address `127.0.0.1:270190`, all nodes exited with 70, and again after each restart.

**Cause.** `MembershipCommands.addNode` refused only empty addresses. `Sockets.connect` then parsed the stored address on an event
loop, where an exception is fatal.

**Fix.** `NodeConfig.validateNewNode` checks both addresses, the zone and the machine ID. The metadata leader runs it before it
proposes a join, and the first node before it creates a cluster. The first fix checked every empty data directory, which a tester of it, a model, saw would
keep a wiped member with a blank zone from rebuilding. Unknown fields no longer enter the map.
`Sockets.connect` reports a malformed address as a failed connection, so a cluster that holds one starts and can decommission that member.

The lead on `client_address` was right: it was not validated either. No node connects to it. The Java client and `cedartx status`
already treat a malformed one as a node that is down.

**Tests.** `JoinValidationTest` and `TransportTest#treatsAMalformedAddressAsUnreachable`; the patches are `port-join-validation` and
`port-malformed-address`. Three nodes that 0.4.0 had halted this way, with both addresses malformed, started with the fix,
committed, and decommissioned the member.

**Cost.** None.
