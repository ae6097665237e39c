package io.cedarleaf.tx.server.bootstrap;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The part of node.meta that no peer can supply. It is stored as the name of an empty file, so no
 * damage to a data block reaches it.
 */
record NodeIdentity(String clusterId, int nodeId, int loopCount, long mapVersion) {
  static final String FILE_PREFIX = "identity.";
  private static final Pattern FILE_NAME =
      Pattern.compile(Pattern.quote(FILE_PREFIX) + "(.*)\\.(\\d{1,9})\\.(\\d{1,9})\\.(\\d{1,18})");

  static NodeIdentity extractFrom(NodeMetadata metadata) {
    ClusterMap map = metadata.getClusterMap();
    return new NodeIdentity(
        map.getClusterId(), metadata.getNodeId(), metadata.getLoopCount(), map.getVersion());
  }

  static Optional<NodeIdentity> parseFileName(String fileName) {
    return Optional.of(FILE_NAME.matcher(fileName))
        .filter(Matcher::matches)
        .map(
            match ->
                new NodeIdentity(
                    match.group(1),
                    Integer.parseInt(match.group(2)),
                    Integer.parseInt(match.group(3)),
                    Long.parseLong(match.group(4))));
  }

  String formatFileName() {
    return FILE_PREFIX + clusterId + "." + nodeId + "." + loopCount + "." + mapVersion;
  }

  /** With an older map, the node would delete the replicas that it has received since. */
  boolean acceptsMap(ClusterMap map) {
    // mutation founding-recovered-map: delete `&& map.getVersion() >= mapVersion`
    return map.getClusterId().equals(clusterId) && map.getVersion() >= mapVersion;
  }
}
