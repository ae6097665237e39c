# H23: the TypeScript client aborted requests to healthy nodes over a long round trip

- **Found by** an independent tester of the clients, a model.
- **How it showed.** With TLS, a round trip of 400 ms and idle connections closed, half of the commits ended as unknown.
- **Cause.** A probe had 600 ms, but needs three round trips on a new connection.
- **Fix.** It gets 600 ms plus three times the endpoint's shortest exchange.
- **Tests.** "a probe that needs three round trips" in `tests/client-transfer.test.ts`.
- **Cost.** A distant node's failure is detected that much later.
- **Since 0.8.0.** The [health reports](../client-health.md) replace this mechanism.
