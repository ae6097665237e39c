package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.proto.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lost values and log entries that a backup omits. Thread-safe. */
final class SkippedValues {
  /** Keeps a manifest within its size limit, whatever the keys are. */
  private static final int MAX_KEY_COUNT = 1_000;

  /** The manifest's entry. keys has the first MAX_KEY_COUNT distinct keys. */
  record Summary(long count, List<String> keys) {}

  private final List<String> keys = new ArrayList<>();
  private long count;

  synchronized void addKey(Key key) {
    count++;
    String text = LostValues.formatKey(key);
    if (keys.size() < MAX_KEY_COUNT && !keys.contains(text)) {
      keys.add(text);
    }
  }

  /** Returns null if nothing was omitted. */
  synchronized @Nullable Summary createSummary() {
    return count == 0 ? null : new Summary(count, List.copyOf(keys));
  }
}
