# Work that is in the history, but not in the product

Each was committed and then withdrawn. Revert the named commit to continue it.

| Work | Withdrawn by | Missing |
|---|---|---|
| One recovery protocol with generations, `cluster recover`, and their journal entries (L45, H88) | `5f22ca0d` | The export of a diverged replica, mutants of the new rules, lint, the whole suite and an independent test. Its first version discarded a commit of an unlisted node in Raft's seed 1700; the fix has had no second reader |
| Watches | `FAILED` | Lint, the whole suite and the load test |

The rules for transactions after a data loss, and the schema of `Recover`, are in the product, but nothing triggers them without the protocol.

**A trap of the package move.** Its script finds the declarations to make public by compiling. Run without generated sources, it missed some, and
a commit that was carried across the move thus made a field package-private again, which broke the build.
