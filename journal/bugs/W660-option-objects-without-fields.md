# W660: The TypeScript client took some objects for empty options

**Found by** an independent tester, a model, on real processes, while it tested W310 and W425. **Fixed.**

| Symptom | Since |
|---|---|
| A client whose `clusterId` was a getter of a configuration class committed to another cluster | The fix for W310; in no release |
| `deleteRange` deleted the whole partition if its range had getters, or was a `RegExp`, a `Map`, or a `Promise` without `await` | 0.8.0 |

**Cause.** `normalizeOptions` used `Object.entries`, which lists only own enumerable properties. The constructor had destructured its options before, which reads getters too.

**Fix.** It reads getters and inherited properties, and refuses built-in objects, which have no named fields.

`scan` in a transaction, `feeds.create` and `feeds.consume` copied their options before that call, and so lost the getters too. They now call it first.

**Tests.** `tests/steps.test.ts`, `tests/cluster-id.test.ts` and `tests/feed.test.ts`.
