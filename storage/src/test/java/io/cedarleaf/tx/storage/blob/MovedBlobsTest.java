package io.cedarleaf.tx.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MovedBlobsTest {
  @Test
  void keepsTheNewestMovesWithinAnEighthOfTheWriteBuffer() {
    var moves = new MovedBlobs(() -> 800_000);
    LongStream.rangeClosed(1, 9_900).forEach(location -> moves.addMove(location, 2 * location));

    assertThat(moves.removeMove(9_000)).isEqualTo(18_000);
    assertThat(moves.removeMove(9_000)).isEqualTo(9_000);
    assertThat(LongStream.rangeClosed(1, 9_900).filter(old -> moves.removeMove(old) != old).count())
        .isBetween(1_000L, 2_000L);
  }
}
