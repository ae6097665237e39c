# H90: the TypeScript client did not reconnect after a silent drop on Node.js 26

- **Found by** an independent tester of the clients, a model.
- **How it showed.** A firewall dropped the established TLS connections. On Node.js 26, no commit succeeded in the remaining 70 s, not even through a new client in the same process. Node.js 20 and 24 lost no commit.
- **Cause.** The client closes a connection by aborting its request. The `fetch` of Node.js 26 negotiates HTTP/2, where an abort resets only the stream, so all resends and probes reused the dropped connection.
- **Fix.** From undici 8 on, the default `fetch` passes each request to the global dispatcher with `allowH2: false`. Node.js documents neither that request option nor the dispatcher's symbol; both were read from its bundled undici.
- **Failed attempt.** The first fix used undici 8's own HTTP/1.1 wrapper under `undici.globalDispatcher.1`. A tester of the fix, a model, showed that `setGlobalDispatcher` of an older undici package replaces it with an incompatible agent, after which every request failed.
- **Test.** `tests/client-http2.test.ts`, which failed before. On older Node.js versions it emulates undici 8.
- **Cost.** Each outstanding request occupies a connection on Node.js 26 too, so [H60](H60-typescript-handshake-burst.md) applies there.
- **Not covered.** A function passed as the `fetch` option selects its own protocol, and the client cannot close its connections.
