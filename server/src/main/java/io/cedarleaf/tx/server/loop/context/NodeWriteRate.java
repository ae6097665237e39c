package io.cedarleaf.tx.server.loop.context;

import java.util.Arrays;

/** Sums the rates at which the loops of a node write their logs. Thread-safe. */
public final class NodeWriteRate {
  private double[] ratesByLoopIndex = {};

  /** Replaces the rate of loop, and returns the node's. */
  public synchronized double updateRate(LoopIdentity loop, double bytesPerSecond) {
    if (ratesByLoopIndex.length < loop.loopCount()) {
      ratesByLoopIndex = Arrays.copyOf(ratesByLoopIndex, loop.loopCount());
    }
    ratesByLoopIndex[loop.loopIndex()] = bytesPerSecond;
    double totalRate = 0;
    for (double rate : ratesByLoopIndex) {
      // mutation retention-sums-loops: replace `+= rate` with `+= bytesPerSecond`
      totalRate += rate;
    }
    return totalRate;
  }
}
