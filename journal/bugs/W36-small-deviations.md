# W36: six small deviations of the clients and data commands

- **Found by** an independent tester of the clients, a model.
- **How it showed.** `readMany` read the wrong keys if its array was reused. A longer repeated handler staged its further step. Own appends exceeded `entryLimit`. `delete` of the item `-Vq9` exited with 0. Commands exited with 0 without their output. U+3164 was printed raw.
- **Cause.** In that order: keys were kept by reference; nothing compared a repeat's length; the overlay did not trim; picocli took the item for `-V`; nothing called `checkError`; only four general categories were escaped.
- **Fix.** The keys are copied. `ResumePoint` refuses a request that spans the end of another handler's steps. A read fetches fewer stored entries by the count of own appends, so that its cursor skips none; if the appends alone reach the limit, the client makes a cursor for the first stored page. Short options no longer cluster, and a help option beside other arguments is wrong usage. Unwritable output is an error, but leaves a commit's exit code alone. Default-ignorable code points are escaped.
- **Still open.** If the longer handler resumed before the first one staged, its client has nothing to compare, and the node accepts the further step. Every step still applies once, and the first handler's commit gets `STEP_MISSING`. A node cannot refuse all such requests, because a `stage` that is repeated with more steps after a failure looks the same. A fix needs a new request field.
- **Tests.** `tests/client.test.ts`, `TransactionTest.refusesRepeatThatExtendsTheStepsOfAnEarlierHandler`, `PagedReadTest.countsOwnAppendsTowardTheLimit` and `DataCommandTest`. `StagingRepeatTest` has the expected failure.
- **Cost.** An emoji's variation selector is printed as `\ufe0f`.
