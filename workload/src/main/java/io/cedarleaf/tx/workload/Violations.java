package io.cedarleaf.tx.workload;

import com.google.errorprone.annotations.FormatMethod;
import io.cedarleaf.tx.api.proto.Key;
import java.util.ArrayList;
import java.util.List;

/** Counts violated promises and keeps the first few descriptions. Thread-safe. */
final class Violations {
  static final int MAX_EXAMPLE_COUNT = 10;

  private final List<String> examples = new ArrayList<>();
  private long count;

  static String formatKey(Key key) {
    return "(" + key.getPartition() + ", " + key.getItem() + ")";
  }

  @FormatMethod
  synchronized void addViolation(String format, Object... arguments) {
    if (count++ < MAX_EXAMPLE_COUNT) {
      examples.add(String.format(format, arguments));
    }
  }

  synchronized long getCount() {
    return count;
  }

  synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
