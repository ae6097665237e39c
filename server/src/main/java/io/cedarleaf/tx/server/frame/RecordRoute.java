package io.cedarleaf.tx.server.frame;

/**
 * The ends of a record that travels through other nodes.
 *
 * @param flags a combination of the constants of this class
 */
public record RecordRoute(int originNodeId, int destinationNodeId, int flags) {
  /** The next node may pass the record through one more node, if its own link is cut. */
  public static final int MAY_DETOUR = 1;

  /** The origin has too many frames, and asks the destination to use two hops as well. */
  public static final int REQUESTS_AGGREGATION = 2;
}
