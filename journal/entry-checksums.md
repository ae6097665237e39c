# One checksum for each Raft entry

## Problem

The transport and the log each computed a checksum from whatever was in memory. An entry that changed in between was stored as valid,
and halted every follower that could not apply it ([X14](bugs/X14-malformed-record-halts-node.md)).

## Decision

The leader computes a CRC-32C of index, term, kind and body. It travels in append requests, is the [log's record checksum](log-record-headers.md), and
returns from the log with a fetched entry. A state machine can verify checksums within a proposal after that computation, so no time is uncovered.

| Passes over an entry's bytes, apart from the transport | Before | After |
|---|---|---|
| Leader | Record, frame | Proposal, apply |
| Follower | Record, frame | Receipt, apply |

The passes have moved from the log's thread to the loop. Their CPU time was not measured. An append request gains 4 bytes for each entry, and a retransmission one pass.

## What failed

- The first version verified a request in its receive buffer. That buffer is a bare address, which `CRC32C` cannot read without a copy or an allocation.
  The follower now verifies the copy that it makes anyway, before it truncates its log.
- Dropping alone would stall the group: a leader retransmits its altered entry forever, and its heartbeats prevent an election. So it verifies each retransmission.
- Stepping down does not remove the entry, and that replica has the newest log for the next election. So the node stops, as for any violated invariant.
- A membership is parsed and serialized again on its way through the log. Another release may produce other bytes, which every follower would then drop. So only an entry with data keeps its checksum there.

`EntryChecksumTest` and `MalformedRecordTest` cover the rules.
