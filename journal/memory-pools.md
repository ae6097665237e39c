# One tree of memory pools

**Problem.** The memory budget covered only clients. Each later exhaustion had added a limit of its own ([the list](resource-bounds.md)). With a heap of 1 GiB the budget was 341 MiB,
and the other limits added about 720 MiB for each loop, on and off the heap. The rule for headroom was written three times, and five classes tracked their own charges.

**Decision.** `NodeMemoryBudget` is a tree of `MemoryPool`s, each with a guaranteed and a maximum size ([the sizes](../docs/flow-control.md#the-memory-budget)). The shares of the heap sum to half of it,
whatever the number of loops. A `MemoryReservation` is what one holder has charged. It ends with its request, or with the group of its leadership.

| Option, by arithmetic | Result |
|---|---|
| One pool for everything | Two nodes can fill it with requests that each wait for a call to the other |
| A fixed size for each role | With the sizes that one legal transaction needs, they take 77% of a heap of 1 GiB, beside up to 40% for the store |
| **Guarantees, and maxima that overlap** | Clients keep their third while the others are idle, and each role can always make progress |

| Deleted | Now |
|---|---|
| `WaitCharges`, `StagedValueCharges`, `StagingReservations` | Reservations of the leadership. `StagedValueAdmission` and `StagingAdmission` keep only the rules for refusing |
| `InspectionCharges`, `RemoteCallLimit` | `CallReservations`: a reservation for each call, until its reply |
| `LeaderIntentLimit`, `SendQueueLimit`, `PartialFrameLimit` | Shares |
| Two triggers for aborting stalled commits | Any refusal on the heap |

**A small save touches no new shared counter.** Head loads and log entries are counted in plain fields of their loop, which publishes the sums once a tick and reads back its limits.
The limits can therefore lag by 10 ms. Replication cannot refuse, so its limits shrink instead. A batch of requests reads about 15 counters in place of 7, of which it writes the same one as before.

**What can exceed the half.** A share below its guarantee grants one holder of any legal size, each limit on log entries allows one more entry, and staged steps in progress can exceed their third.
No test fills all shares of a real process at once.

## Awaited shards

The plan was to replace the rule that aborts large commits after 2 s of silence with a cap for each awaited shard. The caps were added, but the rule stays:

- The sum of the caps of many dead shards still fills a share, and only ending their holders frees it.
- A commit can also wait on a healthy shard, for an intent whose home is dead. Its own home sees no silent shard.
- A cap that refuses at once would fail commits during a failover of a second, which `commitsOutlastAShortOutageAtTheLimit` forbids.

The cap on bytes closes [H26](bugs/H26-stalled-commits-fill-call-limit.md), and that on calls [H96](bugs/H96-staged-commits-exhaust-credits.md).
