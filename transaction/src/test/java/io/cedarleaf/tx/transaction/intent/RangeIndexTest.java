package io.cedarleaf.tx.transaction.intent;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeIndexTest {
  private static final List<String> CHARACTERS =
      List.of("\0", "a", "b", Character.toString(Character.MAX_CODE_POINT));

  private final Random random = new Random(1);
  private long accessCount;

  @Test
  @DetectsMutation(
      name = "transaction-range-oldest-snapshot",
      rule = "Where range checks overlap, the oldest snapshot counts.")
  void findsAConflictExactlyIfSomePairOfRangeAndKeyHasOne() {
    for (int round = 0; round < 5_000; round++) {
      List<RangeCheck> checks =
          Stream.generate(() -> new RangeCheck(KeyRange.ofPrefix(drawKey()), random.nextInt(1, 5)))
              .limit(random.nextInt(1, 6))
              .toList();
      var keys =
          Stream.generate(this::drawKey)
              .limit(random.nextInt(1, 8))
              .collect(Collectors.toCollection(TreeSet::new));
      long commitTimestamp = random.nextInt(1, 6);
      RangeIndex<RangeCheck> index = RangeCheck.createIndex(checks);

      index.visitMatches(
          keys,
          (key, check) -> {
            assertThat(check.range.containsKey(key)).isTrue();
            check.observeWrite(key, RecordKind.VALUE, commitTimestamp);
          });

      assertThat(index.listValues().stream().anyMatch(check -> check.getConflict() != null))
          .isEqualTo(
              checks.stream()
                  .anyMatch(
                      check ->
                          commitTimestamp > check.snapshot
                              && keys.stream().anyMatch(check.range::containsKey)));
      for (EncodedKey key : keys) {
        assertThat(index.containsKey(key))
            .isEqualTo(checks.stream().anyMatch(check -> check.range.containsKey(key)));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"10000, 10000", "1, 10000", "10000, 1"})
  void searchesOnceForEachElementOfTheSmallerSide(int rangeCount, int keyCount) {
    var index = new RangeIndex<Integer>();
    IntStream.range(0, rangeCount)
        .forEach(
            number ->
                index.putRange(
                    new KeyRange(
                        createCountingKey(number + "/"),
                        createCountingKey(number + "/").createPrefixEnd()),
                    number));
    var keys = new TreeSet<EncodedKey>();
    IntStream.range(0, keyCount).forEach(number -> keys.add(createCountingKey(number + "/item")));
    var matches = new TreeSet<Integer>();
    accessCount = 0;

    index.visitMatches(keys, (_, number) -> matches.add(number));

    int smallerCount = Math.min(rangeCount, keyCount);
    assertThat(matches).hasSize(smallerCount);
    // A comparison of these keys reads two first words, and a search needs at most 30 comparisons.
    assertThat(accessCount).isBetween(1L, 60L * smallerCount);
  }

  private EncodedKey drawKey() {
    String item =
        random
            .ints(random.nextInt(4), 0, CHARACTERS.size())
            .mapToObj(CHARACTERS::get)
            .collect(Collectors.joining());
    return EncodedKey.encodeKey(Steps.key(random.nextBoolean() ? "note" : "note/7", item));
  }

  private EncodedKey createCountingKey(String item) {
    EncodedKey key = EncodedKey.encodeKey(Steps.key("note", item));
    var buffer =
        new UnsafeBuffer(key.getBuffer()) {
          @Override
          public long getLong(int offset) {
            accessCount += offset == 0 ? 1 : 0;
            return super.getLong(offset);
          }
        };
    return new EncodedKey().wrap(buffer, 0, key.getLength());
  }
}
