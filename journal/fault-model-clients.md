# The fault model's two rows about clients

A row may stay in the [fault model](../docs/guarantees.md#fault-model) only if an attempt at a fix has failed, or if two histories look the same to every process. Both rows here stay for the second reason. Each has a fix that changes the question, by demanding more input, and this file says why that was not built.

## Most endpoints belong to another cluster

1. An application lists the addresses X, Y and Z of cluster B, which it means to use. Z is stale, and silent.
2. An application means cluster A, which had X, Y and Z. Its machines at X and Y are gone, B has reused their addresses, and Z is down.

The client has the same options and receives the same bytes. In the first history it must serve, since one dead address may not stop an application. The nodes of B see the same requests, and A sees none. So only the operator knows the difference. A node with an empty disk and `--peers` or `--join` is in the same position, unless its machine has recorded a cluster, which it then [uses](cluster-identity.md).

| Option | Why not |
|---|---|
| Require the cluster ID | It closes the row, since the two histories then differ in an option. But every program that follows the manual of a release would stop at its upgrade, and so would the quick start and each `curl`. Plain HTTP callers would have to be refused by the nodes. Users who want this protection get it with that one option today |
| Let the client remember its first cluster in a file | A new container has no file, which is the usual way in which a stale list meets a reused address. A restore into a new cluster would then need that file deleted on every machine |

A secured cluster is outside this row, unless the two clusters share their certificate authority and a token: the client otherwise rejects the foreign certificate.

## A bare snapshot number from another cluster

[unambiguous-requests.md](unambiguous-requests.md#versions-and-snapshots-in-the-clients) has the two histories. The program that knew the number's cluster has discarded that, and names the other cluster with it.

| Option | Why not |
|---|---|
| Make every snapshot an opaque token that names its cluster | It closes the row for programs that pass the token on. `snapshot` is an integer in the gRPC schema and in the Java API, and the released TypeScript clients parse it, so each of them would break. Programs also compare it with versions and commit timestamps, as the manual tells them to |
| A token beside the number | That exists: a version names its cluster, and a bare number needs the header `cedartx-cluster-id` or a client's transaction. The row is what remains when a program sets that header wrongly itself |
| More bits of the cluster in each timestamp | It lowers the 1 in 16, at the cost of the timestamps' range, and closes nothing |
