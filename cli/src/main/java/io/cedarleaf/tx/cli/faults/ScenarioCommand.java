package io.cedarleaf.tx.cli.faults;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.OutputOptions;
import io.cedarleaf.tx.cli.operator.TemporaryCluster;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one scripted scenario on a temporary cluster of real processes. */
@Command(
    name = "scenario",
    description =
        "Run one scripted scenario on a temporary cluster, and print each figure with its limit."
            + " Exits with 1 if one is missed.")
final class ScenarioCommand implements Callable<Integer> {
  private enum Scenario {
    STRANDED_INTENTS,
    NO_MAJORITY,
    OLD_DISKS,
    WIPED_NODE,
    TRUSTED_DEMOTED_NODE,
    CUT_LINK,
    CONTENTION,
    OVERLOAD;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Parameters(paramLabel = "SCENARIO", description = "One of ${COMPLETION-CANDIDATES}.")
  private Scenario scenario;

  @Option(
      names = "--node-cpus",
      paramLabel = "LIST",
      showDefaultValue = NEVER,
      description = "For overload: pin the nodes to these CPUs with taskset, such as 0-5.")
  private Optional<String> nodeCpus;

  @Mixin private TemporaryClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, ExecutionException, InterruptedException {
    // With five nodes, some shards can lose their majority while others keep it.
    int nodeCount = scenario == Scenario.NO_MAJORITY ? 5 : 3;
    List<String> jvmOptions =
        scenario == Scenario.OVERLOAD ? LoadScenarios.OVERLOAD_JVM_OPTIONS : List.of();
    try (TemporaryCluster temporary =
            clusterOptions.createCluster(
                "scenario", nodeCount, ScenarioRun.SHARD_COUNT, jvmOptions, output);
        var run = new ScenarioRun(temporary, output)) {
      // A proxy would add to the latency and the CPU time that these two measure.
      run.startCluster(scenario != Scenario.CONTENTION && scenario != Scenario.OVERLOAD);
      switch (scenario) {
        case STRANDED_INTENTS -> new StrandedIntentsScenario(run).runScenario();
        case NO_MAJORITY -> new NoMajorityScenario(run).runScenario();
        case OLD_DISKS -> new DiskScenarios(run).runOldDisks();
        case WIPED_NODE -> new DiskScenarios(run).runWipedNode();
        case TRUSTED_DEMOTED_NODE -> new DemotionScenarios(run).runTrustedDemotedNode();
        case CUT_LINK -> new DemotionScenarios(run).runCutLink();
        case CONTENTION -> new LoadScenarios(run).runContention();
        case OVERLOAD -> new LoadScenarios(run).runOverload(nodeCpus);
      }
      run.checkHistories();
      List<ScenarioRun.Finding> findings = run.getFindings();
      boolean passed = findings.stream().allMatch(ScenarioRun.Finding::passed);
      output.printResult(findings, "Scenario " + scenario + (passed ? " passed" : " FAILED"));
      if (passed) {
        temporary.deleteDirectoryOnClose();
      }
      return passed ? 0 : 1;
    }
  }
}
