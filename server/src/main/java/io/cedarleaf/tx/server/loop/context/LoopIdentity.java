package io.cedarleaf.tx.server.loop.context;

/**
 * Identifies one event loop of one process.
 *
 * @param loopCount the loops of this node; group g lives on loop g % loopCount
 * @param incarnation random, equal for all loops of the process, and different after each start
 */
public record LoopIdentity(int nodeId, int loopIndex, int loopCount, long incarnation) {
  /** Returns the index of the loop that owns group on this node. */
  public int getLoopIndexOf(int group) {
    return Math.floorMod(group, loopCount);
  }

  public boolean ownsGroup(int group) {
    return getLoopIndexOf(group) == loopIndex;
  }
}
