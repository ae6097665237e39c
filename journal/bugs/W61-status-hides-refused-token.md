# W61: `status` advised a restart of nodes that refused its token

**Found by** an independent tester of the operator's tools, a model, in release 0.6.0.

**How it showed.** With a new token on only one of three nodes, `status` said that the other two "do not answer", and advised a restart, in 2 of 2 runs.

**Cause.** `AdminClient.queryNode` explained only a foreign node and a rejected certificate, and took every other error for silence.

**Fix.** It names a refused token and its remedy. Such a node reports nothing, so it still counts as down, as one with a rejected certificate does, and the exit code stays 1.

**Test.** `SecureClusterTest#statusNamesNodeThatRefusesTheToken`, with the patch `operator-refused-token`.

**Cost.** None.
