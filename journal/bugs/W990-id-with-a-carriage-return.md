# W990: An ID with a carriage return named another transaction

**Found by** an independent tester, a model, on real processes. **Fixed.**

**Symptom.** With `--id "$(cat id.txt)"` and a file with CRLF, a repeated `add` applied again. `txn --status` printed "Nothing was applied" for a committed transaction.

**Cause.** Any text that is not exactly a UUID is hashed, so the carriage return selected another ID.

**Fix.** The commands refuse an ID that begins or ends with white space, and, after a second tester's find, one behind a byte order mark. Stripping it would change which transaction an existing script's ID names, and so could apply one twice. The clients and HTTP still hash such text, since programs choose those IDs.

**Test.** "the commands refuse an ID with a trailing carriage return" in `tests/steps.test.ts`. The tester's script passes.
