package io.cedarleaf.tx.transaction.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdTableTest {
  @ParameterizedTest(name = "valuesPerHalf={0}")
  @ValueSource(ints = {3, 10, 100})
  void matchesHashMapWhileGrowingAndShrinking(int valuesPerHalf) {
    var random = new SplittableRandom(valuesPerHalf);
    long[] halves = random.longs(valuesPerHalf).toArray();
    var table = new IdTable<Integer>();
    Map<UUID, Integer> expected = new HashMap<>();
    for (int putPercent : new int[] {90, 50, 1, 70}) {
      for (int value = 0; value < 50_000; value++) {
        long high = halves[random.nextInt(valuesPerHalf)];
        long low = halves[random.nextInt(valuesPerHalf)];
        var id = new UUID(high, low);
        assertThat(table.get(high, low)).isEqualTo(expected.get(id));
        if (random.nextInt(100) < putPercent) {
          assertThat(table.put(high, low, value)).isEqualTo(expected.put(id, value));
        } else {
          assertThat(table.remove(high, low)).isEqualTo(expected.remove(id));
        }
      }
      Map<UUID, Integer> actual = new HashMap<>();
      table.forEach((high, low, value) -> actual.put(new UUID(high, low), value));
      assertThat(actual).isEqualTo(expected).hasSize(table.size());
    }
    table.clear();
    assertThat(table.isEmpty()).isTrue();
    assertThat(expected.keySet())
        .allMatch(
            id -> table.get(id.getMostSignificantBits(), id.getLeastSignificantBits()) == null);
  }
}
