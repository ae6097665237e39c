package io.cedarleaf.tx.server.loop.context;

/** A count over all loops of a node. Thread-safe. */
public final class SharedCount {
  private int count;

  public synchronized int get() {
    return count;
  }

  public synchronized void add(int delta) {
    count += delta;
  }
}
