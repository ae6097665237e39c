package io.cedarleaf.tx.server.bootstrap;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Refuses to upgrade a group's only replica while its log is damaged. This release cannot attribute
 * damage in an older log format to a group, so it would refuse that log only after a conversion
 * that the earlier release, which may be able to recover the log, cannot read.
 */
final class UpgradeCheck {
  private UpgradeCheck() {}

  /** Must precede each change of a format in dataDirectory. Writes nothing. */
  static void checkLogs(Path dataDirectory, NodeMetadata metadata) throws IOException {
    for (int loopIndex = 0; loopIndex < metadata.getLoopCount(); loopIndex++) {
      Path path =
          dataDirectory.resolve(DataDirectory.LOOP_PREFIX + loopIndex, DataDirectory.LOG_DIRECTORY);
      if (hasSoleReplica(metadata, loopIndex) && LogIdentity.existsWithoutId(path)) {
        Optional<String> problem = WriteAheadLog.findOldFormatDamage(new DiskDirectory(path));
        // mutation upgrade-damaged-log: replace condition with `false`
        if (problem.isPresent()) {
          throw new ConfigurationException(
              problem.get()
                  + ", and its loop has a replica without peers. No file was upgraded. Run the"
                  + " earlier release on this directory for 3 minutes, so that it retires that"
                  + " segment, and then upgrade");
        }
      }
    }
  }

  private static boolean hasSoleReplica(NodeMetadata metadata, int loopIndex) {
    ClusterMap map = metadata.getClusterMap();
    List<Integer> soleNodeIds = List.of(metadata.getNodeId());
    return ShardMap.of(map)
        .listGroups()
        .filter(group -> group % metadata.getLoopCount() == loopIndex)
        .anyMatch(group -> Sharding.getPlacement(map, group).getNodeIdsList().equals(soleNodeIds));
  }
}
