# P4: An idle node refused a legal HTTP read of zero bytes

**Found by** an independent tester of the limits, a model, in 0.4.0.

**Symptom.** With 512 MiB of heap, a read of 21 MiB of zero bytes always got 429.

**Cause.** Each such byte takes six in JSON, and the whole JSON was built and charged before it was sent.

**Fix.** `StreamedResponse` formats a result above 64 KiB in chunks of 32 KiB, as fast as the client reads. Only the result itself is charged.
A first pass computes `Content-Length`, so a client still detects a truncated response.

Rejected: capping the charge, which would let three such reads take the whole heap; and base64 for such values, which would change the API.

**Test.** `LargeResponseTest#sendsALegalResultWhoseJsonExceedsTheBudget`. It replaces the assertion of
`HttpRefusalTest#refusesInspectionWhoseJsonExceedsTheBudget`, which demanded the bug.

**Cost.** A large result is formatted twice. Reads, scans and `GET` routes use Armeria's streaming path. Neither was measured.
