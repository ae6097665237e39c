package io.cedarleaf.tx.cli.data;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Converts a timestamp to a date, without a cluster. */
@Command(name = "date", description = "Print the time of a commit timestamp, version or snapshot.")
public final class DateCommand implements Callable<Integer> {
  @Mixin private OutputOptions output;

  @Parameters(paramLabel = "TIMESTAMP", description = "As another command printed it.")
  private long timestamp;

  @Override
  public Integer call() {
    if (timestamp <= 0) {
      throw InvalidRequestException.createInvalid(
          "TIMESTAMP is %d; expected a positive number".formatted(timestamp));
    }
    String time = CommitTimes.toInstant(timestamp).toString();
    output.printResult(Map.of("time", time), time);
    return 0;
  }
}
