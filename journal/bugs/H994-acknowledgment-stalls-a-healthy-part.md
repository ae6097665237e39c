# H994: The consumer of a healthy part stalled while another shard was down

**Found by** an independent tester, a model, on real processes. Also in 0.8.0. **Fixed.**

**Symptom.** One of four shards had no majority. The consumer of a part that did not include it lagged by 10 s in every 15 s, in both clients.

**Cause.** An acknowledgment needs every shard. Unless the feed was busy, the consumer awaited it before its next read, so it waited for the whole timeout.

**Fix.** A page waits at most 1 s for the acknowledgment that it starts, and a later call reports that request's failure. No wait at all was rejected: a program that consumes a few pages and exits would then never complete an acknowledgment, and its feed would expire. Such a program can now miss one that takes over a second, and then reads those pages again.

**Tests.** `FeedReaderTest#readsOnWhileAnAcknowledgmentHasNoReply` and "a feed's consumer reads on while its acknowledgment has no reply" in `tests/client-transfer.test.ts` failed before the fix. In one run of the tester's script, the largest lag fell to 1.1 s in both clients.
