# H86: the current log stays outdated after a start with an old log

**Found by** an independent tester of the fix of [L24](L24-undetectable-rollbacks.md), a model, on real processes. That fix introduced it.

**Symptom.** A single node starts with an old `log/`, refuses service, and stops. The current `log/` is restored. 24 of 24 reads are still refused.
Restoring the whole data directory works.

**Cause.** The files `marks/*.outdated` are outside `log/`, and remain.

**Why it stayed open.** Deleting the marks whenever the log is not behind its counter is unsafe: the counter records the old log's end
while another loop runs, and the old log can grow beyond the recorded end. A mark also does not say whether the log or the whole directory caused it.
A fix needs a durable identity of the log that was current. Without the fix of L24, the old log is served as current, which is worse.

**Fix.** The marks are inside the old log, and the counter keeps the [ID of the current one](../log-identity.md).

**Tests.** `RolledBackLogTest#acceptsTheCurrentLogAfterAStartWithAnOldLog` was the expected failure. `FoundingTest#oldLogOfAnOnlyNodeDoesNotServeBesideCurrentCounters` runs it on a real process.
