package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientOptionsTest {
  @ParameterizedTest
  @CsvSource({"128, 100000", "256, 131072", "1024, 400000", "65536, 400000"})
  void limitsOutstandingRequestsByTheHeap(long heapMib, int expectedLimit) {
    assertThat(ClientOptions.computeRequestLimit(heapMib << 20)).isEqualTo(expectedLimit);
  }

  @ParameterizedTest
  @CsvSource({"128, 48", "384, 96", "1024, 256", "65536, 256"})
  void limitsOutstandingBytesByTheHeap(long heapMib, long expectedMib) {
    assertThat(ClientOptions.computeByteLimit(heapMib << 20)).isEqualTo(expectedMib << 20);
  }

  @Test
  void ignoresSpacesAroundEndpoints() {
    assertThat(ClientOptions.create(List.of("n:0", " n:1 ")).endpoints())
        .containsExactly("n:0", "n:1");
  }
}
