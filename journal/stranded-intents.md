# Settling stranded intents

## Problem

A crash can strand 50,000 intents. Every reader that meets one must settle it correctly, and 1,000 readers must not
become 1,000 requests to the home shard.

## Design

A shard leader asks on behalf of all its readers, with at most one request in flight to each home and up to 4,096
intents in a request. The sweeper uses the same queue, so readers change only when a request leaves, not how many do.
Settlement by each reader was not built, so there is no measured comparison.

## How the intents are stranded

Killing a loaded coordinator is not enough: admission bounds its attempts in flight, and resolutions follow a commit within
milliseconds. The tests therefore lose all resolutions and settlement requests while they build the backlog, then lose
validation replies too, and then close the client and kill the coordinator.

| Kind | Intents | Must |
|---|---|---|
| Validated, record `COMMITTED` | 17,000 | commit |
| Validated, record `ABORTED` | 17,000 | abort |
| Validated, no record | up to 4,000 | abort |
| Staged | 16,000 | stay until their deadline |

Half of the validated intents are adds to one counter, which every read includes.

## Results

In the simulation (6 shards, 8 pairs of home and participant), 10 readers and 1,000 readers both caused 10 settlement
requests. On real processes (60 shards, 800 pairs) there were 800: one for each pair.

## What failed

The first three runs on real processes took 3.3 to 3.4 s to settle, against a limit of 2 s. The wrong guess was the busy
machine. A timeline showed the backlog standing still for seconds, and two causes:

1. The scenario ended its message loss only after the killed process had exited, which took longer than the elections.
   The first request to each new leader was therefore lost. It now ends the loss at once, and counts from the kill.
2. That exposed a defect. A call kept the resend backoff that it had built up against the old leader, so one lost
   message cost up to 3.2 s. A change of leader now resets the backoff. `StrandedIntentsTest` loses that first request
   on purpose.

With both changes the same run took 0.9 s, elections included. They were not measured apart.
[Fault testing](../docs/fault-testing.md#scenarios) has the current figures.
