package io.cedarleaf.tx.transaction.intent;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.RecordKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HeadTableTest {
  @Test
  void returnsOnlyTheLatestEntryOfEachKeyWhileItGrowsAndEvicts() {
    var random = new Random(1);
    var table = new HeadTable(4_096);
    List<UUID> digests = new ArrayList<>();
    for (int index = 0; index < 6_000; index++) {
      digests.add(new UUID(random.nextLong(), random.nextLong()));
    }
    Map<UUID, HeadTable.Entry> expected = new HashMap<>();
    int hitCount = 0;
    for (int step = 0; step < 100_000; step++) {
      UUID digest = digests.get(random.nextInt(digests.size()));
      HeadTable.Entry found = table.takeEntry(digest);
      if (found != null) {
        hitCount++;
        assertThat(found).isEqualTo(expected.get(digest));
      }
      assertThat(table.takeEntry(digest)).isNull();
      var entry =
          new HeadTable.Entry(
              RecordKind.forNumber(step % 4), random.nextLong(), random.nextLong(), step % 100);
      table.putEntry(digest, entry);
      expected.put(digest, entry);
    }

    assertThat(hitCount).isBetween(50_000, 70_000);
  }
}
