package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.transaction.participant.ValidationScratch;
import io.cedarleaf.tx.transaction.read.ReadScratch;
import io.cedarleaf.tx.transaction.state.EntryApplier;

/**
 * The flyweights and buffers that all shards of one loop share, since none keeps their content
 * between tasks. Those of a single shard would leave the processor's cache between two uses.
 */
final class LoopScratch {
  final EntryApplier applier = new EntryApplier();
  final ValidationScratch validations = new ValidationScratch();
  final ReadScratch reads = new ReadScratch();

  /** Must be called between tasks. Trimming after each use would reallocate more often. */
  void releaseMemory() {
    validations.releaseMemory();
    reads.releaseMemory();
  }
}
