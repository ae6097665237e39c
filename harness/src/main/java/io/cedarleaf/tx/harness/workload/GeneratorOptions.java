package io.cedarleaf.tx.harness.workload;

import picocli.CommandLine.Option;

/** The mixin for commands whose work several machines share. */
final class GeneratorOptions {
  @Option(
      names = "--generator-count",
      paramLabel = "N",
      defaultValue = "1",
      description = "Generators that share the work. Rates and concurrency are per generator.")
  int count;

  @Option(
      names = "--generator-index",
      paramLabel = "I",
      defaultValue = "0",
      description = "Selects this generator's users.")
  int index;
}
