# P30: the Java client shed commits, aborts and reads at the staging limit

- **Found by** an independent tester of the clients, a model.
- **How it showed.** With the staging limit full and 3,000 stagings a second, the client itself refused half of its commits, aborts and reads, although commits and aborts free that memory. A second client without stagings lost none.
- **Cause.** All calls to a node shared one overload window. Refused stagings lowered it, and occupied it during their backoff.
- **Fix.** Stagings have their own window and count for each node.
- **Test.** `DispatcherTest#shedsOnlyStagingsAfterRefusalsOfStagings`, which failed before.
- **Regression.** A tester of the fix, a model, showed that only a served staging ended that window, so the next burst lost 452 of 500 stagings on an idle cluster. Any served call now relaxes a window without outstanding calls (`#shedsNoStagingsOnceCommitsAreServedAfterTheOverload`).
- **Cost.** Under general overload, the lowest bound of a client that also stages is 32 calls to a node instead of 16. Retries of stagings still use the common resend budget.
