# H12: an identical repeated handler with concurrent reads was refused

- **Found by** an independent tester of the clients, a model.
- **How it showed.** About three in four repeats got `ID_REUSED` or `STEP_MISSING`.
- **Cause.** Checks were ordered by the arrival of the replies.
- **Fix.** Both clients sort them by key. The order of the calls would not do, since chained reads start in the order of earlier replies.
- **Tests.** `TransactionTest.ordersChecksByKeyWhicheverReadCompletesFirst`, and `tests/client.test.ts`.
- **Cost.** A handler with several reads that is repeated across an upgrade of its client can be refused once.
