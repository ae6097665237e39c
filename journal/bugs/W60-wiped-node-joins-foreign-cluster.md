# W60: after a disk replacement, a member joined another cluster

**Found by** an independent tester of the operator's tools, a model, in release 0.6.0.

**How it showed.** A node's first `--join` address had been decommissioned, and another plaintext cluster had reused it. With an empty disk, the node joined that cluster, became ready, and read a committed key as absent, in 2 of 2 runs.

**Cause.** `Joiner` requested the join from the first address that answered, and compared it with no other.

**Fix.** A node with an empty disk asks every `--join` address, and refuses to start if two clusters answer. The first version skipped that check if the foreign map listed the node's address, which a tester of the fix, a model, showed.

**Open after that:**

- None of the node's `--join` addresses answers for its own cluster. I argued that it then cannot tell itself from a new node, and the tester of the fix refuted that: its counter file survives outside the data directory, and a member connects within 0.3 s with its cluster ID.
  Neither is conclusive, since that directory may hold the counters of other nodes, and a reused address draws the connections of a foreign cluster too.
- A node with `--peers` adopts the first map that it receives, even if another peer has a different cluster's. The tester showed that in 2 of 2 runs, with a retired cluster that had the same `--peers`. The node did not become ready.

**Second fix.** The node [enters the cluster of most listed addresses](../cluster-identity.md), with `--peers` too, unless its machine has recorded another. `--cluster-id` replaces both rules.

**Tests.** `JoinerTest#refusesAddressesOfTwoClusters`, with the patch `founding-join-single-cluster`. `#joinsNoForeignClusterWhileItsOwnIsDown` and `BootstrapTest#wipedNodeAdoptsNoMapOfAForeignCluster` were the expected failures. `MetadataLoaderTest#replacedDiskEntersAnotherClusterOnlyByItsId` covers the record.

**Cost.** A start with an empty disk waits for the timeout of a silent address.
