# W25: a retry that fell back to `commit` applied both sets of writes

- **Found by** an earlier review by a model, and reproduced by an independent tester, a model.
- **How it showed.** After `AmbiguousResumeException` from `stage`, a handler called `resume(id)` again, wrote a new random partition and committed. Two attachments were stored.
- **Cause.** The commit was refused only for a write to the partition of an earlier, inferred one.
- **Fix.** `commit` now refuses every new write that `stage` refuses.
- **Second variant (KB9).** Clients of 0.1.0 and 0.2.0 stage one step per request, last step first. In history A, a handler stages an add at index 1; its longer retry stages the add at index 2, and is refused at index 1. In history B, a handler stages the add at index 1, the *next* handler stages an equal add at index 2, and a late retry of the first is refused at index 1. The node receives the same requests in both, and must apply one add in A and two in B. Aborting after the refusal would break the promise that a refused request changes nothing, and refusing such requests would stop those clients from saving. Later clients send one request, and are not affected.
- **Refusing only the old clients** was examined next, by reading their source. They send no version. The Java client has today's gRPC version and no header of its own, and the TypeScript client uses the documented `PUT` of one step. A node could only refuse every caller that lacks a new header, which stops all gRPC and HTTP programs that follow the manual, and breaks the promise that earlier clients keep working.
- **Second fix.** Nodes now [refuse the two forms](../unambiguous-requests.md) in which those clients stage a later step. By then the Java client had a header of its own.
- **Tests.** `TransactionTest.refusesToCommitAWriteThatAnEarlierResumeMayHaveStaged` and its TypeScript counterpart, both of which had asserted the bug. `AmbiguousRequestTest` sends the old clients' requests to a real node. It replaces the expected failure in `StagingRepeatTest`, whose simulated calls have no headers or routes.
- **Cost.** A deliberate last write, after writes staged under `resume(id)`, needs the step count.
