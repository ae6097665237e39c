# X14 (KB20): A record with a malformed body halted its receiver

**Found by** reading, when frames got their present format. Reproduced in the simulation.

**Symptom.** A frame with valid lengths and kinds, but a body that could not be decoded, made the receiving node exit with 70.

**Cause.** Bodies were decoded in the middle of their handling, where an exception may leave the state half changed and is therefore fatal.

**Fix.** `FrameRouter` first checks each record with `RecordStructure`, which changes no state: lengths, message and entry types,
step lists and every Protocol Buffers message. It drops a record that fails, which each protocol tolerates, counts the event
`malformed_record_dropped`, and logs the first.

**Tests.** `MalformedRecordTest`; the patch is `transport-malformed-record`.

**Cost.** Each received record is walked twice. The first version also parsed each Protocol Buffers body twice, which [doubled the allocation of a save](../record-decoding.md).

## Records that decode but violate the protocol

A throwaway simulation flipped one random bit in one record of a commit, a read, a scan or a staging request. The receiver halted in 233 of 3,000 trials,
and in 34 with these further checks:

| Where | Drops |
|---|---|
| `MessageStructure` | A type that does not fit the group or the direction; a call that no shard handles; an invalid key, operation, condition or step index |
| `RaftReplica.checkMessage` | The acknowledgment of an entry that the leader lacks |
| `Settler` | A commit timestamp below the intent's minimum. In the log, it would have halted every replica at each start |

A drop and its resend could hide an encoder's bug, so every seed of the simulation now fails on `malformed_record_dropped`.

**Tests.** `MalformedRecordTest`, with the patches `transport-invalid-*`.

All 34 were log entries with an altered command, which a follower stores and then cannot apply. Parsing each entry twice would not help with an altered value, which
is as valid as the original.

## Bytes that are altered in transit

**Symptom.** A proxy between three real nodes flipped one bit of a value in each of 12 commits. All were confirmed, and 8 later reads returned the altered value.
With the fix, none did, and all commits succeeded within 1.4 s: those 12, 100 with a random bit flipped, and 12 with an altered frame length.

**Cause.** Without TLS, only TCP's 16-bit checksum covered the bytes between nodes, and a proxy computes that anew.

**Fix.** `PeerLink` ends each record with a CRC-32C of the record and its frame's header, and `FrameChannel` verifies and removes it (`FrameChecksums`). A hello, and a reply with a
description such as the cluster map, end with a checksum field (`HandshakeChecksums`). A mismatch closes the connection, with a warning that names the remote address.

One checksum for each frame was rejected. After a flip that increases a frame's length, the receiver would wait for megabytes while it acknowledges data, so neither end would close the connection.
Records are verified as they arrive, so the next frame's bytes fail as a record, after as many bytes as they appear to declare. A test's proxy can also still drop single records.

**Tests.** In `TransportTest`, each bit of a frame, a hello and a description is flipped in turn. The patches are `transport-*-checksum`.

**Cost.** 4 bytes for each record, one copy of each frame at its sender, and a move within the buffer at its receiver. Not measured. The byte counts in the metrics, and the simulation, exclude the checksums.

## Entries that are altered in memory

An entry that a memory error altered before its sender computed the frame's checksums halted the follower, if it could not be applied.
It now has [its leader's checksum](../entry-checksums.md). `MalformedRecordTest#survivesALogEntryThatWasAlteredInItsSendersMemory` was the expected failure.

The other fields of a message get their first checksum in its frame. A node still halts on an append from another leader of its own term, which may equally mean that its own state is wrong.
