package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.LocalPaths;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The mixin for commands that read or write a backup. */
final class TargetOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description =
          "The object store of a target s3://BUCKET/PREFIX. The credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from an AWS profile.")
  private @Nullable URI s3Endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      defaultValue = "${env:AWS_REGION:-us-east-1}",
      description = "The region of the bucket.")
  private String s3Region;

  private static boolean isS3(String location) {
    return location.regionMatches(
        /* ignoreCase= */ true, 0, S3Target.SCHEME, 0, S3Target.SCHEME.length());
  }

  /** Opens a result of {@link Target#formatLocation}. --s3-endpoint takes precedence. */
  Target openLocation(String location) {
    List<String> lines = location.lines().toList();
    if (!isS3(location) || lines.size() != 3) {
      return openTarget(location);
    }
    return s3Endpoint == null
        ? S3Target.openTarget(lines.get(0), URI.create(lines.get(1)), lines.get(2))
        : openTarget(lines.get(0));
  }

  Target openTarget(String location) {
    if (isS3(location) && s3Endpoint != null) {
      if (s3Endpoint.getHost() == null
          || !List.of("http", "https").contains(String.valueOf(s3Endpoint.getScheme()))) {
        throw createUsageError(
            "--s3-endpoint is \"%s\"; expected https://HOST or http://HOST:PORT"
                .formatted(s3Endpoint));
      }
      return S3Target.openTarget(location, s3Endpoint, s3Region);
    }
    if (s3Endpoint != null) {
      throw createUsageError(
          "--s3-endpoint needs a target s3://BUCKET/PREFIX, but that is \"%s\""
              .formatted(location));
    }
    Path directory;
    try {
      directory = LocalPaths.parsePath(location);
    } catch (TypeConversionException exception) {
      throw createUsageError(exception.getMessage() + ", or s3://BUCKET/PREFIX with --s3-endpoint");
    }
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new CommandException(directory + " is not a directory");
    }
    return new DirectoryTarget(directory);
  }

  ParameterException createUsageError(String message) {
    return new ParameterException(command.commandLine(), message);
  }
}
