# P6: `OPTIONS *`, an empty zone, and SIGTERM during a start

**Found by** independent testers, models, in 0.2.0 and 0.4.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `OPTIONS *` got 200 without a token, and with a foreign `Origin` | Armeria answers it before any decorator runs | `AsteriskTargetGuard` closes the connection. Armeria has no hook that could send 401 or 403 in the order of the responses | `AnonymousCallerTest#doesNotAnswerTheAsteriskTarget`, for HTTP/1.1 and HTTP/2, with and without TLS |
| An empty `zone` was accepted, and then fixed for good | No check | A founding or joining node needs a zone and a machine ID that are not blank. An existing member still starts | `JoinValidationTest#refusesABlankOrLongName`, `BootstrapTest#firstNodeCreatesNoMapWithABlankZone` |
| SIGTERM during a start gave the exit code 143 | The shutdown hook was added after the start, which can wait for peers indefinitely | The hook comes first, and ends an unfinished start as a crash would, with 0. A signal before the JVM has parsed the command line still gives 143 | `StopDuringStartTest` |

**Cost.** The guard finds its position by the name of an Armeria handler. The test fails if an upgrade changes that name.
