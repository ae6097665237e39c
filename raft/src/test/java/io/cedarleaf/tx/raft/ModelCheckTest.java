package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.cedarleaf.tx.raft.ModelWorld.Fault;
import io.cedarleaf.tx.raft.ModelWorld.Interruption;
import io.cedarleaf.tx.raft.ModelWorld.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tries every sequence of faults up to a length, breadth first, on the production replicas. A
 * replica cannot be copied, so each sequence is replayed from the start. See docs/replication.md.
 */
final class ModelCheckTest {
  /**
   * @param crashesLeaders adds a variant of each step for each membership entry that it causes
   * @param interruptions each adds a variant for each node and each message of a recovery
   */
  private record Scope(
      int nodeCount,
      int voterCount,
      Set<Fault> faults,
      boolean crashesLeaders,
      int maxStepCount,
      Set<Fault> interruptions) {
    Scope(
        int nodeCount,
        int voterCount,
        Set<Fault> faults,
        boolean crashesLeaders,
        int maxStepCount) {
      this(nodeCount, voterCount, faults, crashesLeaders, maxStepCount, Set.of());
    }
  }

  private record Result(
      List<Step> steps, String fingerprint, int entryCount, int recoveryMessageCount) {}

  private static final int EXTRA_STEP_COUNT = Integer.getInteger("raft.model.extraStepCount", 0);
  private static final String COPY_OF_ONE_OF_TWO_VOTERS = "STOP 2,WAIT_FOR_DEMOTION 0,COPY_DISK 1";

  /** The command is its coordinators, so it ends or pauses with their nodes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "STOP 0,RESTART 1",
        "STOP 2,WAIT_FOR_DEMOTION 0,SWITCH_SIDE 0,START 2",
        "STOP 2,SWITCH_SIDE 0,WIPE 1,START 2",
        "STOP 2,STOP 1,DAMAGE_VALUE 0,WIPE 1,START 2"
      })
  void losesNoUnreportedCommitThroughInterruptedRecoveries(String prefix) {
    var faults =
        EnumSet.of(
            Fault.START,
            Fault.SWITCH_SIDE,
            Fault.TRUST,
            Fault.ACCEPT_LOSS_OF_MISSING_NODES,
            Fault.REPEAT_RECOVERY_MESSAGES);
    var interruptions =
        EnumSet.of(Fault.STOP, Fault.START, Fault.RESTART, Fault.SWITCH_SIDE, Fault.WIPE);
    var scope = new Scope(3, 3, faults, false, 2 + EXTRA_STEP_COUNT, interruptions);
    assertThat(countStates(scope, parseSteps(prefix))).isGreaterThan(30);
  }

  @Test
  void losesOnlyTheCommitsOfListedNodesThroughAcceptedLosses() {
    var faults = EnumSet.range(Fault.DAMAGE_VALUE, Fault.ACCEPT_LOSS_ON_BOTH_SIDES);
    faults.addAll(EnumSet.range(Fault.STOP, Fault.WIPE));
    assertThat(countStates(new Scope(3, 3, faults, false, 5 + EXTRA_STEP_COUNT)))
        .isGreaterThan(1_000);
  }

  @Test
  void losesNoCommitThroughTrustDemotionAndEmptyDisks() {
    var faults =
        EnumSet.of(Fault.STOP, Fault.START, Fault.WIPE, Fault.TRUST, Fault.WAIT_FOR_DEMOTION);
    assertThat(countStates(new Scope(3, 3, faults, false, 9))).isGreaterThan(100);
  }

  @Test
  void losesNoCommitThroughASecondProcessBesideAnEmptyDisk() {
    List<Step> prefix =
        List.of(
            new Step(Fault.SWITCH_ADMISSION_LOSS, 2, 0),
            new Step(Fault.WIPE, 2, 0),
            new Step(Fault.CLONE_BESIDE_EMPTY_DISK, 1, 0));
    var faults = EnumSet.of(Fault.RESTART, Fault.SWITCH_SIDE, Fault.SWITCH_ADMISSION_LOSS);
    assertThat(countStates(new Scope(3, 3, faults, false, 5), prefix)).isGreaterThan(100);
  }

  @Test
  @DetectsMutation(
      name = "raft-lost-hard-state",
      rule = "The hard state records that a replica is lost.")
  void losesNoCommitThroughDeletedMarks() {
    var faults = EnumSet.of(Fault.STOP, Fault.START, Fault.WIPE, Fault.DELETE_MARK);
    assertThat(countStates(new Scope(3, 3, faults, false, 6))).isGreaterThan(30);
  }

  @Test
  void losesNoCommitThatARunningReplicaHolds() {
    List<Step> prefix =
        List.of(
            new Step(Fault.STOP, 2, 0),
            new Step(Fault.WAIT_FOR_DEMOTION, 0, 0),
            new Step(Fault.COPY_DISK, 1, 0));
    var faults =
        EnumSet.of(Fault.STOP, Fault.START, Fault.TRUST, Fault.ROLL_BACK_BESIDE_CURRENT_LOG);
    assertThat(countStates(new Scope(3, 3, faults, false, 7), prefix)).isGreaterThan(100);
  }

  /** L310: the other voter crashes before the copy has caught up, and is wiped or stays down. */
  @ParameterizedTest
  @ValueSource(strings = {"WIPE", "TRUST_ALL"})
  void losesNoCommitThroughARecognizedCopyThatHasNotCaughtUp(Fault lastFault) {
    var faults = EnumSet.of(Fault.START, Fault.ROLL_BACK_RECOGNIZED, lastFault);
    var scope = new Scope(3, 3, faults, true, 4 + EXTRA_STEP_COUNT);
    assertThat(countStates(scope, parseSteps(COPY_OF_ONE_OF_TWO_VOTERS))).isGreaterThan(10);
  }

  /** L310 and L105: a voter that has missed a recovery returns beside a copy of the other one. */
  @ParameterizedTest
  @ValueSource(strings = {"ROLL_BACK_RECOGNIZED", "ROLL_BACK_UNVERIFIED"})
  @DetectsMutation(
      name = "raft-unverified-copy",
      rule = "An unverified one of two voters counts only if every non-voter takes part.")
  void losesNoCommitThroughACopyAfterAnAutomaticTrust(Fault rollback) {
    var faults =
        EnumSet.of(Fault.STOP, Fault.START, Fault.SWITCH_SIDE, Fault.TRUST_AUTOMATICALLY, rollback);
    var scope = new Scope(3, 3, faults, false, 6 + EXTRA_STEP_COUNT);
    assertThat(countStates(scope, parseSteps(COPY_OF_ONE_OF_TWO_VOTERS))).isGreaterThan(100);
  }

  /** L858: a copy on a new machine starts beside an empty disk, or beside another moved one. */
  @ParameterizedTest
  @ValueSource(strings = {"COPY_DISK 1,STOP 2", COPY_OF_ONE_OF_TWO_VOTERS})
  @DetectsMutation(
      name = "raft-relocated-copy",
      rule = "A relocated voter counts as lost beside a member that has kept its machine.")
  void losesNoCommitThroughACopyOnANewMachine(String prefix) {
    var faults =
        EnumSet.of(
            Fault.STOP,
            Fault.START,
            Fault.WIPE,
            Fault.TRUST_AUTOMATICALLY,
            Fault.ROLL_BACK_RELOCATED,
            Fault.RELOCATE);
    var scope = new Scope(3, 3, faults, false, 4 + EXTRA_STEP_COUNT);
    assertThat(countStates(scope, parseSteps(prefix))).isGreaterThan(100);
  }

  /** The properties raft.model.* widen the scope. */
  @Test
  void losesNoCommitThroughAnyFaults() {
    String faultNames = System.getProperty("raft.model.faults");
    Set<Fault> faults =
        faultNames == null
            ? EnumSet.range(Fault.STOP, Fault.MOVE)
            : EnumSet.copyOf(Arrays.stream(faultNames.split(",")).map(Fault::valueOf).toList());
    var scope =
        new Scope(
            Integer.getInteger("raft.model.nodeCount", 3),
            Integer.getInteger("raft.model.voterCount", 3),
            faults,
            true,
            Integer.getInteger("raft.model.stepCount", 3));
    assertThat(countStates(scope)).isGreaterThan(100);
  }

  private static List<Step> parseSteps(String text) {
    return Arrays.stream(text.split(","))
        .map(step -> step.split(" "))
        .map(words -> new Step(Fault.valueOf(words[0]), Integer.parseInt(words[1]), 0))
        .toList();
  }

  private static int countStates(Scope scope) {
    return countStates(scope, List.of());
  }

  /** Throws with a shortest sequence after prefix that violates a property. */
  private static int countStates(Scope scope, List<Step> prefix) {
    Set<String> fingerprints = new HashSet<>();
    List<List<Step>> frontier = List.of(prefix);
    for (int stepCount = 1; stepCount <= scope.maxStepCount() && !frontier.isEmpty(); stepCount++) {
      List<Result> results =
          frontier.parallelStream()
              .flatMap(steps -> runSuccessors(scope, steps).stream())
              .filter(result -> !fingerprints.contains(result.fingerprint()))
              .toList();
      frontier = new ArrayList<>();
      for (Result result : results) {
        if (fingerprints.add(result.fingerprint())) {
          frontier.add(result.steps());
        }
      }
      System.out.printf("stepCount=%d stateCount=%d%n", stepCount, fingerprints.size());
    }
    return fingerprints.size();
  }

  private static List<Result> runSuccessors(Scope scope, List<Step> steps) {
    ModelWorld world = replaySteps(scope, steps);
    List<Result> results = new ArrayList<>();
    for (int index = 0; index < world.cluster.nodes.size(); index++) {
      for (Fault fault : scope.faults()) {
        if (world.isEnabled(fault, world.cluster.nodes.get(index))) {
          Result result = runSuccessor(scope, steps, new Step(fault, index, 0));
          results.add(result);
          for (int number = 1; scope.crashesLeaders() && number <= result.entryCount(); number++) {
            results.add(runSuccessor(scope, steps, new Step(fault, index, number)));
          }
          for (Interruption interruption : listInterruptions(scope, result)) {
            results.add(runSuccessor(scope, steps, new Step(fault, index, 0, interruption)));
          }
        }
      }
    }
    return results;
  }

  private static List<Interruption> listInterruptions(Scope scope, Result result) {
    List<Interruption> interruptions = new ArrayList<>();
    for (int number = 1; number <= result.recoveryMessageCount(); number++) {
      for (Fault fault : scope.interruptions()) {
        for (int index = 0; index < scope.nodeCount(); index++) {
          interruptions.add(new Interruption(number, fault, index));
        }
      }
    }
    return interruptions;
  }

  private static Result runSuccessor(Scope scope, List<Step> prefix, Step step) {
    List<Step> steps = ImmutableList.<Step>builder().addAll(prefix).add(step).build();
    ModelWorld world = replaySteps(scope, steps);
    return new Result(
        steps,
        ModelFingerprint.describeWorld(world, scope.nodeCount()),
        world.getEntryCount(),
        world.getRecoveryMessageCount());
  }

  private static ModelWorld replaySteps(Scope scope, List<Step> steps) {
    var world = new ModelWorld(scope.nodeCount(), scope.voterCount());
    try {
      steps.forEach(world::runStep);
    } catch (RuntimeException e) {
      throw new AssertionError("steps=%s: %s".formatted(steps, e.getMessage()), e);
    }
    return world;
  }
}
