# The counterexamples that shaped the protocol

## Problem

The protocol adds commuting intents, parallel validation and term-based settlement to Percolator, and no published proof covers that combination. Its hazards need a duplicate message, an election and a reader in one particular order, which a prose argument misses easily.

## Options

| Option | Result |
|---|---|
| A written design alone | Stated 14 of the 23 rules below. The model showed that nine more were needed (†) |
| TLA+ with TLC | Not available from the package registries in use |
| An executable model in Java, [tools/model](../tools/model/README.md) | Chosen: exhaustive search of small scenarios, random search of larger ones, minimized traces, and a switch for each rule |

With all rules enabled, 400,000 random schedules and seven exhaustive searches (21,006 to 1,537,041 states) found no violation. Exhaustive searches that combine a reader, an election, a retry and a duplicate timed out, so only random schedules cover that combination.

## What each rule closes

From one run of `rules 200000` (27 s, pinned to 4 cores of an AMD EPYC virtual machine). Each row disables one rule. *Seed* is the first random schedule that fails, so it shows how rare the failure is; *actions* is the length of the shortest minimized trace. † marks a rule that the model added.

### An add applies twice

| Rule | Seed | Actions | Counterexample |
|---|---:|---:|---|
| `RECORD_LOG_INDEX`: the status record names each intent's log index | 351 | 14 | A duplicate validation arrives after the intent was resolved and writes a second intent of the same attempt. The record says that the attempt committed, so it applies too |
| `RESOLUTION_LOG_INDEX`: so does each resolution | 254 | 13 | The same second intent is matched by a duplicate of the first one's resolution |

### A committed write is lost

| Rule | Seed | Actions | Counterexample |
|---|---:|---:|---|
| `SETTLE_TERM_RULE`: a home leader does not judge attempts of later terms | 2 | 11 | A deposed leader knows no such attempt and answers "dead". The intent is dropped, and its successor commits |
| `SETTLE_SERVING_RULE`: nor any before it has applied its log | 127 | 10 | A new leader answers "dead", then applies its predecessor's surviving flip |
| `IDEMPOTENT_VALIDATION`†: a repeated validation keeps the intent | 3 | 8 | The duplicate rewrites the intent at index 2, while the flip names index 1 from the first reply |
| `ATTEMPT_ORDER`†: only a higher attempt replaces an intent | 0 | 11 | A delayed validation from term 1 replaces the intent of term 2's attempt, which commits |
| `ACKNOWLEDGE_APPLIED_INDEX`†: acknowledge a resolution only after applying the named index | 0 | 11 | A deposed participant leader never saw the intent and reports it gone. The record drops its participant list, and nothing names the real intent |
| `STAGE_KEEPS_VALIDATED`†: staging leaves a validated intent alone | 703 | 10 | A duplicate stage request turns the validated intent back into a staged one before the flip |
| `SWEEP_ONLY_STAGED`†: the sweeper drops only what is still staged | 96 | 13 | A deposed leader sees the intent as staged and asks about it. The answer, "final, drop it", reaches its successor, where the intent is validated and committed |

### A snapshot omits a committed write

| Rule | Seed | Actions | Counterexample |
|---|---:|---:|---|
| `NEW_LEADER_FLOOR`: a new leader fetches a tick as its floor | 1,308 | 11 | The old leader serves a read at 6. The new one does not know, and lets a write commit at 3 |
| `READ_CONFIRMATION`: confirm leadership before a read | 1 | 10 | A deposed leader serves a read at 9 after its successor committed at 6 |
| `PUSH_RAISES_FLOOR`: a push raises the home's floor | 96 | 10 | A reader at 6 is told to pass a live intent, which then commits at 3 |
| `READ_WAITS_FOR_COMMIT_RECORD`: a read waits for proposed flips | 36 | 9 | Home steps have no intent. A read at 4 returns between the proposal of a flip at 2 and its application |
| `SETTLE_WAITS_FOR_COMMIT_RECORD`: a proposed flip cannot be pushed | 21 | 10 | The home answers "pushed above 6" although the flip at 3 is already in its log |
| `READ_WAITS_FOR_VALIDATION`: a read waits for proposed intents | 431 | 9 | An intent is proposed with a minimum timestamp of 1. A read at 6 returns before it is applied, and the write commits at 3 |
| `SHRUNK_RECORD_WAIT`†: after "already resolved", a read waits for the drop entry | 4,629 | 18 | A leader is deposed during a read. Its successor applies the intent and the record drops its participants. The old leader hears "drop it" and returns without the write |

### A condition is false at commit

| Rule | Seed | Actions | Counterexample |
|---|---:|---:|---|
| `CHECK_INTENTS`: a check leaves an intent | 25 | 12 | A check passes, a put of that key commits at 3, and the checking transaction commits at 6 |
| `CHECK_RAISES_FLOOR`†: a committed check raises the floor | 25 | 15 | The check commits at 6 and is resolved. A put that fetched its tick earlier then commits at 3, below it |
| `VALIDATION_COUNTS_PROPOSED`: proposed intents obstruct | 26 | 10 | A put validates while another's intent is proposed but not applied. Both replace the same version |
| `VALIDATION_COUNTS_COMMIT_RECORDS`†: so do the home steps of proposed flips | 35 | 8 | Two puts on their home shard propose flips in a row, from the same version |

### Other violations

| Rule | Seed | Actions | Counterexample |
|---|---:|---:|---|
| `OVERFLOW_REFETCH`: fetch a tick when the offset overflows | 4,070 | 17 | "Floor + 1" climbs to 6 before the oracle has issued 6. A transaction that starts after that acknowledgment also gets 6, against real-time order |
| `FIRST_OUTCOME_WINS`: the first final record stays | 21 | 6 | A status query proposes an abort behind a flip, and overwrites the commit |
| `CONFLICT_CONFIRMATION`†: confirm leadership before reporting a conflict | 809 | 11 | A deposed leader compares a current expected version with its stale data, and aborts the transaction falsely |

## Lessons

- Nine of the 23 traces need an election, and five need a duplicated message. Tests must inject both, and must keep deposed leaders running.
- Several failures come from state that is proposed but not yet applied. Every check at a leader has to count it.
- The two rarest failures took over 4,000 schedules, so the short check in `bin/test` runs 5,000.
- The model leaves out liveness, Raft itself, returning replicas, oracle failover, deletes, logs, range checks, the `OPEN` record and garbage collection. It checks the design, not the code.
