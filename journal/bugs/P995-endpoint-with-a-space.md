# P995: The Java client accepted an endpoint with a leading space, and never reached it

**Found by** an independent tester, a model, with the example and the list `"a:1, b:2, c:3"`. **Fixed.**

**Cause.** Only `CedartxClient.connect(String)` removed the spaces, and the example calls `ClientOptions.create`.

**Fix.** `ClientOptions` strips each endpoint, so every path does.

**Test.** `ClientOptionsTest#ignoresSpacesAroundEndpoints` failed before the fix.
