# W56: a commit below the retention horizon lost its outcome within seconds

- **Found by** an independent tester of the clients, a model.
- **How it showed.** With a retention period of 60 s, transactions were staged and committed 90 s later, and the replies were lost for 5 s. All 18 applied, and all 18 resends got `EXPIRED`, which the TypeScript client throws as `RefusalError`. Without a fault, the outcome was readable for 2 to 3 s.
- **Cause.** The purge considered only the creation time in the ID. An open transaction can commit below the horizon, and any other just above it, so the next pass deleted the new record.
- **Fix.** The leader also requires the commit timestamp to be a retention period below the newest tick. It compares with ticks and not with the horizon, because ticks can be far ahead of the wall clock. No format changes.
- **Test.** `RetentionTest#commitBelowHorizonIsKeptForTheRetentionPeriod` and `#commitJustAboveHorizonIsKeptForTheRetentionPeriod` failed before. Three tests committed under an ID from 1970 and expected an immediate purge. They now wait for the period.
- **Second fix.** A timeout above the retention period still allowed that `RefusalError`. The call with the unanswered send now throws `UnknownOutcomeError`. A later call gets the refusal, so resend loops end. The test is "EXPIRED after a lost reply" in `tests/client-transfer.test.ts`.
- **Cost.** Each pass rereads the kept records below the horizon. `ImportExportTest` takes a minute longer.
- **Not covered.** Aborts ([W57](W57-late-abort-outcome-purged.md)), and a shard whose leader runs an earlier release.
