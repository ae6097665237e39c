package io.cedarleaf.tx.cli.operator;

import static picocli.CommandLine.Help.Visibility.NEVER;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The mixin for commands that can discard commits. */
final class DataLossOptions {
  @Option(
      names = "--accept-data-loss",
      description =
          "Also recover groups whose remaining replicas may lack commits, or are damaged.")
  private boolean accepted;

  @Option(
      names = "--lost-nodes",
      paramLabel = "ID",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      arity = "1..*",
      showDefaultValue = NEVER,
      description =
          "The nodes whose data is gone for good. A group waits for any other node that does not answer.")
  private List<Integer> lostNodeIds = new ArrayList<>();

  boolean isAccepted() {
    return accepted;
  }

  List<Integer> getLostNodeIds() {
    return lostNodeIds.stream().distinct().sorted().toList();
  }
}
