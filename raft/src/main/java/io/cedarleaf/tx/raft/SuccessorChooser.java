package io.cedarleaf.tx.raft;

import java.util.List;
import java.util.Optional;

/** Chooses the successor of a leader that was removed, or whose disk has stalled. */
@FunctionalInterface
public interface SuccessorChooser {
  /** Returns the one of candidateIds to which the transfer then starts, or empty for none. */
  Optional<Integer> chooseSuccessor(List<Integer> candidateIds);
}
