package io.cedarleaf.tx.simulation;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Tasks run in order of their time, and then of their submission. */
public final class EventQueue {
  /** More tasks than this at one instant are a loop that never yields. */
  private static final int MAX_TASKS_PER_INSTANT = 1_000_000;

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long nextSequence;
  private int instantTaskCount;
  private long traceDigest;

  public long getNowNanos() {
    return nowNanos;
  }

  public void schedule(Duration delay, Runnable task) {
    schedule(delay.toNanos(), task);
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task));
  }

  /** Returns a hash of the order and time of all tasks so far, and of the values added to it. */
  public long getTraceDigest() {
    return traceDigest;
  }

  void addToTrace(long value) {
    traceDigest = Long.rotateLeft(traceDigest ^ value, 29) * 0x9E3779B97F4A7C15L;
  }

  /** Tests condition before each task. Returns false if it did not hold within timeout. */
  boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      instantTaskCount = event.timeNanos() == nowNanos ? instantTaskCount + 1 : 0;
      if (instantTaskCount > MAX_TASKS_PER_INSTANT) {
        throw new SimulationFailure("time does not advance: tasks keep scheduling each other");
      }
      nowNanos = event.timeNanos();
      addToTrace(nowNanos + event.sequence());
      event.task().run();
    }
    return true;
  }
}
