# H966: a malformed HTTP reply of the object store ends the continuous backup

**Found by** a model, as a lead. A mock that sent 18 malformed replies to five kinds of request confirmed it. **Fixed.**

| Reply | Result before the fix |
|---|---|
| An invalid status line for `HEAD`, or a negative status | `IllegalArgumentException`, which ended the process |
| A listing whose entry has no key | `NullPointerException`, the same |
| Status 200, and then the end of the connection within the header | An empty file or an empty listing. An empty `archive.json` counts as damaged, which ends the process |
| A truncated body, a wrong chunk size or an invalid header | `IOException`, which ended the process only at its start |

**Cause.** `S3Target` caught two of the SDK's exception classes, and took three socket errors for an outage. The JDK's HTTP client accepts a header that ends early.

**Fix.** Every exception of a request becomes an `IOException`. Once a request has been transmitted, every failure is an outage, except the store's own refusal and a failure of TLS. So missing credentials and a wrong certificate still end a starting command. A successful `GET` with neither a length nor a body is an outage too.

An interceptor cannot wrap the failure, because the SDK demands the same class back. It adds a suppressed exception instead.

**Cost.** An endpoint that speaks another protocol than HTTP is now retried at the start, with a message every 2 s. A body without a declared length that ends early still counts as a damaged file. So does a well-formed reply with wrong content.

**Test.** `S3MalformedReplyTest`.
