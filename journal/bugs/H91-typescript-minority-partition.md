# H91: the TypeScript client kept using nodes in a minority partition that leads a shard

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Two of five nodes were partitioned from the others. With a timeout of 2 s, a quarter to a third of the commits for the majority's shards ended as unknown. A client with only the majority's endpoints lost none.
- **Cause.** The query of [H18](H18-typescript-partitioned-node.md) inspected a random ID. That needs no oracle, so a minority node answered it for its own shards, and received requests again.
- **Fix.** The query reads a random unused key at a new snapshot, which needs the oracle, and the same right as an inspection.
- **Test.** "commits avoid a minority node" in `tests/client-minority.test.ts`, which failed before.
- **Rerun.** In one run with a timeout of 2 s, 22 of 318 commits ended as unknown in the first 20 s of the partition, and 0 of 936 afterwards. With the default timeout, none did.
- **Cost.** The queries count as reads in the metrics.
- **Not covered.** [H92](H92-typescript-minority-node-serves-other-requests.md).
- **Since 0.8.0.** The [health reports](../client-health.md) replace this mechanism.
