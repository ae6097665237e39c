# Adds with bounds

## Problem

100 concurrent saves ran against a quota of 50. With a validated read of the counter, 50 committed after 604 attempts and 13.5 s. With an unvalidated read, all 100 committed.

## Options

| Option | Verdict |
|---|---|
| Treat a bounded add as an exclusive write | Correct, but a counter would take one commit per round trip even far from its bound |
| Count every pending delta as committed, and abort at once | Refuses a save because of another that later aborts |
| Decide from the lowest and the highest total that the pending deltas can give | Chosen. The leader already kept both sums to detect overflow. Only an add between the two waits |

An unbounded add has to respect the bounds of pending intents. With a total of 1, A validates -1 with a minimum of 0. An unbounded -1 that validates later can still commit at a lower timestamp, and would leave A at -1. Each counter therefore keeps the strictest pending bounds in two sorted multisets, which exist only while a bounded intent does.

A waiting add claims its key exclusively. With a compatible claim, a stream of small adds that always fit could keep a larger one undecided forever.

The bound applies to the total after the transaction, not after the step, because an intent stores one summed delta for each key.
