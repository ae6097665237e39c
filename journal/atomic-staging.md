# A staging request applies whole or not at all

## Problem

An independent review found three failures in 0.2.0, each with a test that failed there:

| Sequence | Result |
|---|---|
| A handler stages an add at index 1. Its retry stages an append and the add, and is refused. Then `resume(id).commit()` | The counter was 2 |
| `resume` while the first attempt commits | `STEP_MISSING`, which invites a second save under a new ID |
| An expired condition on a shard that has only an unconditional step of the transaction | `ABORTED`, and the earlier steps were gone |

They have two causes. The clients' `stage()` was one request per step, last step first, so the server
could not know which steps belonged together. And the home listed a step in the `OPEN` record *before*
its shard had it. A listed step could therefore lack its content, and a shard's refusal came too late
for anything but an abort.

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| The client compares its steps with the inspection before it stages | Two concurrent handlers both pass the comparison |
| One request with several steps, listed first as before | Stops the mixing. But an interrupted request holds its indexes without content, a retry with other steps can only abort, and the other two failures stay |
| Reserve the indexes, write the intents, mark them complete | A third replication for every staging request, and a rule for displacing a reservation |
| The home stores the content | Large values cross the network and the log twice, and conditions must still register on their key's shard |
| Write the intents, then list all steps with one command | Chosen |

The chosen order keeps two sequential replications, and needs no new log command or stored field:
intents were already keyed by digest, and the `open` command already took a list. Listing is the commit
point of the request, so a leader change cannot split it. A one-request commit does no more work: it
tests a counter where it tested a list. A `stage()` of n steps is now one request and one listing
command; it was n of each, in two sequential rounds.

## What it costs

A request that fails after writing intents leaves them unlisted. That needed five rules:

- Commits and inspections select intents by index and digest, and load no others. Repeated failures could otherwise make one load exceed the transaction's size limit.
- An unlisted intent may have a shorter lifetime than the record that a later request creates. The home therefore answers a shard's expiry call by the record's deadline.
- The limits on `OPEN` records no longer bound the intents, so each shard bounds its own list.
- Requests that share an index wait for each other in the home leader's memory, so the loser of a race writes nothing. The price is that a request to a shard that is down delays an overlapping one until its timeout.
- A request that a commit or abort has overtaken tells its shards to drop the intents.

What remains: an unlisted intent on a shard that the transaction does not otherwise use stays until its
deadline, as a late duplicate always did. If the ID never gets a record, that deadline aborts it as
`TIMED_OUT`.

Clients of 0.1.0 and 0.2.0 still send one step per request, and the server cannot tell a longer retry
from a further step. They work as before, including the first failure.

## Mistakes

- A waiting request can now finish while its record's other waiters are being resumed. The record would then have left the table, and a later request would have loaded a second copy and passed the overlap check. Reading the code found it; `transaction-stage-record-pinned` shows that it was real.
- The TypeScript client took the reply `{"digests": ...}` for a proxy's, because it recognizes a node's answer by its field names. Only the test against real nodes showed that.
- Racing two handlers in the random workload was not enough. The table has the seeds, of 100, that failed with a rule removed.

| Removed rule | Racing handlers | And inspections during the race |
|---|---|---|
| Overlapping requests wait | 77 | not run |
| An inspection reads the record again | 0 | 36 |
| Every shard has its intents before the listing | 0 | 1 |

The simulation is still weak on the last rule; the scripted test covers it. With all rules, 500 seeds
of the final workload passed. The 12 client tests of 0.2.0's TypeScript client pass against these nodes,
and a transaction staged on 0.2.0 took further steps and committed after the upgrade.

## A lost write that only 100,000 seeds found

A settle request for an intent of a proposed commit waited for the record's *next change*, and took that for the record's application.
Atomic staging added another change: the end of a staging request that was still writing its intents. The request was then answered
"dead", and the participant dropped a committed write. Six of 100,000 seeds showed it (10783, 34199, 47968, 62869, 66729, 82575); the seeds of
development and a review by reading did not. No release has the defect. The request now waits again while the record is proposed.
The other four waiters already examined the state each time.
