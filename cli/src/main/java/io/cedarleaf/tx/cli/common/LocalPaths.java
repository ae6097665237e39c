package io.cedarleaf.tx.cli.common;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Converts the arguments that name a file or a directory. */
public final class LocalPaths {
  /** Matches SCHEME://... and HOST:/..., which Path.of would take for relative paths. */
  private static final Pattern REMOTE_PREFIX = Pattern.compile("[^/]+:/");

  private LocalPaths() {}

  public static Path parsePath(String argument) {
    if (REMOTE_PREFIX.matcher(argument).lookingAt()) {
      throw new TypeConversionException(
          "\"%s\" is a URL or a remote path; expected a path on this machine".formatted(argument));
    }
    return Path.of(argument);
  }
}
