package io.cedarleaf.tx.cli.operator;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.sun.management.OperatingSystemMXBean;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.LocalPaths;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.warmup.WarmUp;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** The options of a node. Each can also be a key of the config file, without the dashes. */
final class NodeOptions {
  private static final Duration DEFAULT_SLOW_COMMIT_THRESHOLD = Duration.ofMillis(250);

  @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "Required.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--client-address",
      paramLabel = "HOST:PORT",
      description = "Where clients connect, with gRPC or HTTP.")
  private String clientAddress = "127.0.0.1:7400";

  @Option(
      names = "--peer-address",
      paramLabel = "HOST:PORT",
      description = "Where other nodes connect.")
  private String peerAddress = "127.0.0.1:7401";

  @Option(
      names = "--client-bind-address",
      paramLabel = "HOST:PORT",
      description = "Where to listen for clients, if not on --client-address.")
  private @Nullable String clientBindAddress;

  @Option(
      names = "--peer-bind-address",
      paramLabel = "HOST:PORT",
      description = "Where to listen for other nodes, if not on --peer-address.")
  private @Nullable String peerBindAddress;

  @Option(
      names = "--peers",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "The peer addresses of a new cluster's nodes, in the same order on each of them. Default:"
              + " this node alone, with one replica. Creating the cluster also needs 'node init'.")
  private @Nullable List<String> peers;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Instead of --peers: the peer addresses of any nodes of a running cluster.")
  private @Nullable List<String> joinAddresses;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description =
          "Run only in this existing cluster. Default for an empty data directory: the cluster to which most of --peers or --join belong.")
  private @Nullable String clusterId;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Replicas of a shard are spread over zones.")
  private String zone = "default";

  @Option(
      names = "--machine-id",
      paramLabel = "NAME",
      description = "Replicas of a shard never share one. Default: the host name.")
  private @Nullable String machineId;

  @Option(
      names = "--shards",
      paramLabel = "COUNT",
      description = "Fixed when the cluster is created. Default: 60.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--loops",
      paramLabel = "COUNT",
      description =
          "Event loops, fixed when the data directory is created. Default: one for every two"
              + " cores, or for every four with 16 peers or more; at most 4.")
  private @Nullable Integer loopCount;

  @Option(
      names = "--store-memory-mib",
      paramLabel = "MIB",
      description = "The store's caches and write buffers. Default: a quarter of the memory.")
  private @Nullable Integer storeMemoryMib;

  @Option(
      names = "--max-frame-rate",
      paramLabel = "COUNT",
      description =
          "Frames per second to and from five or more other nodes, above which messages may wait to"
              + " share a frame. Needs no tuning. Default: 1500 for each core.")
  private @Nullable Integer maxFrameRate;

  @Option(
      names = "--scrub-interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "The time between two passes that verify the files and compare the replicas. Default: 6h.")
  private @Nullable Duration scrubInterval;

  @Option(
      names = "--scrub-mib-per-second",
      paramLabel = "MIB",
      description = "The limit on the scrubber's read rate.")
  private int scrubMibPerSecond = (int) (ScrubOptions.DEFAULT.bytesPerSecond() >> 20);

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "The longest time for which a new process runs synthetic requests before it is ready and"
              + " takes over leadership. 0s disables that. Default: 15s.")
  private @Nullable Duration warmUpDuration;

  @Option(
      names = "--slow-commit-threshold",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Log the stages of commits that take at least this long. Default: 250ms.")
  private @Nullable Duration slowCommitThreshold;

  /**
   * Shortens commits by a tenth to a fifth beside a network tunnel; see journal/time-breakdown.md.
   * Off by default, because a second node's loops would be pinned to the same cores. It is needed
   * only where the cluster map cannot rule that node out, as in a cluster of up to five nodes.
   */
  @Option(
      names = "--dedicated-cores",
      description =
          "Reserve a core for each event loop even at a low load, and beside other processes such as"
              + " a network proxy. Do not set it if another node uses the same cores.")
  private boolean dedicatedCores;

  @Option(
      names = "--trust-disk-after",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Run 'node trust-disk' once a shard has had no leader for this time, if the outside"
              + " counter shows that the data directory is current. Do not set it if whole machines"
              + " are restored or cloned. Default: never.")
  private @Nullable Duration automaticTrustDelay;

  @Option(
      names = "--security-directory",
      paramLabel = "DIRECTORY",
      description = "Require TLS and tokens, with this node's files from 'security init'.")
  private @Nullable Path securityDirectory;

  @Option(
      names = "--insecure",
      description = "Permit addresses other than loopback, without encryption or authentication.")
  private boolean insecure;

  /** Sets the options that file contains, except those that command got on the command line. */
  void applyConfigFile(Path file, CommandSpec command) throws IOException {
    CommandSpec fileOptions = CommandSpec.forAnnotatedObject(new NodeOptions());
    JsonNode table;
    try {
      table = new TomlMapper().readTree(Files.readString(file));
    } catch (JacksonException e) {
      String position = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw new CommandException(
          "%s is not TOML%s: %s".formatted(file, position, e.getOriginalMessage()), e);
    }
    for (Map.Entry<String, JsonNode> property : table.properties()) {
      String key = property.getKey();
      OptionSpec option = fileOptions.optionsMap().get("--" + key);
      if (option == null) {
        var keys = new TreeSet<String>();
        fileOptions.optionsMap().keySet().forEach(name -> keys.add(name.substring(2)));
        throw new CommandException(
            "%s has the unknown key \"%s\"; the keys are %s".formatted(file, key, keys));
      }
      if (command.commandLine().getParseResult().hasMatchedOption("--" + key)) {
        continue;
      }
      try {
        new CommandLine(fileOptions)
            .registerConverter(Path.class, LocalPaths::parsePath)
            .parseArgs("--" + key + "=" + formatValue(property.getValue()));
      } catch (CommandLine.ParameterException | JacksonException e) {
        throw new CommandException(
            "%s has an invalid value for \"%s\": %s".formatted(file, key, property.getValue()), e);
      }
      command.findOption("--" + key).setValue(option.getValue());
    }
  }

  NodeConfig createConfig() {
    if (dataDirectory == null) {
      throw new CommandException("--data-directory is required");
    }
    return new NodeConfig(
        dataDirectory,
        new NodeConfig.Endpoint(
            clientAddress, requireNonNullElse(clientBindAddress, clientAddress)),
        new NodeConfig.Endpoint(peerAddress, requireNonNullElse(peerBindAddress, peerAddress)),
        requireNonNullElse(peers, joinAddresses == null ? List.of(peerAddress) : List.of()),
        requireNonNullElse(joinAddresses, List.of()),
        clusterId == null ? null : clusterId.strip().toLowerCase(Locale.ROOT),
        zone,
        requireNonNullElseGet(machineId, NodeOptions::getHostName),
        shardCount,
        loopCount,
        storeMemoryMib == null ? getMachineMemoryBytes() / 4 : (long) storeMemoryMib << 20,
        requireNonNullElse(
            maxFrameRate,
            NodeConfig.DEFAULT_FRAME_RATE_PER_CORE * Runtime.getRuntime().availableProcessors()),
        new ScrubOptions(
            requireNonNullElse(scrubInterval, ScrubOptions.DEFAULT.interval()),
            (long) scrubMibPerSecond << 20,
            ScrubOptions.DEFAULT.stepBytes()),
        automaticTrustDelay,
        securityDirectory,
        insecure);
  }

  boolean hasDedicatedCores() {
    return dedicatedCores;
  }

  Duration getSlowCommitThreshold() {
    return requireNonNullElse(slowCommitThreshold, DEFAULT_SLOW_COMMIT_THRESHOLD);
  }

  Duration getWarmUpDuration() {
    return requireNonNullElse(warmUpDuration, WarmUp.DEFAULT_DURATION);
  }

  /** Returns the memory of the machine, or the limit of the container. */
  static long getMachineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  private static String formatValue(JsonNode value) {
    return value.isArray()
        ? String.join(",", value.valueStream().map(JsonNode::asString).toList())
        : value.asString();
  }

  private static String getHostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      throw new CommandException("cannot determine the host name; pass --machine-id", e);
    }
  }
}
