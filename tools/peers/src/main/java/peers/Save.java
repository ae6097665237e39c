package peers;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** The input of one "save note" transaction, and its attempt count. */
final class Save {
  static final int NOTE_BYTES = 1024;
  static final int LOG_ENTRY_BYTES = 100;

  final int userId;
  final int counterId;
  final long expectedVersion;
  final byte[] body = generateBytes(NOTE_BYTES);
  final byte[] logEntry = generateBytes(LOG_ENTRY_BYTES);
  int attemptCount;

  Save(int userId, int counterId, long expectedVersion) {
    this.userId = userId;
    this.counterId = counterId;
    this.expectedVersion = expectedVersion;
  }

  /** Returns a key that is unique among committed saves and ordered by user, then by version. */
  long getLogKey() {
    return (long) userId << 32 | expectedVersion;
  }

  /**
   * Counts an attempt. A retry first sleeps: exponential backoff, factor 1.5, full jitter, at most
   * 500 ms.
   */
  void beginAttempt(double initialBackoffMillis) {
    if (attemptCount > 0 && initialBackoffMillis > 0) {
      double limitMillis = Math.min(500, initialBackoffMillis * Math.pow(1.5, attemptCount - 1));
      LockSupport.parkNanos((long) (ThreadLocalRandom.current().nextDouble() * limitMillis * 1e6));
    }
    attemptCount++;
  }

  static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    ThreadLocalRandom.current().nextBytes(bytes);
    return bytes;
  }
}
