package io.cedarleaf.tx.harness;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.GivenClassesConjunction;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.RandomAccessFile;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.Timer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final String ROOT = "io.cedarleaf.tx.";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.cedarleaf.tx");

  /** A module may depend only on the modules after it. */
  private static final List<String> MODULES =
      List.of(
          "harness",
          "cli",
          "simulation",
          "workload",
          "server",
          "client",
          "transaction",
          "storage",
          "raft",
          "api");

  /** A package of the transaction module may depend only on the packages after it. */
  private static final List<String> TRANSACTION_LAYERS =
      List.of(
          "",
          ".gateway",
          ".coordinator",
          ".read",
          ".maintenance",
          ".participant",
          ".intent",
          ".state",
          ".timestamp",
          ".rpc",
          ".runtime");

  private static final Set<String> NONDETERMINISTIC_CALLS =
      Set.of(
          "java.lang.System.nanoTime()",
          "java.lang.System.currentTimeMillis()",
          "java.lang.System.identityHashCode(java.lang.Object)",
          "java.lang.Math.random()",
          "java.util.UUID.randomUUID()",
          "java.util.Random.<init>()",
          "java.util.SplittableRandom.<init>()",
          "java.util.Collections.shuffle(java.util.List)",
          "java.util.random.RandomGenerator.getDefault()",
          "java.util.random.RandomGenerator.of(java.lang.String)");

  @Test
  void dependenciesFollowModuleOrder() {
    for (int index = 1; index < MODULES.size(); index++) {
      checkDependencies(MODULES.get(index), MODULES.subList(index + 1, MODULES.size()));
    }
  }

  @Test
  void packagesHaveNoDependencyCycles() {
    slices().matching(ROOT + "(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlySimulationUsesStorageFakes() {
    noClasses()
        .that()
        .resideOutsideOfPackages(ROOT + "simulation..", ROOT + "storage.fake")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(ROOT + "storage.fake")
        .check(CLASSES);
  }

  @Test
  void transactionPackagesFollowLayerOrder() {
    List<String> packages =
        TRANSACTION_LAYERS.stream().map(layer -> ROOT + "transaction" + layer).toList();
    for (int index = 1; index < packages.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage(packages.get(index))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages.subList(0, index).toArray(String[]::new))
          .check(CLASSES);
    }
  }

  @Test
  void clientDependsOnApiAlone() {
    checkDependencies("client", List.of("api"));
  }

  @Test
  void operatorCommandsUseNoTestTooling() {
    checkDependencies("cli", MODULES.subList(MODULES.indexOf("server"), MODULES.size()));
  }

  @Test
  void workloadUsesOnlyThePublicClient() {
    checkDependencies("workload", List.of("client", "api"));
  }

  @Test
  void protocolCodeUsesNoThreadsFilesOrSockets() {
    selectProtocolClasses()
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.util.concurrent..",
                    "java.net..",
                    "java.nio.file..",
                    "java.nio.channels..",
                    "io.netty..",
                    "io.grpc..",
                    "org.rocksdb..")
                .or(
                    belongToAnyOf(
                        Thread.class,
                        Timer.class,
                        File.class,
                        FileInputStream.class,
                        FileOutputStream.class,
                        RandomAccessFile.class,
                        SecureRandom.class,
                        Clock.class,
                        InstantSource.class))
                .and(not(belongToAnyOf(TimeUnit.class, ByteBuf.class, ByteBufAllocator.class))))
        .check(CLASSES);
  }

  @Test
  void protocolCodeUsesNoSystemClockOrUnseededRandomness() {
    selectProtocolClasses()
        .should()
        .accessTargetWhere(describe("it is nondeterministic", ArchitectureTest::isNondeterministic))
        .check(CLASSES);
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    String target = access.getTarget().getFullName();
    return NONDETERMINISTIC_CALLS.contains(target)
        || target.matches("java\\.time\\..*\\.now\\(.*|java\\.util\\..*\\.parallel(Stream)?\\(\\)");
  }

  private static GivenClassesConjunction selectProtocolClasses() {
    return noClasses()
        .that()
        .resideInAnyPackage(
            ROOT + "raft..",
            ROOT + "transaction..",
            ROOT + "server.loop..",
            ROOT + "server.membership..");
  }

  private static void checkDependencies(String module, List<String> allowedModules) {
    String[] forbiddenPackages =
        MODULES.stream()
            .filter(other -> !other.equals(module) && !allowedModules.contains(other))
            .map(other -> ROOT + other + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(ROOT + module + "..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(forbiddenPackages)
        .check(CLASSES);
  }
}
