# H18: the TypeScript client kept using a node that was cut off from its peers

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Over a quarter of the commits ended as unknown for as long as the cut lasted.
- **Cause.** The node answered `/livez`, and the timed resends ran out of budget.
- **Fix.** An endpoint that serves nothing while a request waits is stalled. It gets no request until it answers an inspection of an unused ID. If it does not, and another endpoint does, its requests move, outside the budget. The first version exempted large bodies, which a reviewer of the fix for H4, a model, had meanwhile shown to wait out their timeout; the inspection tells a slow upload from a cut.
- **Tests.** The two tests of a node that answers only probes in `tests/client-transfer.test.ts`.
- **Cost.** Up to two inspections a second for each endpoint while requests stall.
- **Since 0.8.0.** The [health reports](../client-health.md) replace this mechanism.
