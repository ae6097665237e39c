# H10: with several loops, replies did not take the detour around a cut link

**Found by** an independent tester of large clusters, a model.

**How it showed.** With four loops on each node and one cut link, commits between the two ends aborted after 5 s.

**Cause.** A relayed probe told only the peer's loop with the same index that the link was cut. The loop that owed the reply kept receiving relayed requests, so it saw no silence.

**Fix.** The loop that receives a relayed probe tells each loop of its node, which then probes the link itself. A first reply can still be lost, and its call is resent after
about 1 s: the simulation's commits take 0.4 to 1.3 s.

**Test.** `CutLinkTest#detoursRepliesOfEveryLoop`; patch `relay-each-loop`.

**Cost.** One local message for each loop and relayed probe.
