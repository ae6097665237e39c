import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { expectFailure, tolerateFailure } from "./known-bug.js";

const failAssertion = () => assert.fail("read a stale value");

test("an assertion that fails with the expected message skips its test", () => {
  const skip = mock.fn();
  expectFailure({ skip }, "W1", /stale/, failAssertion);
  assert.deepEqual(skip.mock.calls[0]?.arguments, ["known bug W1: read a stale value"]);
});

test("any other error fails the test of a known bug", () => {
  const skip = mock.fn();
  assert.throws(() => tolerateFailure({ skip }, "W1", /timeout/, failAssertion), /stale value/);
  assert.throws(
    () => tolerateFailure({ skip }, "W1", /JSON/, () => void JSON.parse("")),
    SyntaxError,
  );
  assert.equal(skip.mock.callCount(), 0);
});

test("only the test of an intermittent bug may pass", () => {
  const skip = mock.fn();
  assert.equal(
    tolerateFailure({ skip }, "W1", /stale/, () => undefined),
    false,
  );
  assert.throws(() => {
    expectFailure({ skip }, "W1", /stale/, () => undefined);
  }, /W1 did not occur/);
});
