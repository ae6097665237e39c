# A redirect answers one send

A forwarding node reports a refusal as `UNKNOWN` if an earlier send of the commit is unanswered. It matched redirects by call ID and node. If the same node got the call again, a duplicate of its first redirect counted as the answer to the second send. A third send was refused, the client saw a definite refusal, and the second send then committed (`RetryTest#duplicatedRedirectDoesNotHideUnansweredSend`).

| Option | Verdict |
|---|---|
| Treat every resend as doubt | Turns correct refusals into `UNKNOWN` after each change of leader |
| Echo a send number in every reply | A field in all messages for a rare case |
| Give the call a new ID after each redirect | Chosen: no change of format. A late reply under the old ID is dropped, and the call is resent anyway |

Staging had a related gap: its refusal was definite even after an unanswered send. It now becomes `UNAVAILABLE`, which says that the step may be staged.

A duplicate of the *request* is different: one copy can be refused and the other applied later, and the sender cannot know of it. TCP delivers no such duplicate, and the ID still applies at most once. A notice of supersession takes both connections to a node, so it has a frame of its own (`BatchingTest#sendsNoCallOnBothConnections`).
