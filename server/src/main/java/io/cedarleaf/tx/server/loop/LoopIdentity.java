package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.transaction.proto.TransactionMessage;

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

  /** Returns the index of the loop that handles message on this node. */
  int getTargetLoopIndex(TransactionMessage message) {
    // A reply to an earlier start with more loops may name a loop that no longer exists. Any loop
    // then discards it, as it knows no such call.
    return getLoopIndexOf(message.hasReply() ? message.getLoopIndex() : message.getGroup());
  }
}
