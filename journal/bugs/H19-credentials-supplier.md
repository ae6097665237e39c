# H19: a credentials supplier that threw made Java calls hang

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Calls outlived their timeout, also after the supplier had recovered.
- **Cause.** The transport caught only two exception types. Any other ended the task before it scheduled the tick that serves all deadlines.
- **Fix.** Whatever a supplier throws is a failure to connect.
- **Tests.** `GrpcTransportTest.endsCallsAtTheirTimeoutWhileACredentialsSupplierThrows`.
- **Cost.** None.
