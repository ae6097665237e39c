# W991: The TypeScript client stored one byte of each element of a typed array

**Found by** an independent tester, a model, on real processes. Also in 0.8.0. **Fixed.**

**Symptom.** From plain JavaScript, `put(key, new Float32Array([0.25, -0.5, 0.75]))` committed three zero bytes.

**Cause.** `isUtf8` accepts every typed array, and `Buffer.from` converts its elements to bytes, instead of taking its memory.

**Fix.** `put` and `append` store the bytes of any view, as Node's file functions do.

**Test.** "put stores all bytes of a typed array" in `tests/steps.test.ts` failed before the fix. The tester's script passes.
