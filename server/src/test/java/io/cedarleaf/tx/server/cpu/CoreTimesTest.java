package io.cedarleaf.tx.server.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreTimesTest {
  @Test
  void sumsOnlyTheCoresOfTheNode() {
    List<String> lines =
        List.of(
            "cpu  900 900 900 900 900 900 900 900 0 0",
            "cpu0 500 500 500 500 500 500 500 500 0 0",
            "cpu1 70 0 70 1 2 10 20 30 0 0",
            "cpu2 70 0 70 3 4 0 0 40 0 0",
            "ctxt 12345");

    assertThat(CoreTimes.parseTimes(lines, BitSet.valueOf(new long[] {0b110}), 50, 7))
        .isEqualTo(new CoreTimes(100, 7, 100_000_000, 1_000_000_000));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "busy and alone, 800, 150, 0, true",
    "the hypervisor withholds time, 600, 100, 280, true",
    "almost idle, 100, 900, 0, false",
    "another process uses a sixth, 600, 233, 0, false",
    "no idle time for background threads, 995, 5, 0, false",
  })
  void permitsPinningOnlyOnBusyCoresOfItsOwn(
      String description,
      long processNanos,
      long idleNanos,
      long unavailableNanos,
      boolean expected) {
    assertThat(new CoreTimes(1_000, processNanos, idleNanos, unavailableNanos).permitsPinning())
        .as(description)
        .isEqualTo(expected);
  }
}
