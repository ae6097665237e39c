# H18: the TypeScript client kept using a node that was cut off from its peers

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Over a quarter of the commits ended as unknown for as long as the cut lasted.
- **Cause.** The node answered `/livez`, and the timed resends ran out of budget.
- **Fix.** An endpoint that serves nothing while a request waits is stalled. Its requests move once another endpoint serves, outside the budget, and it gets none until it answers an inspection of an unused ID.
- **Tests.** "a node that answers only probes" in `tests/client-transfer.test.ts`.
- **Cost.** A commit that waits over 600 ms at an otherwise idle endpoint may be resent, and then ends as unknown instead of refused.
