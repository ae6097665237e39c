# H92: requests that need no oracle keep the TypeScript client on a minority node

- **Status.** Fixed. Shown with a model of `fetch`, not on a cluster.
- **Found by** a model, while fixing [H91](H91-typescript-minority-partition.md).
- **How it shows.** A node in a minority partition leads a shard, and answers one of the application's inspections for that shard at least every 600 ms. It keeps receiving its share of the commits, which wait for the timed resend.
- **Cause.** Every answer counts as service, so the endpoint is never marked as stalled.
- **Fix.** The node [reports its isolation](../client-health.md) in every reply, also in that to an inspection.
- **Test.** The second test of `tests/client-minority.test.ts`.
