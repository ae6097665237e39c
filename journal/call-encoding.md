# Calls between shards as flyweights

## Problem

At 4b2d922 each call was three nested protocol buffers with their builders, a pending object with three lambdas, and a boxed entry in a linked map.
A commit added two tree maps, a list of digests and a `UUID` per lookup. Every tick visited all status records, and every 50 ms all pending calls.

## Decision

- A message is a fixed header and a body, written straight into the frame. Commit, validate, resolve, settle and their replies are SBE; the rare ones stay protocol buffers behind the same header.
- A pending call is a base class with list links, so a commit's participant, or a home's settle queue, is its own call. The list is in start order, and a tick stops at the first call that is not overdue.
- Status records are visited only when the earliest deadline has passed.
- A commit is one immutable step list. The home sorts indexes into it, hashes it in place, and validates its own steps in place. On the same loop it is passed by reference.
- A settle answer is one number per query, in order. It applies to the intent objects that were asked about, so it need not repeat their names.

## Measurements

| | Before | After |
|---|---:|---:|
| Simulator, bytes allocated per save, at c8e4683 and 86e708c (the setup of [watermarks.md](watermarks.md)) | 78,858 | 74,739 |
| Real nodes at 10,000 saves/s: CPU share of `coordinator`, `rpc`, `runtime` and `Settler` | 10.8% | 10.4% |

The first row isolates the commit that rewrote the bodies and the coordinator; the header and the call table (1449a14) were not measured alone.
The second row is one run each on an overloaded machine, with other changes between them. **It shows no CPU gain.** Without the shared ID table and the
writers of steps and responses, about 7% remain, or 35 µs per save at that low rate, against a budget of 20 µs. The largest items are SHA-256 (0.7%), which the stored
fingerprints require, and the first touch of a call when its reply arrives (1.0%), which suggests cache misses.

Apart from the step list, these classes allocate about 0.8 KB per save by sampling: responders, the commit, its calls and its request.

## Tried or rejected

- **Shrinking sparse ID tables.** Their probes took 2.3% of all CPU, and the guess was that a burst had left them too large for the cache. Halving a table
  after 256 removals below one eighth full gave 2.3% again, so it was dropped.
- **Pooling commits and responders** could save most of the 0.8 KB. It was not built: ticks, confirmations and loads can call back after a commit has ended, and a reused object
  would turn that into a wrong answer.
- **Calling a local shard directly.** A reply can be immediate, and would reenter the router and the admission queue. The reference goes through the loop's deferred tasks, within the same turn.

## A test that went blind

When reads got their own message type, a test's filter for the old type matched nothing. The test still passed, also without its rule. Only the rule-removal patch showed it.
