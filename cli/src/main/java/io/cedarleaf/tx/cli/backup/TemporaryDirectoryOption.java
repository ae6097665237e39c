package io.cedarleaf.tx.cli.backup;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The mixin for commands that sort the changes of a continuous backup. */
final class TemporaryDirectoryOption {
  @Option(
      names = "--temporary-directory",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:TMPDIR:-/tmp}",
      description = "Holds a copy of the changes since the full backup that is loaded.")
  Path directory;
}
