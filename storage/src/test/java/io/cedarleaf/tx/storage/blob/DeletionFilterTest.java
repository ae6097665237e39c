package io.cedarleaf.tx.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeletionFilterTest {
  private static final long WRITE_BUFFER_BYTES = 256 << 10;
  private static final int KEYS_PER_FILE = 700;

  private int newestFileNumber = 3;
  private final DeletionFilter filter =
      new DeletionFilter(() -> WRITE_BUFFER_BYTES, () -> newestFileNumber);

  @Test
  @DetectsMutation(
      name = "storage-blob-filter-age",
      rule = "The collector looks up the blobs of files that are older than the deletion filter.")
  void neverMissesAKeyDeletedSinceTheCreationOfItsFile() {
    int[] checksums = addKeys(100);

    for (int index = 0; index < checksums.length; index++) {
      int fileNumber = 4 + index / KEYS_PER_FILE;
      assertThat(filter.mayBeDeleted(checksums[index], fileNumber)).isTrue();
      assertThat(filter.mayBeDeleted(checksums[index], fileNumber - 1)).isTrue();
    }
    assertThat(filter.getSizeBytes()).isLessThanOrEqualTo(WRITE_BUFFER_BYTES / 8);
  }

  @Test
  void rulesOutMostOtherKeysOfRecentFiles() {
    addKeys(100);

    IntStream otherChecksums = new SplittableRandom(2).ints(10_000);
    assertThat(
            otherChecksums.filter(key -> filter.mayBeDeleted(key, newestFileNumber - 20)).count())
        .isLessThan(500);
  }

  @Test
  void rulesOutNoKeyOfAFileFromBeforeTheStartOrARangeDeletion() {
    assertThat(filter.mayBeDeleted(1, 3)).isTrue();
    assertThat(filter.mayBeDeleted(1, ++newestFileNumber)).isFalse();

    filter.addAllKeys();

    assertThat(filter.mayBeDeleted(1, newestFileNumber)).isTrue();
  }

  private int[] addKeys(int fileCount) {
    int[] checksums = new SplittableRandom(1).ints((long) fileCount * KEYS_PER_FILE).toArray();
    for (int index = 0; index < checksums.length; index++) {
      newestFileNumber = 4 + index / KEYS_PER_FILE;
      filter.addKey(checksums[index]);
    }
    return checksums;
  }
}
