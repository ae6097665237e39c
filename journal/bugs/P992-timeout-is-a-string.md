# P992: A TypeScript timeout from an environment variable expired at once

**Found by** an independent tester, a model, on real processes. Also in 0.8.0. **Fixed.**

**Symptom.** With `timeoutMillis: "5000"`, 49 of 50 commits threw `UnknownOutcomeError`. With such a `runTimeoutMillis`, `run` never reran.

**Cause.** The range check converted the string, but the deadline concatenated it to the clock's reading.

**Fix.** The constructor converts each numeric option once, and uses the result that it has checked. `wait_millis` was converted already, and the other numeric options refuse a string.

**Test.** "a timeout that is a numeric string allows reruns" in `tests/steps.test.ts` failed before the fix. The tester's script passes.
