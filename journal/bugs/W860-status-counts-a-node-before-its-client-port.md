# W860: `status` found no problem before a restarted node's client port listened

**Found by** CI, in which `SingleEndpointTest#trustsNoDiskThatTheLoadBalancerPicks` failed once, on a commit that had passed the same suite. That refused a whole submission. **Fixed.**

**Symptom.** The test restarted a node, waited for "No problems found", and then ran a command through a load balancer. The command failed with "the request to localhost:44677 failed: null".
An operator behind a load balancer would have seen the same, and `safe-to-stop` could count a node that clients could not reach yet.

**Cause.** A node starts its client port on a separate thread, since loading those classes takes over a second. It attached its event loops to the admin service without waiting for that thread.
Peers relay the status over the peer port, so on a slow machine the node reported that it served while its client port still refused connections. [W309](W309-relay-hides-a-failed-client-port.md)'s fix sees a closed port only where the command can reach the advertised addresses.
A temporary delay of 20 s before the port's start confirmed it: 5 of the class's 20 tests then failed.

The "null" was a second bug: a closed channel's exception has no message.

**Fix.** The node reports that it is starting until its client port listens. Its replicas still take part in elections meanwhile, so a restart costs no more time.
`RootCauses.describeRootCause` names the exception's class if there is no message, in the commands, the Java client and the node.

**Test.** `SingleEndpointTest` connects to every client port as soon as `status` finds no problem. That catches the race only on a slow machine, or with the delay above, with which the class passes after the fix. `#namesTheCauseIfTheLoadBalancerClosesTheConnection` covers the message.
