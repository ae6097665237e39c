package io.cedarleaf.tx.server.membership;

import io.cedarleaf.tx.api.proto.ClusterMap;
import java.util.ArrayList;
import java.util.List;

/** Extends and compares the values of ClusterMap.loss_history. */
public final class LossHistories {
  private static final int MIN_CLUSTER_VERSION = 2;
  private static final int MAX_LENGTH = 128;

  private LossHistories() {}

  /**
   * Returns whether each history has a loss that the other lacks, so that neither map descends from
   * the other. A loss from before the start of a history counts as part of it.
   */
  public static boolean areConflicting(List<Long> first, List<Long> second) {
    if (first.isEmpty() || second.isEmpty()) {
      return false;
    }
    long lowerVersion = Math.min(first.getLast(), second.getLast());
    List<Long> higher = first.getLast() == lowerVersion ? second : first;
    return lowerVersion > higher.getFirst() && !higher.contains(lowerVersion);
  }

  /** Returns the history of the successor of map that records a loss at lossVersion. */
  static List<Long> appendVersion(ClusterMap map, long lossVersion) {
    List<Long> history = new ArrayList<>(map.getLossHistoryList());
    if (history.isEmpty()) {
      if (Upgrades.getActiveVersion(map) < MIN_CLUSTER_VERSION) {
        return history;
      }
      history.add(map.getLossVersion());
    }
    if (history.getLast() != lossVersion) {
      history.add(lossVersion);
    }
    return history.subList(Math.max(0, history.size() - MAX_LENGTH), history.size());
  }
}
