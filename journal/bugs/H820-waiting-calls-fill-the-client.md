# H820: Requests that wait for a dead shard fill a client's limit

**Found by** a developer, a model, by reading the clients for [the rule of H318](../stalled-requests.md).

**Symptom.** With a limit of 100 outstanding requests and 50 unanswered commits a second, reads got `OVERLOADED` from the client itself after 2 s. With the TypeScript client's defaults, 100 requests a second for a dead shard are enough. This was shown against models of the nodes, not on real processes.

**Cause.** A request counts against `maxOutstandingRequests` for its whole timeout.

**Fix.** At the limit, the oldest requests end as at their timeout, if one that started 1 s later has succeeded. The TypeScript client does that when a new request arrives. The Java client admits requests on the callers' threads, so after a refusal its tick keeps an eighth of the limits free for a minute.

Under overload, reads overtake commits too, and the oldest commits are the next to succeed. Ending those would waste all of the nodes' work. So nothing is ended while any request succeeds after 1 s or more.

**Tests.** `CallEvictionTest`, and "commits that wait for an outage leave room for reads" in `client-waiting.test.ts`.

**Cost.** An ended commit has an unknown outcome. The Java client still refuses the requests of up to one tick, 25 ms, when it first reaches its limit. Neither client helps if the requests of one second fill the limit.
