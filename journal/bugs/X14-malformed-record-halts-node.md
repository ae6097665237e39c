# X14 (KB20): A record with a malformed body halted its receiver

**Found by** reading, when frames got their present format. Reproduced in the simulation.

**Symptom.** A frame with valid lengths and kinds, but a body that could not be decoded, made the receiving node exit with 70.

**Cause.** Bodies were decoded in the middle of their handling, where an exception may leave the state half changed and is therefore fatal.

**Fix.** `FrameRouter` first checks each record with `RecordStructure`, which changes no state: lengths, message and entry types,
step lists and every Protocol Buffers message. It drops a record that fails, which each protocol tolerates, counts the event
`malformed_record_dropped`, and logs the first.

**Tests.** `MalformedRecordTest`; the patch is `transport-malformed-record`.

**Cost.** Each received record is walked twice, and a Protocol Buffers body, such as a read's result, is parsed twice. Not measured.

**Still open.** A record that decodes but that no correct node sends, such as a call without a body, still violates an invariant and halts the
receiver. `MalformedRecordTest#survivesADecodableMessageThatViolatesTheProtocol` is its expected failure. Its cause would be a faulty
peer, or corruption in transit that passes TCP's checksum, which TLS excludes.
