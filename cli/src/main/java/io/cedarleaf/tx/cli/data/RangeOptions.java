package io.cedarleaf.tx.cli.data;

import io.cedarleaf.tx.api.ItemRange;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The mixin for commands that select a range of a partition's items. */
final class RangeOptions {
  @Option(
      names = "--prefix",
      preprocessor = AttachedText.class,
      converter = AttachedText.class,
      paramLabel = "TEXT",
      showDefaultValue = Visibility.NEVER,
      description = "Select only items that start with this text.")
  private String prefix = "";

  @Option(
      names = "--start",
      preprocessor = AttachedText.class,
      converter = AttachedText.class,
      paramLabel = "ITEM",
      showDefaultValue = Visibility.NEVER,
      description = "The lowest item to include.")
  private String start = "";

  @Option(
      names = "--end",
      preprocessor = AttachedText.class,
      converter = AttachedText.class,
      paramLabel = "ITEM",
      showDefaultValue = Visibility.NEVER,
      description = "The lowest item to exclude.")
  private String end = "";

  ItemRange createRange(String partition) {
    return new ItemRange(partition, prefix, start, end);
  }
}
