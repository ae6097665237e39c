// Marks the last assertion of a test as an expected failure, for a bug among the known
// issues. The test's setup stays outside the assertion, so that its errors fail the test.
import assert from "node:assert/strict";
import type { TestContext } from "node:test";

type Reporter = Pick<TestContext, "skip">;

/**
 * For a bug that occurs only in some runs. Reports the test as skipped, and returns true, if
 * assertion throws an AssertionError that matches expectedMessage. Any other error fails the test.
 */
export function tolerateFailure(
  context: Reporter,
  bugId: string,
  expectedMessage: RegExp,
  assertion: () => void,
): boolean {
  try {
    assertion();
    return false;
  } catch (error) {
    if (!(error instanceof assert.AssertionError && expectedMessage.test(error.message))) {
      throw error;
    }
    context.skip(`known bug ${bugId}: ${error.message}`);
    return true;
  }
}

/** Like tolerateFailure, but fails the test if assertion holds. */
export function expectFailure(
  context: Reporter,
  bugId: string,
  expectedMessage: RegExp,
  assertion: () => void,
): void {
  assert.ok(
    tolerateFailure(context, bugId, expectedMessage, assertion),
    `known bug ${bugId} did not occur; if it is fixed, remove this marker and its known issue`,
  );
}
