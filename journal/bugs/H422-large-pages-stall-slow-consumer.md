# H422, H442: A consumer on a slow link stopped for good

**Found by** two independent testers, both models. **Fixed.**

On a link of 2 Mbit/s, the Java reader and `feed read` got one page of a backlog, and then downloaded without end and without an error.

**Cause.** After a large page the reader asked for 4 MiB, which outlasted the timeout, and only a success lowered the size. The continuous backup always asked for 4 MiB. By calculation, release 0.8.0 and the TypeScript client stopped in the same way below 0.8 Mbit/s.

**Fix.** All of them [fit the size to the link](../feed-limits.md#page-sizes). After an outage, a reader needs up to eight pages to reach 4 MiB again.

Both testers' scripts then read their whole backlog in under 40 s, in one run each.

**Tests.** `FeedReaderTest`, in virtual time, and "a feed's consumer asks for smaller pages until one arrives in time" in `client-transfer.test.ts`.

**Second fix.** No smaller page helps if one transaction outlasts the timeout. In both clients, the read of a feed now continues beyond its deadline while bytes of the reply arrive, and ends after a third of the timeout without any. A page that took longer than the timeout lowers the size as a failure does, so that acknowledgments stay frequent. Doubling the timeout after each failure was rejected, since it downloads the transaction several times.

`FeedReaderTest#pageOutlastsTheTimeoutOnlyWhileItArrives` and "a feed's page may outlast the timeout while it arrives" in `client-waiting.test.ts` show it. The Java client sees the progress of a connection, not of a call, so it also ends such a read after 30 minutes.
