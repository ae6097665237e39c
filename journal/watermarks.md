# Resolution by watermark

## Problem

A home must list a committed intent until its shard has resolved it, or the intent would settle as dead. At 4b2d922 it learned that per save:
two calls, each with a pending object and a timeout, two replies, and one replicated command that dropped the list. No client waits for any of it.

## Decision

A resolution is a one-way message. A participant reports one log index per home with every validation, and the home drops all intents up to it with one command.
[protocol.md](../docs/protocol.md#watermarks) has the rules. They were only reasoned, not model checked, so each has a scripted test and a
`transaction-watermark-*` patch.

The figures are from the simulator, with three nodes, 60 shards and 15,000 three-key saves a second, on uniform keys and without reads. Each is one run.
Allocation includes the simulator and the client, so only the difference means something. CPU time on the shared machine varied by more than any effect.

| Per save | Before (f4ca803) | Every 250 ms (8866435) | Every second (chosen) |
|---|---:|---:|---:|
| Replies to resolutions, by construction | 2 | 0 | 0 |
| Commands that drop intents | 1 | 0.67 | 0.23 |
| Polls | 0 | 0.043 | 0.000 |
| Allocated bytes | 71,827 | 67,979 | not comparable: a later base |

Real nodes at 10,000 saves/s proposed 0.32 watermarks and sent 0.006 polls per save. The commands are bounded by the 3,540 pairs of shards, not by the load.

With 1,000 shards at 1,000 saves/s, the chosen intervals cost 0.036 commands per save in the first seconds. That understates the steady state: a poll is due only after 30 s there,
and a pair that is used less often than that costs a poll and a command per intent. From 35 s after the load, ten seconds had no poll and no watermark,
and 1,284 frames against 1,300 before the change.

## Wrong guesses

- **"Four commands a second are nothing."** That is per pair of shards. At 60 shards it kept two thirds of the commands that the design was to remove.
- **"A new home leader can just send its resolutions again."** It knows no leaders yet, and a one-way message follows no redirect;
  `newHomeResumesResolutionFromCheckpoint` failed. Now the poll finds the leader, and the home resends only what is above the answer. That also spares a new
  leader the up to two seconds of listed intents that are already resolved.
- **"Keep the highest watermark."** An operator who accepts data loss can rewind a participant's log, and an old maximum would then drop intents of new commits.
  A watermark is used once and never stored. This was found by reasoning, and has no test.

## Costs

- A lost resolution waits for a reader, the sweeper or a poll. Before, the router resent it.
- An outcome can be purged only after the next watermark, up to about 32 s later with 1,000 shards.
- Aborts remain calls. They are rare, and a shard with only staged intents has had no validation that would have corrected the route to it.
