package io.cedarleaf.tx.cli.common;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Converts the arguments that name a file or a directory. */
public final class LocalPaths {
  /**
   * Matches SCHEME://... and HOST:PATH, which Path.of would take for relative paths: a colon before
   * the first slash, unless it separates the hours and minutes of a time.
   */
  private static final Pattern REMOTE_PREFIX =
      Pattern.compile("[^/:]+:(?!(?<=\\d\\d:)\\d\\d(?!\\d))");

  private LocalPaths() {}

  public static Path parsePath(String argument) {
    // mutation command-remote-path: replace condition with `false`
    if (REMOTE_PREFIX.matcher(argument).lookingAt()) {
      throw new TypeConversionException(
          "\"%s\" is a URL or a remote path; expected a path on this machine, which can start with ./"
              .formatted(argument));
    }
    return Path.of(argument);
  }
}
