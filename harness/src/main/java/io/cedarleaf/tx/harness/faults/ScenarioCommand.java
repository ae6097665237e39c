package io.cedarleaf.tx.harness.faults;

import static picocli.CommandLine.Help.Visibility.NEVER;

import com.google.common.base.Joiner;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs scripted scenarios, each on a temporary cluster of real processes. */
@Command(
    name = "scenario",
    description =
        "Run scripted scenarios on temporary clusters, and print each figure with its limit."
            + " Exits with 1 if one is missed.")
final class ScenarioCommand implements Callable<Integer> {
  private enum Scenario {
    STRANDED_INTENTS,
    NO_MAJORITY,
    OLD_DISKS,
    WIPED_NODE,
    TRUSTED_DEMOTED_NODE,
    MISSING_MACHINE,
    MISSING_ZONE,
    CUT_LINK,
    CONTENTION,
    OVERLOAD,
    RESOURCE_LIMITS,
    FULL_DISK;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Parameters(
      paramLabel = "SCENARIO",
      arity = "1..*",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Scenario> scenarios;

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
    List<ScenarioRun.Finding> findings = new ArrayList<>();
    for (Scenario scenario : scenarios) {
      findings.addAll(runScenario(scenario));
    }
    boolean passed = findings.stream().allMatch(ScenarioRun.Finding::passed);
    String names = Joiner.on(", ").join(scenarios);
    output.printResult(findings, "Scenario " + names + (passed ? " passed" : " FAILED"));
    return passed ? 0 : 1;
  }

  private List<ScenarioRun.Finding> runScenario(Scenario scenario)
      throws IOException, ExecutionException, InterruptedException {
    int nodeCount =
        switch (scenario) {
          // With five nodes, some shards can lose their majority while others keep it.
          case NO_MAJORITY -> 5;
          case MISSING_ZONE -> 2 * PowerCutScenario.ZONE_COUNT;
          default -> 3;
        };
    List<String> nodeOptions =
        switch (scenario) {
          case MISSING_MACHINE, MISSING_ZONE -> PowerCutScenario.NODE_OPTIONS;
          default -> List.of();
        };
    List<String> jvmOptions =
        switch (scenario) {
          case OVERLOAD -> LoadScenarios.OVERLOAD_JVM_OPTIONS;
          case RESOURCE_LIMITS, FULL_DISK -> ResourceScenario.JVM_OPTIONS;
          default -> List.of();
        };
    try (TemporaryCluster temporary =
            clusterOptions.createCluster(
                "scenario", nodeCount, ScenarioRun.SHARD_COUNT, jvmOptions, nodeOptions, output);
        var run = new ScenarioRun(temporary, output);
        var fullDisk = new FullDiskScenario(run)) {
      switch (scenario) {
        case FULL_DISK -> fullDisk.startOnSmallDisks();
        case MISSING_MACHINE, MISSING_ZONE -> {
          run.cluster.setZoneCount(PowerCutScenario.ZONE_COUNT);
          run.startCluster(/* useProxies= */ false);
        }
        // A proxy would add to the latency and the CPU time that these measure.
        case CONTENTION, OVERLOAD, RESOURCE_LIMITS -> run.startCluster(/* useProxies= */ false);
        default -> run.startCluster(/* useProxies= */ true);
      }
      switch (scenario) {
        case STRANDED_INTENTS -> new StrandedIntentsScenario(run).runScenario();
        case NO_MAJORITY -> new NoMajorityScenario(run).runScenario();
        case OLD_DISKS -> new DiskScenarios(run).runOldDisks();
        case WIPED_NODE -> new DiskScenarios(run).runWipedNode();
        case TRUSTED_DEMOTED_NODE -> new DemotionScenarios(run).runTrustedDemotedNode();
        case MISSING_MACHINE, MISSING_ZONE -> new PowerCutScenario(run).runScenario();
        case CUT_LINK -> new DemotionScenarios(run).runCutLink();
        case CONTENTION -> new LoadScenarios(run).runContention();
        case OVERLOAD -> new LoadScenarios(run).runOverload(nodeCpus);
        case RESOURCE_LIMITS -> {
          try (var clients = new CompetingClients(run)) {
            new ResourceScenario(run, clients).runScenario();
          }
        }
        case FULL_DISK -> fullDisk.runScenario();
      }
      run.checkHistories();
      List<ScenarioRun.Finding> findings = run.getFindings();
      if (findings.stream().allMatch(ScenarioRun.Finding::passed)) {
        temporary.deleteDirectoryOnClose();
      }
      return findings;
    }
  }
}
