# P35: after a `monitor` token, the status page accepted no other

**Found by** an independent tester, a model, as a lead.

**How it showed.** The token form stayed hidden until a reload.

**Cause.** The page showed the form again after a 401, but not after a 403.

**Fix.** It shows the form after both, and says that the token lacks the right to read.

**Test.** `tests/status-page.test.ts`, which substitutes one 403 reply.

**Cost.** None.
