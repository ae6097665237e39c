package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.api.proto.VersionStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Combines the version statuses of a node's loops. Thread-safe. */
public final class LoopVersions {
  private final Map<Integer, VersionStatus> statusesByLoopIndex = new HashMap<>();

  public synchronized void putStatus(LoopIdentity loop, VersionStatus status) {
    statusesByLoopIndex.put(loop.loopIndex(), status);
  }

  /** Returns the status of loop with the lowest versions of any loop, once each has a status. */
  public synchronized Optional<VersionStatus> findNodeStatus(LoopIdentity loop) {
    VersionStatus loopStatus = statusesByLoopIndex.get(loop.loopIndex());
    if (loopStatus == null || statusesByLoopIndex.size() < loop.loopCount()) {
      return Optional.empty();
    }
    VersionStatus.Builder status = loopStatus.toBuilder();
    for (VersionStatus sibling : statusesByLoopIndex.values()) {
      // mutation upgrade-all-loops: delete statement
      status
          .setFileVersion(Math.min(status.getFileVersion(), sibling.getFileVersion()))
          .setOldestVersion(Math.min(status.getOldestVersion(), sibling.getOldestVersion()));
    }
    return Optional.of(status.build());
  }
}
