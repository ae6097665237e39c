package io.cedarleaf.tx.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value for each log index, stored once for each run of indexes. Searches from the newest. */
final class RunList<T> {
  /** value holds from firstIndex up to the next run. */
  record Run<T>(long firstIndex, T value) {}

  private final List<Run<T>> runs = new ArrayList<>();

  /** Answers nearly every query, without the list's two cache misses. Null if runs is empty. */
  private @Nullable Run<T> lastRun;

  Run<T> getLastRun() {
    return requireNonNull(lastRun);
  }

  /** Returns the run that contains index, which must exist. */
  Run<T> getRunAt(long index) {
    Run<T> last = getLastRun();
    return index >= last.firstIndex() ? last : runs.get(countRunsThrough(index) - 1);
  }

  void putRun(long firstIndex, T value) {
    int position = countRunsThrough(firstIndex - 1);
    runs.subList(position, countRunsThrough(firstIndex)).clear();
    runs.add(position, new Run<>(firstIndex, value));
    lastRun = runs.getLast();
  }

  /** Removes the runs that start at or above index. */
  void removeRunsFrom(long index) {
    runs.subList(countRunsThrough(index - 1), runs.size()).clear();
    lastRun = runs.isEmpty() ? null : runs.getLast();
  }

  /** Removes the runs that end below index. */
  void removeRunsBelow(long index) {
    runs.subList(0, Math.max(0, countRunsThrough(index) - 1)).clear();
  }

  void clear() {
    runs.clear();
    lastRun = null;
  }

  private int countRunsThrough(long index) {
    int count = runs.size();
    while (count > 0 && runs.get(count - 1).firstIndex() > index) {
      count--;
    }
    return count;
  }
}
