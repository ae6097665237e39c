# Work that is in the history, but not in the product

| Work | To continue | Missing |
|---|---|---|
| One recovery protocol with generations, `cluster recover`, and their journal entries (L45, H88) | Revert `5f22ca0d` | The export of a diverged replica, mutants of the new rules, lint, the whole suite and an independent test. Its first version discarded a commit of an unlisted node in Raft's seed 1700; the fix has had no second reader |

The rules for transactions after a data loss, and the schema of `Recover`, are in the product, but nothing triggers them without the protocol.

**Open suspicions about the protocol.** A replica that answers but is not named does not vote, so commits that it receives after its report could be
discarded; the fix for seed 1700 may close only one variant. `trust-disks` on an isolated quorum of nodes that were declared lost can outrank the recovered
group. The order of disjoint recoveries depends on wall clocks. `TrustDisk` still accepts `accept_data_loss`, which skips the command's checks for the oracle.
Its replaced tests need a second reader, above all `AcceptedLossTest` and `SafetyChecker`.

**A trap of the package move.** Its script finds the declarations to make public by compiling. Run without generated sources, it missed some, and
a commit that was carried across the move thus made a field package-private again, which broke the build.
