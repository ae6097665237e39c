# H24: A request with `Upgrade: h2c` and `Expect: 100-continue` hung

**Found by** an independent tester of the clients, a model.

**Symptom.** `curl --http2` with a plaintext body above 1 MiB waited until its timeout.

**Cause.** Armeria sends 101 before 100, and has no option that turns the upgrade off.

**Fix.** `UpgradeFilter` removes `Upgrade` from a request with `Expect`, which then stays on HTTP/1.1. To insert it before the first request
is decoded, the port passes Armeria the first five bytes of a connection separately.

**Test.** `ClientServerTest#upgradesToHttp2UnlessTheRequestHasAnExpectation`; the patch is `port-upgrade-filter`.

**Cost.** The filter finds its position by the name of an Armeria handler. The test fails if an upgrade changes that name.
