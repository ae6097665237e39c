package io.cedarleaf.tx.harness;

import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.simulation.ScaleOptions;
import io.cedarleaf.tx.simulation.ScaleReport;
import io.cedarleaf.tx.simulation.ScaleSimulation;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one {@link ScaleSimulation}. */
@Command(
    name = "scale",
    description = "Simulate one large cluster under verified saves, and count its frames by type.")
final class SimulateScaleCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private OutputOptions output;

  @Option(names = "--nodes", paramLabel = "COUNT", description = "Nodes, in three zones.")
  private int nodeCount = 60;

  @Option(names = "--shards", paramLabel = "COUNT", description = "By default, one per node.")
  private @Nullable Integer shardCount;

  @Option(names = "--loops", paramLabel = "COUNT", description = "Event loops per node.")
  private int loopCount = 1;

  @Option(
      names = "--nodes-per-machine",
      paramLabel = "COUNT",
      description = "Nodes that share a machine.")
  private int nodesPerMachine = 1;

  @Option(names = "--clients", paramLabel = "COUNT", description = "Clients that share the load.")
  private int clientCount = 4;

  @Option(names = "--rate", paramLabel = "COUNT", description = "Saves per simulated second.")
  private int saveRate = 40_000;

  @Option(names = "--reads-per-save", paramLabel = "COUNT", description = "Reads for each save.")
  private int readsPerSave = 2;

  @Option(
      names = "--phase-millis",
      paramLabel = "MILLIS",
      description = "The simulated duration of each phase with load.")
  private int phaseMillis = 500;

  @Option(
      names = "--round-trip-micros",
      paramLabel = "MICROS",
      description = "The round trip time between any two hosts.")
  private int roundTripMicros = 2_000;

  @Option(
      names = "--packet-micros",
      paramLabel = "MICROS",
      description = "The CPU time to send or receive a packet. With 0, nothing takes CPU time.")
  private int packetMicros;

  @Option(
      names = "--faults",
      description = "Also restart the oracle's machine, then destroy 5%% of the nodes and rebuild.")
  private boolean withFaults;

  @Option(names = "--seed", paramLabel = "SEED", description = "Determines the whole run.")
  private long seed = 1;

  @Override
  public Integer call() throws Exception {
    ScaleOptions options = createOptions();
    ScaleReport report =
        SimulateCommand.callWithoutNodeLogs(
            () -> ScaleSimulation.runSimulation(options, this::printPhase));
    output.printResult(report, report.formatReport());
    return 0;
  }

  private ScaleOptions createOptions() {
    try {
      return new ScaleOptions(
          nodeCount,
          Objects.requireNonNullElse(shardCount, nodeCount),
          loopCount,
          nodesPerMachine,
          clientCount,
          saveRate,
          readsPerSave,
          Duration.ofMillis(phaseMillis),
          Duration.ofNanos(roundTripMicros * 1_000L),
          withFaults,
          seed,
          Duration.ofNanos(packetMicros * 1_000L));
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(command.commandLine(), exception.getMessage(), exception);
    }
  }

  private void printPhase(String name) {
    output.getErr().println("Simulating: " + name);
    output.getErr().flush();
  }
}
