package io.cedarleaf.tx.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Field;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlteredIndexTest {
  private static final List<EncodedKey> KEYS =
      IntStream.range(0, 4)
          .mapToObj(number -> EncodedKey.encodeKey(Steps.key("p", "i" + number)))
          .toList();

  @ParameterizedTest
  @ValueSource(
      strings = {"entries.directory.words", "previousVersions", "arena.chunks", "valueCache.ring"})
  @DetectsMutation(
      name = "storage-index-previous-checksum",
      rule = "An altered previous version in the record index is not served.")
  @DetectsMutation(
      name = "storage-index-entry-checksum",
      rule = "An altered entry of the record index is not served.")
  @DetectsMutation(
      name = "storage-index-block-checksum",
      rule = "An altered small value in the record index is not served.")
  @DetectsMutation(
      name = "storage-cached-value-checksum",
      rule = "An altered value in the value cache is not served.")
  void returnsTheRightRowOrNoneAfterAnyByteIsAltered(String fieldPath)
      throws ReflectiveOperationException {
    RecordIndex intact = createIndex();
    intact.putDelta(KEYS.get(2), 30, 1);
    int missCount = 0;
    for (int offset = 0; offset < findMemory(intact, fieldPath).byteSize(); offset++) {
      RecordIndex index = createIndex();
      MemorySegment memory = findMemory(index, fieldPath);
      byte original = memory.get(ValueLayout.JAVA_BYTE, offset);
      memory.set(ValueLayout.JAVA_BYTE, offset, (byte) (original ^ (1 << (offset % 7))));
      // An update must not give an altered total a matching checksum.
      index.putDelta(KEYS.get(2), 30, 1);

      for (EncodedKey key : KEYS) {
        for (long snapshot : new long[] {35, 25, 15}) {
          CachedRow row = index.findNewestRow(key, snapshot);
          CachedRow expected = intact.findNewestRow(key, snapshot);
          if (row != null) {
            assertThat(describeRow(row)).as("offset=%d", offset).isEqualTo(describeRow(expected));
          } else if (expected != null) {
            missCount++;
          }
        }
      }
    }
    assertThat(missCount).isPositive();
  }

  private static RecordIndex createIndex() {
    var index =
        new RecordIndex(
            new MemoryBudget(() -> 1 << 20, /* poisonsMemory= */ true),
            new ValueCache(() -> 1 << 10));
    index.clear(/* storeIsEmpty= */ true);
    for (long timestamp : new long[] {10, 20}) {
      String text = "value " + timestamp;
      index.putValue(KEYS.get(0), timestamp, createValue(text));
      index.putValue(KEYS.get(1), timestamp, createValue(text.repeat(37)));
      index.putDelta(KEYS.get(2), timestamp, 7);
      index.putLogEntry(KEYS.get(3), timestamp, 1, 2, 3, createValue(text));
    }
    return index;
  }

  private static ValueSlice createValue(String text) {
    return ValueSlice.copyOf(ByteString.copyFromUtf8(text));
  }

  private static List<Object> describeRow(CachedRow row) {
    if (row == null) {
      return List.of();
    }
    return List.of(
        row.kind,
        row.timestamp,
        row.kind == RecordKind.COUNTER ? row.total : row.value.toByteString(),
        row.kind == RecordKind.LOG
            ? List.of(row.idHigh, row.idLow, row.stepIndex, row.hasOlderEntry)
            : List.of());
  }

  /** Follows the fields in fieldPath, and takes the first element of each list or object array. */
  private static MemorySegment findMemory(Object root, String fieldPath)
      throws ReflectiveOperationException {
    Object object = root;
    for (String name : fieldPath.split("[.]", -1)) {
      Field field = object.getClass().getDeclaredField(name);
      field.setAccessible(true);
      object =
          switch (field.get(object)) {
            case Object[] array -> array[0];
            case List<?> list -> list.getFirst();
            case Object other -> other;
          };
    }
    return switch (object) {
      case long[] words -> MemorySegment.ofArray(words);
      case DirectBuffer chunk -> MemorySegment.ofBuffer(chunk.byteBuffer());
      default -> (MemorySegment) object;
    };
  }
}
