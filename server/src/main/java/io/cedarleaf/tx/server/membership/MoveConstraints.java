package io.cedarleaf.tx.server.membership;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the planner must consider besides the nodes' liveness.
 *
 * @param unwritableIds the nodes whose disk is full or blocked, which get no new replica
 * @param failedDiskIds the nodes whose disk has been blocked for the rebuild delay
 * @param exhaustedIds the nodes whose disk has been exhausted for the rebuild delay
 * @param waitingGroups the groups whose move transfers nothing, and counts toward no limit
 * @param copiedGroups the groups whose move transfers nothing, and so leaves its targets to others
 * @param stalledIdsByGroup for each move that waits for a target without progress, that node
 * @param recentlyStalledIds the nodes that were such a target lately, to which balancing moves
 *     nothing
 * @param space the limits that follow from the available disk space
 */
record MoveConstraints(
    BitSet unwritableIds,
    BitSet failedDiskIds,
    BitSet exhaustedIds,
    BitSet waitingGroups,
    BitSet copiedGroups,
    Map<Integer, Integer> stalledIdsByGroup,
    BitSet recentlyStalledIds,
    SpaceConstraints space) {
  MoveConstraints() {
    this(new SpaceConstraints());
  }

  MoveConstraints(SpaceConstraints space) {
    this(
        new BitSet(),
        new BitSet(),
        new BitSet(),
        new BitSet(),
        new BitSet(),
        new TreeMap<>(),
        new BitSet(),
        space);
  }
}
