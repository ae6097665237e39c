# W60: after a disk replacement, a member joined another cluster

**Found by** an independent tester of the operator's tools, a model, in release 0.6.0. **Partly open.**

**How it showed.** A node's first `--join` address had been decommissioned, and another plaintext cluster had reused it. With an empty disk, the node joined that cluster, became ready, and read a committed key as absent, in 2 of 2 runs.

**Cause.** `Joiner` requested the join from the first address that answered, and compared it with no other.

**Fix.** A node with an empty disk asks every `--join` address, and refuses to start if two clusters answer. The first version skipped that check if the foreign map listed the node's address, which a tester of the fix, a model, showed.

**Still open** if none of its own cluster's addresses answers. In history A, the silent addresses are those of the node's own cluster. In history B, the node is new, and they are failed members of the answering cluster, listed by an alias. The node has no stored data and receives the same bytes, and must join in B.
Requiring every address to answer would end that for a stricter rule than the manual's, under which any one member suffices. A separate certificate authority for each cluster supplies the missing fact.

**Tests.** `JoinerTest#refusesAddressesOfTwoClusters`, with the patch `founding-join-single-cluster`. `#joinsNoForeignClusterWhileItsOwnIsDown` is the expected failure.

**Cost.** A join waits for the timeout of a silent `--join` address.
