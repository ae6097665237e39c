package io.cedarleaf.tx.transaction.rpc;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.api.wire.CommitView;
import io.cedarleaf.tx.api.wire.IdView;
import io.cedarleaf.tx.api.wire.StepView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.transaction.runtime.StepWriter;
import io.cedarleaf.tx.transaction.sbe.CommitCallDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A valid commit request, with its keys encoded. Its steps are in a pooled buffer, which the
 * gateway and the coordinator of one loop share by counting references. The creator has the first.
 * A rare path may omit its release, which leaves the buffer to the garbage collector.
 */
public final class EncodedCommit {
  public final long idHigh;
  public final long idLow;

  /** The age of the first try if the client reruns the transaction, or else 0. */
  public final long priority;

  /** The client has asked for the trace. */
  public final boolean isTraced;

  public final long fingerprint;

  private final BufferPool pool;
  private final UnsafeBuffer steps;
  private int referenceCount = 1;

  private EncodedCommit(
      long idHigh,
      long idLow,
      long priority,
      long fingerprint,
      boolean isTraced,
      BufferPool pool,
      int stepsLength) {
    this.isTraced = isTraced;
    this.idHigh = idHigh;
    this.idLow = idLow;
    this.priority = priority;
    this.fingerprint = fingerprint;
    this.pool = pool;
    this.steps = pool.acquireBuffer(stepsLength);
  }

  public static EncodedCommit encode(CommitView view, BufferPool pool) {
    ViewList<StepView> steps = view.getSteps();
    int length = 0;
    for (int index = 0; index < steps.size(); index++) {
      length += StepWriter.computeLength(steps.get(index));
    }
    IdView id = view.getId();
    var commit =
        new EncodedCommit(
            id.getHigh(),
            id.getLow(),
            view.getPriority(),
            view.getFingerprint(),
            view.getTrace(),
            pool,
            length);
    var writer = new StepWriter();
    int offset = 0;
    for (int index = 0; index < steps.size(); index++) {
      boolean followsNoBoundary = view.getBoundaryIndexes().excludesIndex(index);
      offset = writer.writeStep(steps.get(index), index, followsNoBoundary, commit.steps, offset);
    }
    return commit;
  }

  /** Copies call and the stepsLength bytes after it. */
  static EncodedCommit decodeCall(CommitCallDecoder call, int stepsLength, BufferPool pool) {
    var commit =
        new EncodedCommit(
            call.idHigh(),
            call.idLow(),
            call.priority(),
            call.fingerprint(),
            call.isTraced() != 0,
            pool,
            stepsLength);
    commit.steps.putBytes(0, call.buffer(), call.limit(), stepsLength);
    return commit;
  }

  /** Returns a step list that fills the buffer, and is valid until the last release. */
  public DirectBuffer getSteps() {
    verifyRetained();
    return steps;
  }

  public EncodedCommit retain() {
    verifyRetained();
    referenceCount++;
    return this;
  }

  public void release() {
    verifyRetained();
    // mutation memory-commit-reference: replace `0` with `1`
    if (--referenceCount == 0) {
      pool.releaseBuffer(steps);
    }
  }

  private void verifyRetained() {
    verify(referenceCount > 0, "the commit with idHigh=%s and idLow=%s is released", idHigh, idLow);
  }
}
