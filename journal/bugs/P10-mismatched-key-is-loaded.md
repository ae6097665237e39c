# P10: A `node.pem` with another certificate's key replaced the working identity

**Found by** an independent tester of the clients, a model.

**Symptom.** The node logged "Loaded the certificate" and stayed ready, but every new TLS connection to it failed.

**Cause.** `TlsIdentity.create` validated the certificate's chain, but never compared the private key with it.

**Fix.** It signs with the key and verifies with the certificate. A mismatch refuses a start, and on a reload keeps the previous identity.

**Test.** `SecurityCommandTest#nodeRefusesAKeyOfAnotherCertificate`.

**Cost.** None.
