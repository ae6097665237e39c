package io.cedarleaf.tx.server.loop.context;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Starts the log fetches of all groups of a loop in order, while their entries fit in a limit. A
 * larger entry is read alone.
 */
public final class FetchQueue {
  /** A read of the log that holds no memory before its start. */
  public interface Fetch {
    /** Returns false if the fetch has become obsolete, which ends it. */
    boolean confirmFetch();

    long measureBytes();

    /** Runs callback when the read has ended. */
    void startRead(Runnable callback);
  }

  private final long maxBytes;
  private final Queue<Fetch> waitingFetches = new ArrayDeque<>();
  private long readingBytes;

  /** The size of the fetch that last found no room, or 0. It is not measured in each turn. */
  private long firstFetchBytes;

  FetchQueue(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public void addFetch(Fetch fetch) {
    waitingFetches.add(fetch);
  }

  long getReadingBytes() {
    return readingBytes;
  }

  /**
   * @param heldBytes the size of the results of earlier fetches that still count toward the limit
   * @param scale the part of the limit that applies now
   */
  void startFetches(long heldBytes, double scale) {
    while (!waitingFetches.isEmpty() && hasRoom(heldBytes, firstFetchBytes, scale)) {
      Fetch fetch = waitingFetches.element();
      if (fetch.confirmFetch()) {
        long sizeBytes = fetch.measureBytes();
        if (!hasRoom(heldBytes, sizeBytes, scale)) {
          firstFetchBytes = sizeBytes;
          return;
        }
        readingBytes += sizeBytes;
        fetch.startRead(() -> readingBytes -= sizeBytes);
      }
      waitingFetches.remove();
      firstFetchBytes = 0;
    }
  }

  private boolean hasRoom(long heldBytes, long sizeBytes, double scale) {
    long usedBytes = readingBytes + heldBytes;
    return usedBytes == 0 || usedBytes + sizeBytes <= scale * maxBytes;
  }
}
