package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin for commands that work through all shards and outlast leader changes. */
final class ConnectionOptions {
  @Mixin private EndpointOptions endpoints;

  @Option(
      names = "--retry-timeout",
      paramLabel = "DURATION",
      defaultValue = "60s",
      converter = DurationConverter.class,
      description = "How long to resend one request before the command fails.")
  private Duration retryTimeout;

  @Option(
      names = "--parallelism",
      paramLabel = "COUNT",
      defaultValue = "8",
      description = "Shards to read or write at once.")
  private int parallelism;

  ClusterConnection connect() throws InterruptedException {
    if (parallelism < 1 || parallelism > 256) {
      throw new CommandException("--parallelism is %d; expected 1 to 256".formatted(parallelism));
    }
    return new ClusterConnection(endpoints.createClientOptions(), retryTimeout, parallelism);
  }
}
