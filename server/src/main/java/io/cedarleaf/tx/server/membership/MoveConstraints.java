package io.cedarleaf.tx.server.membership;

import java.util.BitSet;

/**
 * What the planner must consider besides the nodes' liveness.
 *
 * @param unwritableIds the nodes whose disk is full or blocked, which get no new replica
 * @param failedDiskIds the nodes whose disk has been blocked for the rebuild delay
 * @param exhaustedIds the nodes whose disk has been exhausted for the rebuild delay
 * @param waitingGroups the groups whose move transfers nothing, and counts toward no limit
 * @param copiedGroups the groups whose move transfers nothing, and so leaves its targets to others
 * @param space the limits that follow from the available disk space
 */
record MoveConstraints(
    BitSet unwritableIds,
    BitSet failedDiskIds,
    BitSet exhaustedIds,
    BitSet waitingGroups,
    BitSet copiedGroups,
    SpaceConstraints space) {
  MoveConstraints() {
    this(new SpaceConstraints());
  }

  MoveConstraints(SpaceConstraints space) {
    this(new BitSet(), new BitSet(), new BitSet(), new BitSet(), new BitSet(), space);
  }
}
