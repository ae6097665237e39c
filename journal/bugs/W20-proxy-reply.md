# W20: the TypeScript client took a proxy's JSON error for a node's answer

- **Found by** an independent tester of the clients, a model.
- **How it showed.** A proxy lost the reply to a commit and answered with `{"error", "message"}` or `{"status"}`. The client threw `RefusalError` or `AbortedError`, and the prescribed retry applied the save twice.
- **Cause.** `classifyResponse` judged a reply by the shape of its body.
- **Fix.** A reply counts only if its `cedartx-cluster-id` header names the client's cluster and its `status` is one that a node sends. A reply without the header is no sign of life, and makes the endpoint unavailable until a probe succeeds. A node's HTTP library refuses a malformed path or an oversized body before that header is set, so the client checks the ID and the body size itself; bad input would otherwise have ended as an unknown outcome. The first pattern missed `..` beside `\` or `;`, as a reviewer, a model, found; a test now compares the client with a node.
- **Tests.** "a proxy's reply leaves a commit in doubt" in `tests/client-faults.test.ts`. The injected refusals of that file lacked the header, and so relied on the bug; they now have it.
- **Cost.** A commit that only a starting node has refused, before it knows its cluster, is reported as unknown.
