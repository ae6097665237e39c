# H313: TypeScript watches fail after an outage has ended

**Found by** an independent tester, a model.

**Symptom.** No node answered from second 1 to second 21 of 300 watches of 30 s. At second 40, 200 of them got `UNAVAILABLE` instead of an empty page, in 2 of 2 runs.

**Cause.** By reading, `Dispatcher.#sendUntilAnswered` computes `wait_millis` before it waits for an endpoint, so the node waits beyond the client's deadline. The Java client computes it at each send.

**Fix.** The client computes `wait_millis` after it has an endpoint, for the first send too if that had to wait.

**Test.** `tests/client-watch-outage.test.ts` was the expected failure, with 200 of 300 watches failing in virtual time.

**Cost.** None.
