package io.cedarleaf.tx.transaction.intent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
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

class RangeClaimIndexTest {

  private static final List<String> CHARACTERS = List.of("\0", "a", "é", "ê");

  private static final List<String> PARTITIONS = List.of("note", "note/7");

  private final Random random = new Random(1);
  private final RangeClaimIndex index = new RangeClaimIndex();
  private long comparisonCount;

  @Test
  @DetectsMutation(
      name = "transaction-range-claim-prefixes",
      rule =
          "A write finds every claimed range that contains its key, also below a range that does not.")
  void findsTheSameClaimsInTheSameOrderAsALinearSearch() {
    List<Claim> claims = IntStream.range(0, 12).mapToObj(id -> new Claim(0, id, 0)).toList();
    ListMultimap<Claim, KeyRange> rangesByClaim =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (int round = 0; round < 50_000; round++) {
      Claim changedClaim = claims.get(random.nextInt(claims.size()));
      if (random.nextInt(4) == 0) {
        index.removeClaim(changedClaim);
        rangesByClaim.removeAll(changedClaim);
      } else {
        KeyRange range = generateRange();
        index.addRange(changedClaim, range);
        rangesByClaim.put(changedClaim, range);
      }
      var keys =
          Stream.generate(this::generateKey)
              .limit(random.nextInt(6))
              .collect(Collectors.toCollection(TreeSet::new));
      List<Claim> expected =
          rangesByClaim.keySet().stream()
              .filter(
                  claim ->
                      rangesByClaim.get(claim).stream()
                          .anyMatch(range -> keys.stream().anyMatch(range::containsKey)))
              .toList();

      assertThat(List.copyOf(index.findClaims(keys))).isEqualTo(expected);
      assertThat(index.isEmpty()).isEqualTo(rangesByClaim.isEmpty());
    }
    claims.forEach(index::removeClaim);
    assertThat(index.isEmpty()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"10000, other", "10000, range5000x", "10000, unrelated", "1, unrelated"})
  void skipsTheClaimsWhoseRangesExcludeTheKey(int distinctRangeCount, String item) {
    for (int id = 0; id < 10_000; id++) {
      String prefix = "range" + id % distinctRangeCount + "/";
      index.addRange(new Claim(0, id, 0), KeyRange.of(ItemRange.ofPrefix("note", prefix)));
    }
    searchUncoveredItem(item);

    // One search needs at most 30 comparisons with key, and each byte of item at most one more.
    assertThat(comparisonCount).isBetween(1L, 30L + item.length());
  }

  @Test
  void skipsTheRangesOfOneClaimThatDivergeFromTheKeyAtEveryByte() {
    var claim = new Claim(0, 0, 0);
    for (int length = 0; length < 1_000; length++) {
      index.addRange(claim, KeyRange.of(ItemRange.ofPrefix("note", "a".repeat(length) + "0")));
    }
    searchUncoveredItem("a".repeat(1_000));

    assertThat(comparisonCount).isLessThan(100);
  }

  private void searchUncoveredItem(String item) {
    EncodedKey key = EncodedKey.encodeKey(Steps.key("note", item));
    var countingBuffer =
        new UnsafeBuffer(key.getBuffer()) {
          @Override
          public long getLong(int offset) {
            comparisonCount += offset == 0 ? 1 : 0;
            return super.getLong(offset);
          }
        };
    var keys = new TreeSet<>(List.of(new EncodedKey().wrap(countingBuffer, 0, key.getLength())));
    comparisonCount = 0;

    assertThat(index.findClaims(keys)).isEmpty();
  }

  private KeyRange generateRange() {
    List<EncodedKey> bounds = Stream.generate(this::generateKey).limit(2).sorted().toList();
    return random.nextBoolean()
        ? KeyRange.ofPrefix(generateKey())
        : new KeyRange(bounds.getFirst(), bounds.getLast());
  }

  /** Returns a key at a random offset of its buffer. */
  private EncodedKey generateKey() {
    String item =
        random
            .ints(random.nextInt(5), 0, CHARACTERS.size())
            .mapToObj(CHARACTERS::get)
            .collect(Collectors.joining());
    String partition = PARTITIONS.get(random.nextInt(PARTITIONS.size()));
    EncodedKey key = EncodedKey.encodeKey(Steps.key(partition, item));
    int offset = random.nextInt(20);
    var buffer = new UnsafeBuffer(new byte[offset + key.getLength()]);
    buffer.putBytes(offset, key.getBuffer(), 0, key.getLength());
    return new EncodedKey().wrap(buffer, offset, key.getLength());
  }
}
