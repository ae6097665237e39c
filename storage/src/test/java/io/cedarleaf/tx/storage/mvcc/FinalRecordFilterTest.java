package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.lang.reflect.Field;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinalRecordFilterTest {
  private static final long ID_HIGH = 0x0198_7654_3210_7ABCL;
  private static final long ID_LOW = 1;

  @Test
  @DetectsMutation(
      name = "storage-filter-checksum",
      rule = "An altered slot of the final record filter is neither read, raised nor stored.")
  void detectsEveryFlippedBitOfASlot() throws ReflectiveOperationException {
    var filter = new FinalRecordFilter();
    filter.addId(ID_HIGH, ID_LOW);
    Field field = FinalRecordFilter.class.getDeclaredField("highestIds");
    field.setAccessible(true);
    var words = (long[]) field.get(filter);
    List<Runnable> operations =
        List.of(
            () -> assertThat(filter.mayContain(ID_HIGH, ID_LOW)).isTrue(),
            () -> filter.addId(ID_HIGH, ID_LOW),
            () -> filter.writeSlots(new byte[Integer.BYTES], new WriteBatch()));

    for (int index : List.of(Longs.indexOf(words, ID_HIGH), Longs.lastIndexOf(words, ID_HIGH))) {
      for (int bit = 0; bit < Long.SIZE; bit++) {
        words[index] ^= 1L << bit;
        for (Runnable operation : operations) {
          assertThatThrownBy(operation::run).hasMessageContaining("was altered in memory");
        }
        words[index] ^= 1L << bit;
      }
    }

    operations.forEach(Runnable::run);
  }
}
