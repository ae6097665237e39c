package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.storage.file.DiskBudget;

/**
 * What the loops of one node share, besides memory.
 *
 * @param backgroundRate paces the reads of each loop's {@link BackgroundPacer}
 * @param pacedTransferCount the number of snapshots that use up backgroundRate
 * @param decidingAdmissionCount 1 while the lowest group of the node admits this process
 * @param snapshotRate paces the snapshots for learners
 * @param checkRate paces the comparisons that moves wait for
 */
public record NodeResources(
    DiskBudget diskBudget,
    SharedRate backgroundRate,
    SharedCount pacedTransferCount,
    SharedCount decidingAdmissionCount,
    SharedRate snapshotRate,
    SharedRate checkRate,
    NodeWriteRate writeRate,
    LoopVersions versions) {
  public NodeResources() {
    this(
        new DiskBudget(),
        new SharedRate(),
        new SharedCount(),
        new SharedCount(),
        new SharedRate(),
        new SharedRate(),
        new NodeWriteRate(),
        new LoopVersions());
  }
}
