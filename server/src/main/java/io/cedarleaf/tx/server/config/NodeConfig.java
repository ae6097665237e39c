package io.cedarleaf.tx.server.config;

import com.google.common.net.HostAndPort;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The validated options of one node. Error messages use the names of the command-line options.
 *
 * @param peers the advertised peer addresses of the founding nodes; a node's index here is its ID
 * @param joinAddresses instead of peers, the peer addresses of any nodes of an existing cluster
 * @param clusterId the only cluster in which the node may run; null leaves that to its disk or
 *     peers
 * @param shardCount null accepts the cluster's count, or the default for a new cluster
 * @param loopCount null accepts the data directory's count, or the default for a new directory
 * @param storeMemoryBytes the size of the store's caches and write buffers
 * @param maxFrameRate the frames per second to and from other nodes above which messages wait
 * @param automaticTrustDelay the time without a leader after which a replica trusts its disk; null
 *     leaves that to an operator
 * @param securityDirectory holds the certificates and tokens; null selects plaintext
 * @param insecure permits plaintext on addresses other than loopback
 */
public record NodeConfig(
    Path dataDirectory,
    Endpoint client,
    Endpoint peer,
    List<String> peers,
    List<String> joinAddresses,
    @Nullable String clusterId,
    String zone,
    String machineId,
    @Nullable Integer shardCount,
    @Nullable Integer loopCount,
    long storeMemoryBytes,
    int maxFrameRate,
    ScrubOptions scrub,
    @Nullable Duration automaticTrustDelay,
    @Nullable Path securityDirectory,
    boolean insecure) {
  public static final int DEFAULT_SHARD_COUNT = 60;
  public static final int MAX_SHARD_COUNT = ShardMap.MAX_SHARD_COUNT;
  private static final long MIN_STORE_MEMORY_MIB = 16;
  private static final int MAX_LOOP_COUNT = 64;
  private static final int MAX_SCRUB_MIB_PER_SECOND = 10_000;
  private static final int MAX_SCRUB_INTERVAL_DAYS = 7;
  private static final int MAX_FRAME_RATE = 100_000_000;

  /** Exceeds the time that an election after a power cut takes. */
  private static final int MIN_TRUST_DELAY_SECONDS = 5;

  private static final int MAX_TRUST_DELAY_DAYS = 30;

  /** Fits the longest DNS name and a port. */
  private static final int MAX_NAME_LENGTH = 260;

  private static final Pattern HOST_PATTERN = Pattern.compile("[\\w.:%-]+");

  /** About an eighth of a core, at 10 us for a frame. */
  public static final int DEFAULT_FRAME_RATE_PER_CORE = 1_500;

  private static final int MAX_DEFAULT_LOOP_COUNT = 4;
  private static final int MIN_LARGE_NODE_COUNT = 16;

  /** The HOST:PORT that others connect to, and the one that the node listens on. */
  public record Endpoint(String advertisedAddress, String bindAddress) {
    public InetSocketAddress resolveBindAddress() {
      HostAndPort address = HostAndPort.fromString(bindAddress);
      return new InetSocketAddress(address.getHost(), address.getPort());
    }
  }

  public NodeConfig {
    peers = List.copyOf(peers);
    if (insecure && securityDirectory != null) {
      throw new ConfigurationException(
          "--insecure contradicts --security-directory; pass only one of them");
    }
    boolean loopbackOnly = !insecure && securityDirectory == null;
    validateEndpoint("client", client, loopbackOnly);
    validateEndpoint("peer", peer, loopbackOnly);
    joinAddresses = List.copyOf(joinAddresses);
    joinAddresses.forEach(address -> parseAddress("--join", address));
    if (!peers.isEmpty() && !joinAddresses.isEmpty()) {
      throw new ConfigurationException(
          "--peers founds a cluster and --join joins one; pass only one of them");
    }

    peers.forEach(address -> parseAddress("--peers", address));
    if (Set.copyOf(peers).size() != peers.size()) {
      throw new ConfigurationException("--peers lists an address twice: " + peers);
    }
    if (joinAddresses.isEmpty() && !peers.contains(peer.advertisedAddress())) {
      throw new ConfigurationException(
          "--peers %s must include this node's --peer-address %s"
              .formatted(peers, peer.advertisedAddress()));
    }
    if (clusterId != null && clusterId.isBlank()) {
      throw new ConfigurationException(
          "--cluster-id is empty; pass the ID that 'cedartx status' prints, or omit the option");
    }
    validateCount("--shards", shardCount, MAX_SHARD_COUNT);
    validateCount("--loops", loopCount, MAX_LOOP_COUNT);
    validateCount("--max-frame-rate", maxFrameRate, MAX_FRAME_RATE);
    validateCount(
        "--scrub-mib-per-second", (int) (scrub.bytesPerSecond() >> 20), MAX_SCRUB_MIB_PER_SECOND);
    if (!scrub.interval().isPositive()
        || scrub.interval().compareTo(Duration.ofDays(MAX_SCRUB_INTERVAL_DAYS)) > 0) {
      throw new ConfigurationException(
          "--scrub-interval is %d s; it must be positive and at most %d days"
              .formatted(scrub.interval().toSeconds(), MAX_SCRUB_INTERVAL_DAYS));
    }
    if (automaticTrustDelay != null
        && (automaticTrustDelay.toSeconds() < MIN_TRUST_DELAY_SECONDS
            || automaticTrustDelay.compareTo(Duration.ofDays(MAX_TRUST_DELAY_DAYS)) > 0)) {
      throw new ConfigurationException(
          "--trust-disk-after is %d s; it must be between %d s and %d days, or omitted"
              .formatted(
                  automaticTrustDelay.toSeconds(), MIN_TRUST_DELAY_SECONDS, MAX_TRUST_DELAY_DAYS));
    }
    if (storeMemoryBytes < MIN_STORE_MEMORY_MIB << 20) {
      throw new ConfigurationException(
          "--store-memory-mib is %d; the minimum is %d"
              .formatted(storeMemoryBytes >> 20, MIN_STORE_MEMORY_MIB));
    }
  }

  /**
   * Returns one loop for every two cores, because disk and client threads need the others. Each
   * loop has its own link to every node, so a large cluster has half as many. See
   * journal/growth.md.
   */
  public int computeDefaultLoopCount(int coreCount) {
    return Math.clamp(
        coreCount / (peers.size() < MIN_LARGE_NODE_COUNT ? 2 : 4), 1, MAX_DEFAULT_LOOP_COUNT);
  }

  public List<String> listAdvertisedHosts() {
    return Stream.of(client, peer)
        .map(endpoint -> HostAndPort.fromString(endpoint.advertisedAddress()).getHost())
        .distinct()
        .toList();
  }

  /** Returns the ID of a founding node, or -1 for a node that gets its ID by joining. */
  public int getNodeId() {
    return peers.indexOf(peer.advertisedAddress());
  }

  public NodeDescriptor createDescriptor() {
    return NodeDescriptor.newBuilder()
        .setNodeId(getNodeId())
        .setClientAddress(client.advertisedAddress())
        .setPeerAddress(peer.advertisedAddress())
        .setZone(zone)
        .setMachineId(machineId)
        .build();
  }

  /** Throws if an option contradicts map, in which this node has nodeId. */
  public void checkAgainst(ClusterMap map, int nodeId) {
    checkOption("--cluster-id", clusterId, map.getClusterId());
    checkPeers(map);
    NodeDescriptor expected = map.getNodes(nodeId);
    checkOption("--peer-address", peer.advertisedAddress(), expected.getPeerAddress());
    checkOption("--client-address", client.advertisedAddress(), expected.getClientAddress());
    checkOption("--zone", zone, expected.getZone());
    checkOption("--machine-id", machineId, expected.getMachineId());
    checkShardCount(map);
  }

  /** A split outdates no option. */
  public void checkShardCount(ClusterMap map) {
    if (shardCount != null && !ShardMap.of(map).hasHadShardCount(shardCount)) {
      checkOption("--shards", shardCount, map.getShardsCount());
    }
  }

  private void checkPeers(ClusterMap map) {
    checkOption(
        "--peers",
        peers,
        map.getNodesList().stream()
            .limit(peers.size())
            .map(NodeDescriptor::getPeerAddress)
            .toList());
  }

  /** Throws if an option is set and differs from the value that was fixed at creation. */
  public static void checkOption(String option, @Nullable Object value, Object expected) {
    if (value != null && !value.equals(expected)) {
      throw new ConfigurationException(
          "%s is %s, but it was fixed as %s when the cluster or data directory was created"
              .formatted(option, value, expected));
    }
  }

  /** Parses HOST:PORT, or throws an error that names option. */
  public static HostAndPort parseAddress(String option, String address) {
    String message = "%s must be HOST:PORT, but is \"%s\"".formatted(option, address);
    HostAndPort parsed;
    try {
      parsed = HostAndPort.fromString(address);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(message, e);
    }
    if (parsed.getHost().isEmpty() || parsed.getPortOrDefault(0) == 0) {
      throw new ConfigurationException(message);
    }
    return parsed;
  }

  /**
   * Throws unless node may enter a cluster map. The map of an earlier release may hold any node.
   */
  public static void validateNewNode(NodeDescriptor node) {
    validateAdvertisedAddress("--client-address", node.getClientAddress());
    validateAdvertisedAddress("--peer-address", node.getPeerAddress());
    validateName("--zone", node.getZone());
    validateName("--machine-id", node.getMachineId());
  }

  private static void validateAdvertisedAddress(String option, String address) {
    validateName(option, address);
    String host = parseAddress(option, address).getHost();
    if (!HOST_PATTERN.matcher(host).matches() || host.equals("0.0.0.0") || host.equals("::")) {
      throw new ConfigurationException(
          "%s is \"%s\"; its host must be a name or an IP address to which others can connect"
              .formatted(option, address));
    }
  }

  private static void validateName(String option, String name) {
    if (name.isBlank() || name.length() > MAX_NAME_LENGTH) {
      throw new ConfigurationException(
          "%s has %d characters; it must not be blank, and have at most %d"
              .formatted(option, name.length(), MAX_NAME_LENGTH));
    }
  }

  /** Throws if count is set and outside 1 to maxCount. */
  public static void validateCount(String option, @Nullable Integer count, int maxCount) {
    if (count != null && (count < 1 || count > maxCount)) {
      throw new ConfigurationException(
          "%s is %d; it must be between 1 and %d".formatted(option, count, maxCount));
    }
  }

  private static void validateEndpoint(String kind, Endpoint endpoint, boolean loopbackOnly) {
    String option = "--" + kind + "-address";
    String bindOption = "--" + kind + "-bind-address";
    String host = parseAddress(option, endpoint.advertisedAddress()).getHost();
    if (host.equals("0.0.0.0") || host.equals("::")) {
      throw new ConfigurationException(
          "%s is %s, to which others cannot connect; pass a wildcard address as %s"
              .formatted(option, endpoint.advertisedAddress(), bindOption));
    }
    parseAddress(bindOption, endpoint.bindAddress());
    InetSocketAddress address = endpoint.resolveBindAddress();
    if (address.isUnresolved()) {
      throw new ConfigurationException(
          "cannot resolve the %s address %s".formatted(kind, endpoint.bindAddress()));
    }
    if (loopbackOnly && !address.getAddress().isLoopbackAddress()) {
      throw new ConfigurationException(
          ("the %s address %s is not loopback, so it needs TLS: pass --security-directory"
                  + " (see 'cedartx security init'), or pass --insecure if the network is trusted")
              .formatted(kind, endpoint.bindAddress()));
    }
  }
}
