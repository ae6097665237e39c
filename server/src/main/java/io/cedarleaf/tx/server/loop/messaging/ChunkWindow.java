package io.cedarleaf.tx.server.loop.messaging;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.server.proto.ChunkAcknowledgment;

/**
 * Limits the unacknowledged chunks on one link, so that the queues on its path stay short. The
 * window grows while round trips stay near their minimum, and shrinks when they exceed it.
 */
final class ChunkWindow {
  private static final int MIN_CHUNK_BYTES = 32 << 10;
  private static final int MAX_CHUNK_BYTES = 512 << 10;
  private static final int CHUNKS_PER_WINDOW = 16;
  private static final int MIN_BYTES = 2 * MIN_CHUNK_BYTES;
  private static final int INITIAL_BYTES = 512 << 10;
  private static final int MAX_BYTES = 8 << 20;

  /** Below the delay at which a node counts as slow. */
  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(10);

  /** No round trip above this counts as free of queues, so none nears an election timeout. */
  private static final long MAX_BASE_NANOS = MILLISECONDS.toNanos(250);

  /** The base rises by 2 ms a second, so that it follows a longer route. */
  private static final long BASE_DRIFT_DIVISOR = 500;

  /** After this long without an acknowledgment, the window says nothing about the path. */
  private static final long IDLE_NANOS = SECONDS.toNanos(1);

  private long sentPosition;
  private long acknowledgedPosition;
  private long windowBytes = INITIAL_BYTES;
  private long baseNanos = MAX_BASE_NANOS;

  /** When the last acknowledgment arrived, or a chunk was sent while none was unacknowledged. */
  private long progressNanos;

  private long sampleNanos;

  /** startPosition must be random, so that no acknowledgment for another process matches. */
  ChunkWindow(long startPosition, long nowNanos) {
    sentPosition = startPosition;
    acknowledgedPosition = startPosition;
    progressNanos = nowNanos;
    sampleNanos = nowNanos;
  }

  /** Returns the size of the next chunk, or 0. overdueBytes may be sent without room. */
  int getNextChunkBytes(long overdueBytes, long nowNanos) {
    if (nowNanos - sampleNanos > IDLE_NANOS) {
      windowBytes = Math.min(windowBytes, INITIAL_BYTES);
    }
    int chunkBytes = Math.clamp(windowBytes / CHUNKS_PER_WINDOW, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    // mutation chunk-window: replace `windowBytes` with `Integer.MAX_VALUE`
    long roomBytes = windowBytes - (sentPosition - acknowledgedPosition);
    return Math.max(roomBytes, overdueBytes) >= chunkBytes ? chunkBytes : 0;
  }

  /** Returns the position of the chunk. */
  long addChunk(int sizeBytes, long nowNanos) {
    if (sentPosition == acknowledgedPosition) {
      progressNanos = nowNanos;
    }
    sentPosition += sizeBytes;
    return sentPosition - sizeBytes;
  }

  /**
   * @param isLimited whether chunks are waiting for room
   * @param lagNanos the recent lag of this loop, which lengthens round trips whatever the window
   */
  void acknowledgeChunk(
      ChunkAcknowledgment acknowledgment, boolean isLimited, long lagNanos, long nowNanos) {
    long sizeBytes = acknowledgment.getPosition() - acknowledgedPosition;
    if (sizeBytes <= 0 || sizeBytes > sentPosition - acknowledgedPosition) {
      return;
    }
    acknowledgedPosition += sizeBytes;
    long roundTripNanos = nowNanos - acknowledgment.getSentNanos();
    long driftedNanos = baseNanos + (nowNanos - sampleNanos) / BASE_DRIFT_DIVISOR;
    baseNanos = Math.min(Math.min(driftedNanos, roundTripNanos), MAX_BASE_NANOS);
    progressNanos = nowNanos;
    sampleNanos = nowNanos;
    long idleNanos = Math.min(baseNanos + lagNanos + acknowledgment.getLagNanos(), MAX_BASE_NANOS);
    double queueShare = (double) (roundTripNanos - idleNanos) / TARGET_QUEUE_NANOS;
    // In one round trip, the window doubles without a queue, and at most halves.
    double gain = Math.clamp(1 - queueShare, -0.5, isLimited ? 1 : 0);
    windowBytes = Math.clamp(windowBytes + (long) (gain * sizeBytes), MIN_BYTES, MAX_BYTES);
  }

  /** Returns for how long sent chunks have had no acknowledgment. */
  long getSilenceNanos(long nowNanos) {
    return sentPosition == acknowledgedPosition ? 0 : nowNanos - progressNanos;
  }

  /** Counts all unacknowledged chunks as lost. */
  void forgetChunks() {
    acknowledgedPosition = sentPosition;
  }
}
