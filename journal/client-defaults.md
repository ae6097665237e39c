# Safe client defaults

The server applied every request correctly, and applications still got wrong results, because the
clients guessed: which cluster was meant, where a resumed transaction continues, and that one page is a
whole log. The figures come from the new tests, run against 4b2d922. The rejected options were reasoned
about, not built.

| Test | 4b2d922 | Now |
|---|---|---|
| `resume(id)`, `add`, `stage`, twice | Both succeed | The second fails, and the counter is 1 |
| Rewrite a log of 1,202 entries without its first | 999 entries | 1,201 |
| Read a log of 36 entries of 1 MiB | 31 entries | 36 |
| Five commands with endpoints of two clusters | All exit with 0 | All refuse, and name both IDs |
| Another cluster takes the address of a running TypeScript client | The commit succeeds there | `WRONG_CLUSTER` |

## One cluster

The Java client already kept the cluster ID of its first answer, so at first only the TypeScript client
seemed wrong. But with a mixed list, the first answer is a race, and two processes with the same
configuration write to different clusters.

| Option | Verdict |
|---|---|
| Require a configured cluster ID | Exact, but breaks every program. It is an option |
| Wait for every endpoint | One paused node would stop all new clients |
| Follow the majority of the endpoints | Hides the mistake, and has no answer for two endpoints |
| Wait for every endpoint, at most 600 ms after the first answer | Chosen. That is the time after which a node counts as silent anyway |

A refused connection ends the wait at once, so only a silent endpoint delays a client, and only once.
The remaining gap: if every node of the intended cluster is unreachable at that moment and a foreign one
answers, the client has nothing to compare. Only a configured ID can close it.

A disagreement at the start is permanent. Recovering when one side disappears would bind the client to
the wrong cluster during an outage of the right one. After the start, a foreign address is only avoided:
otherwise the reuse of one decommissioned machine would stop a running application.

The node checks a header once per call, in front of all routes. A field in each request would add 38
bytes and a comparison to every save, and miss the operator calls. The Java client's streams do not send
the header: a stream ends at one process, whose cluster ID the client has read on that same stream. The
status is 412, because `fetch` resends a request after 421.

## Resuming

`resume(id)` continued after all staged steps, including those of the handler's own first attempt.

| Option | Verdict |
|---|---|
| Drop new steps that equal the last staged ones | Loses a deliberate second `add(+1)`, and misses a retry whose value holds a time |
| Refuse such steps | Misses that retry too, and one that generates a new key |
| Never stage after `resume(id)` | Safe, but breaks the common single continuation, whose first attempt is not ambiguous |
| Store with each step that its index was inferred, and refuse a second inferred continuation | Chosen |

Two concurrent first attempts use the same indexes, where the server already deduplicates. The cost is
that a program which stages after two different `resume(id)` calls must now pass the step count.

A commit after `resume(id)` stages nothing, so its retry sees the same steps and has the same
fingerprint. It is refused only if it writes a partition that an inferred step wrote, which catches a
handler that falls back from `stage` to `commit`. Such a fallback that also chooses new partitions is
indistinguishable from a final, different step.

`resume(id, stepCount)` can complete an interrupted staging, which opened a new hole: a retry with fewer
steps would fill the gap below the first attempt's last step, and the mix would look complete. The
client refuses that. This missed a retry with more steps; see [atomic-staging.md](atomic-staging.md).

## Complete reads

Failing on any cursor would have been simplest, but makes a log of 1,001 entries unusable in a
transaction. The clients follow cursors at the snapshot, up to 64 MiB. Besides the entry count, two more
things cut logs: the 32 MiB limit of a response, and the logs inside a scan. Single requests stay paged,
since their replies carry the cursor; `get` and `scan` now say so on standard error. An outcome lists at
most 16 conflicts, which is documented and does not change the outcome.

## Files, tokens and confirmations

Permissions at each creation site would miss RocksDB, crash dumps and the next new file. The launcher
sets the umask instead, and a node also closes its existing data directory.

The `monitor` right permits only `/metrics`. The status page's data needs `read`, since it names keys.

| Irreversible command | Guard |
|---|---|
| `retention --set`, `node trust-disk` | State the loss, and ask |
| `node decommission` | Loses no data, can be canceled, and refuses to leave too few machines |
| `restore`, `backup`, `export`, `security init` | Refuse a target that is in use |
| `import`, `put`, `delete` | Replace data only with an explicit option or version |
| `security revoke-token`, `txn --abort` | Name the one thing that they end |

`retention --set` gives the cutoff time and no count, which would need a scan of every outcome.
