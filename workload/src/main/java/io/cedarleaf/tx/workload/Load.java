package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.workload.proto.GeneratorResult;

/** Traffic and its verification. */
interface Load {
  /** Sends requests from startNanos, the start of the warm-up, until the measured window ends. */
  void generateLoad(long startNanos) throws InterruptedException;

  /**
   * Waits for every outcome, checks the records that only this generator wrote, and adds the counts
   * to result. Throws IllegalStateException if the cluster does not answer in time.
   */
  void verifyRun(GeneratorResult.Builder result) throws InterruptedException;
}
