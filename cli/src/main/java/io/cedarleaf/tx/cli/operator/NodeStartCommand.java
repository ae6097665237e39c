package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.server.Node;
import io.cedarleaf.tx.server.bootstrap.DecommissionedException;
import io.cedarleaf.tx.server.config.NodeConfig;
import io.cedarleaf.tx.server.loop.context.SupersededException;
import io.cedarleaf.tx.storage.os.ProcessExit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    sortOptions = false,
    description = "Run one node in the foreground. SIGTERM hands leadership over, then stops it.")
final class NodeStartCommand implements Callable<Integer> {
  // These two prevent a restart. They must differ from the codes of the JVM (1, and 3 for an
  // exhausted heap), picocli (1, 2), sysexits.h (64 to 78), the shell, signals and systemd (126
  // up).
  static final int SUPERSEDED_EXIT_CODE = 80;
  static final int DECOMMISSIONED_EXIT_CODE = 81;

  private static final int FATAL_EXIT_CODE = 70;

  /** The node must end, also if its disk is full. */
  private static volatile boolean isStopping;

  @Spec private CommandSpec command;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A TOML file with any of the options below as keys. Options take precedence.")
  private @Nullable Path configFile;

  /** Lets a 'node decommission' whose only endpoint is this node read the result. */
  private static final Duration DECOMMISSION_EXIT_DELAY = Duration.ofSeconds(4);

  @Mixin private NodeOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var startedNode = new AtomicReference<Node>();
    var shutdownHook = new Thread(() -> stopNode(startedNode.get()), "shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    // Netty samples allocations for leaks by default, at the cost of a stack trace each time.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    try {
      Node node;
      try {
        node = startNode();
        node.logSlowCommits(options.getSlowCommitThreshold());
        node.reserveCores(options.hasDedicatedCores());
        startedNode.set(node);
        node.waitForDecommission();
        isStopping = true;
        Thread.sleep(DECOMMISSION_EXIT_DELAY);
      } finally {
        // The hook would replace any other exit code with 0.
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      }
      try (var _ = new ShutdownDeadline(DECOMMISSIONED_EXIT_CODE)) {
        node.close();
      }
    } catch (DecommissionedException e) {
      // The stored map already says so.
    } catch (SupersededException e) {
      command.commandLine().getErr().println(e.getMessage());
      return SUPERSEDED_EXIT_CODE;
    } catch (Error e) {
      // Otherwise only the main thread ends, and the node's other threads keep the process alive.
      // mutation halt-startup-error: replace `haltProcess(e)` with `throw e`
      haltProcess(e);
    }
    command.commandLine().getErr().println(DecommissionedException.MESSAGE);
    return DECOMMISSIONED_EXIT_CODE;
  }

  NodeConfig loadConfig() throws IOException {
    if (configFile != null) {
      options.applyConfigFile(configFile, command);
    }
    return options.createConfig();
  }

  private Node startNode() throws IOException, InterruptedException {
    NodeConfig config = loadConfig();
    FullDiskRestart.waitForSpace(config.dataDirectory());
    try {
      return Node.start(config, options.getWarmUpDuration(), NodeStartCommand::haltProcess);
    } catch (IOException | RuntimeException e) {
      if (FullDiskRestart.hasRestarted() && !isStopping) {
        FullDiskRestart.restartIfDiskIsFull(e);
      }
      throw e;
    }
  }

  /** node is null during the start, which may end at any point, as it does in a crash. */
  private static void stopNode(@Nullable Node node) {
    isStopping = true;
    try (var _ = new ShutdownDeadline(0)) {
      if (node != null) {
        node.close();
      }
    } catch (IOException | RuntimeException e) {
      haltProcess(e);
    }
    // The JVM would report a stop by signal as a failure.
    // mutation halt-sigterm-exit-handlers: replace statement with `Runtime.getRuntime().halt(0);`
    ProcessExit.exitImmediately(0);
  }

  /** Skips the shutdown hook: a node in an undefined state must not send or write anything. */
  private static synchronized void haltProcess(Throwable error) {
    int exitCode = FATAL_EXIT_CODE;
    try {
      Logger logger = LoggerFactory.getLogger(NodeStartCommand.class);
      if (error.getCause() instanceof SupersededException superseded) {
        exitCode = SUPERSEDED_EXIT_CODE;
        logger.error("Halting the node. {}", superseded.getMessage());
      } else {
        // Logged first, since the native calls that follow can fail too.
        logger.error("Halting the node after a fatal error: {}", error.toString(), error);
        // mutation halt-full-disk-restart: replace condition with `false`
        if (!isStopping) {
          FullDiskRestart.restartIfDiskIsFull(error);
        }
      }
    } finally {
      ProcessExit.exitImmediately(exitCode);
    }
  }
}
