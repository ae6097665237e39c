package io.cedarleaf.tx.server.bootstrap;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.config.NodeConfig;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file outside the data directory with the ID of the cluster in which a peer address last ran on
 * this machine. It outlives the replacement of the data disk.
 */
final class LastClusterRecord {
  private static final Logger logger = LoggerFactory.getLogger(LastClusterRecord.class);

  private final Path file;

  LastClusterRecord(NodeConfig config) {
    String address = URLEncoder.encode(config.peer().advertisedAddress().replace(':', '-'), UTF_8);
    file =
        GrowthRecord.resolveExternalDirectory(config.dataDirectory())
            .resolve("cedartx-" + address + ".cluster");
  }

  /** Throws {@link ConfigurationException} unless the file is missing, or names clusterId. */
  void checkClusterId(String clusterId) {
    String recordedId;
    try {
      recordedId = readClusterId();
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot read %s, which names this node's last cluster (%s); give this user access to it, or pass --cluster-id"
              .formatted(file, e),
          e);
    }
    if (!recordedId.isEmpty() && !recordedId.equals(clusterId)) {
      throw new ConfigurationException(
          ("the listed nodes belong to cluster %s, but %s shows that this node was in cluster %s; correct"
                  + " --peers or --join, or pass --cluster-id with the cluster to enter")
              .formatted(clusterId, file, recordedId));
    }
  }

  /** A read-only or full volume does not stop the node. */
  void writeClusterId(String clusterId) {
    try {
      if (!readClusterId().equals(clusterId)) {
        DataDirectory.replaceLines(file, List.of(clusterId));
        DataDirectory.syncPath(file.resolveSibling("."));
      }
    } catch (IOException e) {
      logger.warn(
          "Cannot record the cluster ID in {} ({}); pass --cluster-id after a disk replacement",
          file,
          e.toString());
    }
  }

  private String readClusterId() throws IOException {
    return new String(DataDirectory.readFileIfPresent(file), UTF_8).strip();
  }
}
