package io.cedarleaf.tx.testing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
  private static final KnownBug.Assertion STALE_VALUE =
      () -> {
        throw new AssertionError("read a stale value");
      };

  @Test
  void skipsTestWhoseAssertionFailsWithExpectedMessage() {
    assertThatThrownBy(() -> KnownBug.expectFailure("W1", "stale", STALE_VALUE))
        .isInstanceOf(TestAbortedException.class)
        .hasMessage("known bug W1: read a stale value");
  }

  @Test
  void failsOnAnotherAssertionError() {
    assertThatThrownBy(() -> KnownBug.tolerateFailure("W1", "timeout", STALE_VALUE))
        .isInstanceOf(AssertionError.class)
        .hasMessage("read a stale value");
  }

  @Test
  void failsOnExceptionWithExpectedMessage() {
    KnownBug.Assertion assertion =
        () -> {
          throw new IOException("stale");
        };
    assertThatThrownBy(() -> KnownBug.tolerateFailure("W1", "stale", assertion))
        .isInstanceOf(AssertionError.class)
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void acceptsPassOnlyForIntermittentBug() {
    assertThatCode(() -> KnownBug.tolerateFailure("W1", "stale", () -> {}))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> KnownBug.expectFailure("W1", "stale", () -> {}))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("W1 did not occur");
  }

  @Test
  void refusesBlankExpectedMessagePart() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KnownBug.tolerateFailure("W1", "", STALE_VALUE));
  }
}
