# Staged conditions outlive their snapshot

## Problem

Read an absent note, stage a put, wait 70 s, and commit: the transaction aborted with `SNAPSHOT_EXPIRED`, although it had a lifetime of 10 minutes, and the staged text was gone. The token `absent@S` and `check_range` mean "no write since S". A put followed by a delete leaves only a tombstone, and garbage collection removed that after 60 s, so validation had to give up. The history checker accepted every `SNAPSHOT_EXPIRED`, so no fault test objected.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Pin the snapshot, as a backup does | Keeps every overwritten note of the shard for up to 24 hours because of one abandoned phone |
| Validate at staging, then require only "absent" | Misses a put and a delete after the staging |
| Index the staged keys and ranges, and mark them on each write | A lookup on the save path of every replica, and an interval index to checkpoint |
| A second horizon, for tombstones only | "No write since" needs only each key's newest version. One small row per deleted key, and no work per write |

The minimum over the staged intents is recomputed at each horizon command, every 3 s, so there is no index to maintain. The collector processes a garbage list at the horizon as before, and moves its tombstones to a second list if they must stay. Deleted values therefore go on time.

## What the plain design missed

- **Deriving the registration from the staged step is unsafe across an upgrade.** A replica would replay a 0.1.0 staging entry, register its snapshot, and believe in tombstones that 0.1.0 had already removed. A replica whose checkpoint was later would also compute another state. So the snapshot is a field of the command, and the new horizon command has a new field number; the old one moves both horizons. A step without the field holds the tombstone horizon where it is, which needs no read of the stored steps.
- **"Register only at or above the horizon" would fail a retry.** A phone that repeats a staging call after 70 s, or stages a second step with the same snapshot, is already covered by its own registration. The reply therefore depends on the transaction's registration, not on this entry's. Another transaction's registration does not count: a chain of them could hold the horizon forever.
- **Failing at the key's shard alone destroys the earlier steps.** By then the step has its index in the `OPEN` record, so the transaction can only abort. The home now refuses an expired snapshot first, and the caller can read again and continue. The abort remains for a horizon that passes the snapshot in between. [Atomic staging](atomic-staging.md) later removed that abort.

## Evidence

- `StagedConditionTest` scripts each rule. 18 of its 19 cases fail at 0.1.0; two of those only because they build entries with fields that 0.1.0 lacks.
- The random workload's keys are written too often for a lone tombstone to matter, so `StalledWriter` uses a new key each time. In 100 seeds, 44 validations passed with a snapshot below the horizon. The checker now rejects `SNAPSHOT_EXPIRED` if the staging of every condition was acknowledged.
- With tombstones removed at the horizon, 19 of those 100 seeds fail. Without the registration, 30 do.
- One run on three real nodes, with a stall of 70 s, through HTTP and both clients: the untouched transactions committed, and each conflicted after a put and a delete on its note. Through the clients, the same held for another key that was read and for a scanned range. Steps staged by 0.1.0 just before an upgrade behaved alike.

## Timestamps that the cluster never issued

Reads refused a snapshot above the newest tick, but conditions did not, and "no write since the future" is always true. The home already fetches a tick for each commit, so it compares the request's highest version, snapshot and priority with that. Waiting for the tick before validating would cost a round trip whenever the read was newer than the home's last tick. So validation still runs in parallel, and only a failure waits, which makes the answer independent of that race.

A token of another cluster that lies in this cluster's last 60 s cannot be recognized: it is a plain timestamp, and any value there may have been issued. After a restore, that needs a source whose ticks were ahead of the restored cluster's at the end of the restore; all older tokens have expired. Putting the cluster ID into tokens would change the 64-bit fields that released clients use. The header `cedartx-cluster-id` covers the case instead, and both clients send it.
