# H90: the TypeScript client did not reconnect after a silent drop on Node.js 26

- **Found by** an independent tester of the clients, a model.
- **How it showed.** A firewall dropped the established TLS connections. On Node.js 26, no commit succeeded in the remaining 70 s, not even through a new client in the same process. Node.js 20 and 24 lost no commit.
- **Cause.** The client closes a connection by aborting its request. The `fetch` of Node.js 26 negotiates HTTP/2, where an abort resets only the stream, so all resends and probes reused the dropped connection.
- **Fix.** The default `fetch` uses the global dispatcher under `Symbol.for("undici.globalDispatcher.1")`. That is the default one on Node.js 20 and 24, and on Node.js 26 a wrapper of the default one that forces HTTP/1.1. Node.js does not document the symbol; the behavior was read from its bundled undici.
- **Test.** `tests/client-http2.test.ts`, which failed before. On older Node.js versions it makes HTTP/2 the default.
- **Cost.** Each outstanding request occupies a connection on Node.js 26 too, so [H60](H60-typescript-handshake-burst.md) applies there.
- **Not covered.** A function passed as the `fetch` option selects its own protocol, and the client cannot close its connections.
