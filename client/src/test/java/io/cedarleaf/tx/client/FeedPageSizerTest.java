package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedPageSizerTest {
  private static final int PAGE_BYTES = 1 << 20;

  /** Both pages have about half of PAGE_BYTES, but the second takes 5 MiB of heap. */
  @ParameterizedTest
  @CsvSource({"100, 5000, 16", "30000, 0, 3"})
  void boundsReadsByTheHeapOfTheirPages(int changeCount, int valueBytes, int expectedReadCount) {
    var transaction = FeedTransaction.newBuilder();
    for (int index = 0; index < changeCount; index++) {
      transaction
          .addChangesBuilder()
          .setKey(Steps.key("counter" + index, ""))
          .setValue(ByteString.copyFrom(new byte[valueBytes]));
    }
    var position = new FeedPosition(1, 0, FeedPosition.createBoundAbove(1), null);
    FeedPage page =
        FeedPage.newBuilder()
            .addTransactions(transaction)
            .setPosition(position.formatPosition("cluster", "feed"))
            .build();
    var sizer = new FeedPageSizer(PAGE_BYTES, Duration.ofSeconds(10), 16L * PAGE_BYTES);

    for (int count = 0; count < 100; count++) {
      sizer.recordInterval(page, /* elapsedNanos= */ 0);
    }

    assertThat(sizer.getReadCount()).isEqualTo(expectedReadCount);
  }
}
