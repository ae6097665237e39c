# W21: a data command that had committed exited with 1, or printed nothing

- **Found by** an independent tester of the clients, a model.
- **How it showed.** With a full installation disk, `cedartx add` printed `COMMITTED` and exited with 1. After SIGINT between the reply and its output, it printed neither ID nor outcome.
- **Cause.** The launcher let the JVM write a class data archive at exit, and a failure of that write replaces the exit code. The shutdown hook that prints the ID was removed before the output.
- **Fix.** The archive is gone. Writing it from a second JVM would have kept the gain, but needs locking and cleanup of partial files. The hook now stays until the outcome is printed, also for `--status` and `--abort`, and any failure of the process after the send gives exit code 3 and the ID.
- **Tests.** `DataCommandTest.printsIdWhenInterruptedAfterReply` and `reportsFailureAfterCommitAsUnknownOutcome`; the file size limit in `tests/txn-command.test.ts`.
- **Cost.** Each data command starts without the archive, which saved about 0.8 s of CPU in [the earlier measurement](../other-paths.md#command-start).
