package io.cedarleaf.tx.storage.wal;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The segments of the log, oldest first. Used on the loop. */
final class SegmentList implements Iterable<Segment> {
  private final Deque<Segment> segments;

  SegmentList(Collection<Segment> recoveredSegments) {
    segments = new ArrayDeque<>(recoveredSegments);
  }

  @Override
  public Iterator<Segment> iterator() {
    return segments.iterator();
  }

  Segment getOldest() {
    return segments.getFirst();
  }

  Segment getNewest() {
    return segments.getLast();
  }

  boolean hasSegment(Segment segment) {
    return segments.contains(segment);
  }

  void addSegment(long minSequence, long salt) {
    Segment last = segments.peekLast();
    segments.add(
        last == null
            ? new Segment(minSequence, salt, 0)
            : new Segment(Math.max(minSequence, last.sequence + 1), salt, last.sizeBytes));
  }

  boolean isOldestUnused() {
    return isUnused(getOldest());
  }

  /** Moves the segments before the oldest that is in use to target. */
  void removeUnused(Queue<Segment> target) {
    while (isOldestUnused()) {
      target.add(segments.removeFirst());
    }
  }

  /** Returns the size of the segments from the oldest that is in use. */
  long getSizeBytes() {
    return segments.stream()
        .dropWhile(this::isUnused)
        .mapToLong(segment -> segment.sizeBytes)
        .sum();
  }

  /** Returns the newest segment that must be retired for a size of maxBytes. */
  @Nullable Segment findNewestExcess(long maxBytes) {
    long sizeBytes = 0;
    for (Segment segment : segments.reversed()) {
      sizeBytes += segment.sizeBytes;
      if (sizeBytes > maxBytes) {
        return segment;
      }
    }
    return null;
  }

  private boolean isUnused(Segment segment) {
    return segment.referenceCount == 0 && !segment.awaitsLink && !segment.equals(getNewest());
  }
}
