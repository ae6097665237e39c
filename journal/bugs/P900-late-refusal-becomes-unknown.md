# P900: The first fix of P405 turned definite aborts into `UNKNOWN`

**Found by** an independent tester, a model, within half an hour of that fix. No release had it.

**Symptom.** With 2,000 to 3,000 writers of one key, over 90% of the failures were `UNKNOWN`, and almost none named the key.

**Cause.** The fix refused a writer 1 s before its deadline. By then the entry node had resent the call, and a refusal speaks for one send only. The test needed just one refusal, and did not count `UNKNOWN`.

**Fix.** [A writer is refused on arrival](P405-blind-writers-abort-as-unavailable.md), and never once its transaction is 400 ms old or a younger one was admitted. Without the rule of age, the tester's script still had 127 `UNKNOWN` among 13,613 failures with two keys, and none among 9,276 with one. With it, one run had none among 26,934 with two keys, and 146 among 29,668 with one, for a cause that was not examined.

**Test.** `BlindWriterOverloadTest` now permits no `UNKNOWN`.
