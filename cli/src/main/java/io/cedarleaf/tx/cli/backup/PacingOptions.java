package io.cedarleaf.tx.cli.backup;

import com.google.common.util.concurrent.RateLimiter;
import io.cedarleaf.tx.cli.common.CommandException;
import picocli.CommandLine.Option;

/** The mixin for commands that read a whole cluster. */
final class PacingOptions {
  @Option(
      names = "--max-mib-per-second",
      paramLabel = "RATE",
      defaultValue = "64",
      description = "Limit on reads from the whole cluster, which keeps saves fast.")
  private double mibPerSecond;

  /** Returns a limiter whose permits are bytes. */
  RateLimiter createLimiter() {
    if (!(mibPerSecond > 0)) {
      throw new CommandException(
          "--max-mib-per-second is %s; expected a positive number".formatted(mibPerSecond));
    }
    return RateLimiter.create(mibPerSecond * (1 << 20));
  }
}
