# P9: `backup` and `restore` ignored `--retry-timeout` for their first request

- **Found by** an independent tester of the operator's tools, a model.
- **How it showed.** With the endpoints down at the start, the command failed after 12 s of its 60 s.
- **Cause.** `ClusterConnection` fetched the cluster map outside its retry loop.
- **Fix.** It uses that loop.
- **Tests.** `ClusterConnectionTest`.
- **Cost.** With a mistyped endpoint, these commands fail only after `--retry-timeout`.
