package io.cedarleaf.tx.server.membership;

import java.util.BitSet;

/**
 * The nodes whose disk space limits the moves of shards. A node without a report is in no set.
 *
 * @param singleMoveIds the nodes without space for two shards of the estimated size
 * @param insufficientIds the nodes without space for one
 * @param nearReserveIds the nodes whose transfers must stop, so that they keep accepting writes
 * @param trialIds the nodes of insufficientIds that get one repair, in case the estimate is wrong
 * @param transferredGroups the groups whose move needs no more space
 * @param delayedShards the shards that get no new target, because their last moves did not fit
 */
record SpaceConstraints(
    BitSet singleMoveIds,
    BitSet insufficientIds,
    BitSet nearReserveIds,
    BitSet trialIds,
    BitSet transferredGroups,
    BitSet delayedShards) {
  SpaceConstraints() {
    this(new BitSet(), new BitSet(), new BitSet(), new BitSet(), new BitSet(), new BitSet());
  }
}
