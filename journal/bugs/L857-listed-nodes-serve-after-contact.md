# L857: nodes that were listed as lost kept serving after the recovered cluster had reached them

**Found by** a reader of the fault model, a model. **Fixed.** What remains is in the [fault model](../fault-model-rows.md).

**Symptom.** Two listed nodes have a majority of the oracle. After the network returned, they confirmed commits until they had stored the new map, or a Raft message had deposed their leaders.

**Cause.** A loop dropped a transaction message with a higher loss version, and forgot it.

**Fix.** `LossFence` remembers that version. Until its map has it, the loop accepts no transaction message and no timestamp, so its replica of the oracle confirms nothing either.
If its map has a loss of its own, that ends 10 s after the last such message, since the two may [conflict](L856-conflicting-accepted-losses.md).

**Test.** `SeparateRecoveryTest#listedNodesStopServingBeforeTheyHaveTheNewMap` withholds Raft and the map, and fails with the mutant `loss-missed-version`.

**Cost.** Two comparisons per transaction message. No format changes.
