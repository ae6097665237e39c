package io.cedarleaf.tx.server.loop.verification;

import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;
import io.cedarleaf.tx.server.proto.ComparisonRound;
import io.cedarleaf.tx.server.proto.ComparisonVerdict;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import org.jspecify.annotations.Nullable;

/**
 * Whether the rows of one replica come from a snapshot that no comparison has verified. Such a copy
 * repeats the wrong rows of its source, so its digest adds nothing to a majority.
 */
public final class CopyVerification {
  private final int group;
  private final ReplicaMarks marks;
  private boolean pending;

  /** The voters have agreed on each slice before this position since the install. */
  private SlicePosition position = SlicePosition.getDefaultInstance();

  /** The last round that has started since the install. */
  private @Nullable ComparisonRound startedRound;

  CopyVerification(int group, ReplicaMarks marks) {
    this.group = group;
    this.marks = marks;
    // mutation scrub-copy-durable: replace statement with `pending = false;`
    pending = marks.hasMark(group, Kind.COPIED);
  }

  public boolean isPending() {
    return pending;
  }

  /** The mark is durable before any mark that is added later. */
  public void reportInstallStarted() {
    pending = true;
    position = SlicePosition.getDefaultInstance();
    startedRound = null;
    marks.addMark(group, Kind.COPIED, () -> {});
  }

  /** Only for a running replica. */
  public void reportRoundStarted(ComparisonRound round) {
    startedRound = round;
  }

  public void reportVerdict(ComparisonRound round, ComparisonVerdict verdict) {
    boolean leavesNoGap =
        round.getStart().equals(position)
            || round.getStart().equals(SlicePosition.getDefaultInstance());
    if (round.equals(startedRound) && verdict.getUnanimous() && leavesNoGap) {
      position = verdict.getNext();
      if (!verdict.hasNext()) {
        pending = false;
        marks.removeMark(group, Kind.COPIED);
      }
    }
  }
}
