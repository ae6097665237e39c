# P18: a stream reset replaces a refusal over HTTP/2

**Found by** a model, while looking for the cause of an intermittent failure of `SecureClusterTest`.

**Symptom.** With an unknown token, 37 of 3,000 `POST /v1/read` requests of the JDK's HTTP client ended with `RST_STREAM`, not with 401: 1 of 1,500 with a body of 100 bytes, and 36 of 1,500 with 100 KB.

**Cause.** Armeria resets a stream with `CANCEL` when the response is complete and the request is not (`Http2StreamLifecycleHandler.maybeResetStream`). A client that is still sending reports the reset. Only the gRPC data routes delayed it.

**Fix.** The JSON routes and the admin service use the same delay of 5 s. A stream that waits for its reset is charged by `OpenCallLimit`, and its timer is cancelled when the client ends it.

**Test.** `SecureClusterTest.deliversARefusalThatPrecedesTheRequestBody` delays the body by 300 ms. Without the fix, two of its three cases failed; the first request of a cold node was answered after its body.

**The intermittent failure** had another cause, in the test. It polled with a token until the revocation took effect, and a revocation cancels the token's requests in progress, as documented. Polling without a pause met that in 3 of 10 revocations. The test now accepts one reset for each node, and requires 401 for the very next request.
