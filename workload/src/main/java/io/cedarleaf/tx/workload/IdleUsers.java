package io.cedarleaf.tx.workload;

import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The users that have no save in flight. One save at a time per user means that the generator knows
 * every note's version, so any conflict outside a deliberate race is false. Thread-safe.
 */
final class IdleUsers {
  private final int[] userIndexes;
  private int idleCount;

  IdleUsers(int userCount) {
    userIndexes = IntStream.range(0, userCount).toArray();
    idleCount = userCount;
  }

  /** Removes a uniformly chosen user, if any is idle. */
  synchronized OptionalInt acquireUser(RandomGenerator random) {
    if (idleCount == 0) {
      return OptionalInt.empty();
    }
    int position = random.nextInt(idleCount);
    int userIndex = userIndexes[position];
    userIndexes[position] = userIndexes[--idleCount];
    return OptionalInt.of(userIndex);
  }

  synchronized void releaseUser(int userIndex) {
    userIndexes[idleCount++] = userIndex;
  }
}
