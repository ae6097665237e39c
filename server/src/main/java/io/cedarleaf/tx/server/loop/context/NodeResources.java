package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.storage.file.DiskBudget;

/**
 * What the loops of one node share, besides memory.
 *
 * @param snapshotRate paces the snapshots for learners
 * @param checkRate paces the comparisons that moves wait for
 */
public record NodeResources(
    DiskBudget diskBudget, SharedRate snapshotRate, SharedRate checkRate, LoopVersions versions) {
  public NodeResources() {
    this(new DiskBudget(), new SharedRate(), new SharedRate(), new LoopVersions());
  }
}
