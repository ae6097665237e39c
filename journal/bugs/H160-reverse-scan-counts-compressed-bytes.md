# H160: a reverse scan's page counted compressed bytes

Fixed in 0.8.0; no release has it. **Found by** reading every caller of `addResultBytes` after [compression](../value-compression.md) was added, and then reproduced.

**Symptom.** A reverse scan over 20 compressed values of 256 KiB returned all of them, 5 MiB, in one page. A page has at most 3 MiB, so that a stock gRPC client, which accepts 4 MiB, can read it.
At the highest ratio, a page could reach 48 MiB. The values were right.

**Cause.** Three places add a put's value to a result. Two counted its plain size. The third, which a reverse scan takes once its cursor has passed the row, counted the stored size.

**Fix.** All three call `RecordReader.chargeValue`.

**Test.** `CompressionTest#limitsThePlainSizeOfResults` scans in both directions, and failed without the fix.
