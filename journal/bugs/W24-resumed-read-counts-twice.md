# W24: a resumed transaction read its own add twice

- **Found by** an independent tester of the clients, a model.
- **How it showed.** A repeated handler resumed, the first attempt committed, and the repeat then read a counter of 2 and a doubled log entry. Its commit reported `COMMITTED`.
- **Cause.** The first read took a snapshot above the transaction's own commit, and the client applied the restored steps on top of it.
- **Fix.** A transaction that has an ID and steps inspects that ID after each read, and fails with `AlreadyCommittedException` if the commit is within the snapshot. That also covers the object that staged the steps, and `begin(id)`. Taking the snapshot in `resume` would not: it can expire, and a commit in progress can still land below it. For that last reason, one check at the first read is not enough either.
- **Tests.** `TransactionTest.refusesReadWhoseSnapshotIncludesTheOwnCommit`, and "a read fails if its snapshot includes the transaction's own commit" in `tests/client.test.ts`.
- **Cost.** One more request for each such read, which also needs the home shard. A `run` that neither stages nor calls `getId` pays nothing.
