# H5: a TypeScript request outlived its timeout

- **Found by** an independent tester of the clients, a model.
- **How it showed.** A node paused between a response's headers and the end of its body. After a garbage collection in the client, the request stayed pending until the node resumed.
- **Cause.** The deadline, the resend timer and the probe all relied on `fetch` to end the body when the signal aborts. With `redirect: "error"`, Node.js 20 loses that link in a collection.
- **Fix.** The client reads the body itself and cancels it on the signal, so it does not depend on any `fetch` for that. It uses `redirect: "manual"`; a redirect is a reply of something other than a node.
- **Tests.** "a reply that stalls is abandoned" in `tests/client-transfer.test.ts`, with a `fetch` that drops the signal.
- **Cost.** None.
