package io.cedarleaf.tx.workload.history;

import java.nio.file.Path;
import java.util.function.Consumer;

/** The calls of clients that share one clock. Can be iterated more than once. */
@FunctionalInterface
public interface History {
  /** Visits the answered calls in order of endNanos, and then the unanswered ones. */
  void forEachCall(Consumer<Call> visitor);

  /** Returns the history in a file. Iteration throws UncheckedIOException if it is unreadable. */
  static History ofFile(Path path) {
    return visitor -> FileEventLog.readCalls(path, visitor);
  }
}
