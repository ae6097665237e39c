package io.cedarleaf.tx.testing;

import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;

/**
 * Marks the last assertion of a test as an expected failure, for a bug among the known issues. The
 * test's setup stays outside the assertion, so that its errors fail the test.
 */
public final class KnownBug {
  /** States the promised behavior. */
  @FunctionalInterface
  public interface Assertion {
    void verify() throws Exception;
  }

  private KnownBug() {}

  /** Like {@link #tolerateFailure}, but fails the test if assertion holds. */
  public static void expectFailure(String bugId, String expectedMessagePart, Assertion assertion) {
    tolerateFailure(bugId, expectedMessagePart, assertion);
    Assertions.fail(
        "known bug %s did not occur; if it is fixed, remove this marker and its known issue"
            .formatted(bugId));
  }

  /**
   * For a bug that occurs only in some runs. Reports the test as skipped if assertion throws an
   * AssertionError whose message contains expectedMessagePart. Any other error fails the test.
   */
  public static void tolerateFailure(
      String bugId, String expectedMessagePart, Assertion assertion) {
    if (expectedMessagePart.isBlank()) {
      throw new IllegalArgumentException("expectedMessagePart is blank for bugId=" + bugId);
    }
    try {
      assertion.verify();
    } catch (AssertionError e) {
      if (!String.valueOf(e.getMessage()).contains(expectedMessagePart)) {
        throw e;
      }
      Assumptions.abort("known bug %s: %s".formatted(bugId, e.getMessage()));
    } catch (Exception e) {
      Assertions.fail("the assertion of known bug %s threw an exception".formatted(bugId), e);
    }
  }
}
