// Virtual time for the tests that run the client against a model of fetch.
import { syncBuiltinESMExports } from "node:module";
import type { TestContext } from "node:test";
import { setImmediate as flushTasks } from "node:timers/promises";

/** Replaces the timers and performance.now for one test. Returns a function that passes 1 ms. */
export function enableVirtualTime(context: TestContext): () => Promise<void> {
  let nowMillis = 1;
  const { now } = performance as { now: () => number };
  performance.now = () => nowMillis;
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  // The client imports its sleep from node:timers/promises by name.
  syncBuiltinESMExports();
  context.after(() => {
    performance.now = now;
    context.mock.timers.reset();
    syncBuiltinESMExports();
  });
  return async () => {
    nowMillis++;
    context.mock.timers.tick(1);
    await flushTasks();
  };
}
