package io.cedarleaf.tx.transaction.intent;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.ReachableBytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  @Test
  void findsEachStateUntilItIsRemovedAndThenShrinks() throws IllegalAccessException {
    var table = new KeyTable();
    List<KeyState> states = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      var state = new KeyState();
      // Four keys share each hash, and several hashes each bucket.
      state.assignKey(EncodedKey.encodeKey(Steps.key("p", "i" + index)), index / 4 * 16);
      table.addState(state);
      states.add(state);
    }
    List<KeyState> visited = new ArrayList<>();
    table.forEachState(visited::add);
    assertThat(visited).containsExactlyInAnyOrderElementsOf(states);

    Collections.shuffle(states, new Random(1));
    for (KeyState state : states) {
      assertThat(table.findState(state.key.copy(), state.hash)).isSameAs(state);
      table.removeState(state);
      assertThat(table.findState(state.key, state.hash)).isNull();
    }

    assertThat(ReachableBytes.measureGraph(table, List.of())).isLessThan(2 << 10);
  }
}
