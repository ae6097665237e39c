# Lifetimes in ticks, and snapshots of another cluster

## Lifetimes ended early

Snapshots and staged steps expire in ticks. A new oracle leader set its clock to the ceiling, up to 2 s ahead, and gave that back at
only 10% of the elapsed time. Ten pauses of the oracle's leader thus cut lifetimes of 60 s to 50 and 54 s. A clock that was behind the
wall clock, as after an outage, gained 10% and shortened them too.

| Option | Verdict |
|---|---|
| Each shard leader measures lifetimes on its own monotonic clock | Not built. A restarted process has no samples: it either trusts the ticks again, or a crash loop stops garbage collection |
| A shorter ceiling interval | Not built. Jumps still add up, and a slow metadata log would stop all ticks sooner |
| The clock survives a change of leader | Chosen. The ceiling is the clock plus 2 s, so each follower can derive the clock from it, with no new stored field |

Ticks still jump to the ceiling, but then nearly stand still until the clock has caught up. The lead is thus at most 2 s after any
number of changes. The gain is limited to 1%, and each lifetime has a margin of 2 s and 1%: history is kept for 62.6 s.
The cost is that ticks need 100 hours to make up an hour's outage. Only outcome retention compares them with the wall clock, and it errs on the long side.

## A restored cluster accepted its source's snapshots

Both clusters' ticks follow the wall clock, so a snapshot of one is soon a valid number in the other. `check_range` then passed
although the scan had read other data. Versions and `absent@` tokens are harmless, since they describe the value that is validated.

| Option | Verdict |
|---|---|
| Put the cluster ID into HTTP's `snapshot` string | Not built. It breaks callers that parse the documented 64-bit integer, and misses the command line and gRPC |
| A restored cluster demands the cluster ID header | Not built. It breaks working programs right after a disaster |
| Start the restored cluster far ahead | Not built. The source's lead is unknown, and ticks would stop meaning time |
| Mark the ticks themselves | Chosen. All ticks of a cluster have one residue modulo 16 µs, and a restore avoids the source's |

The residue is stored in the ceiling, and a new cluster takes it from its first clock reading. It separates a cluster from its source with
certainty, and from any other with a probability of 15/16. A larger modulus would let ticks outrun the clock: at 16 µs, 30,000 ticks a second use half of it.
