# W39: `status` called a node with an expired certificate down, and advised a restart

**Found by** an independent tester of the clients, a model.

**How it showed.** The node's peer connections stayed open and its shards served, but `status` said "Not serving ... An election is in progress". The advised restart would have failed.

**Cause.** Every failed request counted as silence, and a leader that did not answer the command as absent.

**Fix.** A rejected certificate is named with its remedy. A group whose followers still hear a leader that does not answer is reported as unknown. The exit code stays 1.

**Tests.** `SecureClusterTest#statusNamesNodeWhoseCertificateIsRejected` and `StopSafetyTest#doesNotCountFollowersOfLeaderThatDoesNotAnswer`; patch `operator-rejected-certificate`.

**Cost.** None.
