# X1: Each fetch of the status page leaked descriptors

**Found by** an independent tester of the limits, a model, in 0.4.0.

**Symptom.** With a limit of 20,000 descriptors, 12,000 fetches of `/status/` without a token made every node exit with 70.

**Cause.** Armeria's `FileService` creates a `ClassPathHttpFile` for each request. Its `readAttributes` asks a `JarURLConnection` for
the modification time, which opens the jar, and never closes it. Only an old collection freed the descriptor.

**Fix.** `StaticFiles` reads each file once, and serves it from memory. Only a plain file name is looked up, so the cache is no larger
than the page's two directories.

**Test.** `ClientServerTest#opensNoDescriptorForARepeatedFetchOfAStaticFile`; the rule-removal patch is `port-static-file-cache`.

**Cost.** The files stay on the heap: under 1 MiB. Their `ETag` changes at each restart.
