package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "configure",
    sortOptions = false,
    description = "Show or change how a running cluster moves replicas.")
final class ConfigureCommand implements Callable<Integer> {
  private record Result(long rebuildDelayMs, int maxMoves, long moveRateMib) {}

  @Option(
      names = "--rebuild-delay",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long a node must be silent before its replicas are rebuilt elsewhere.")
  private @Nullable Duration rebuildDelay;

  @Option(
      names = "--max-moves",
      paramLabel = "COUNT",
      description = "Moves that run at once in the cluster. 0 starts none, not even rebuilds.")
  private @Nullable Integer maxMoveCount;

  @Option(
      names = "--move-rate-mib",
      paramLabel = "MIB",
      description = "Snapshot data per second that one node sends to new replicas.")
  private @Nullable Integer moveRateMib;

  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() {
    var changes = MoveSettings.newBuilder();
    Optional.ofNullable(rebuildDelay)
        .map(Duration::toMillis)
        .ifPresent(changes::setRebuildDelayMillis);
    Optional.ofNullable(maxMoveCount).ifPresent(changes::setMaxMoveCount);
    Optional.ofNullable(moveRateMib).ifPresent(mib -> changes.setBytesPerSecond((long) mib << 20));
    MoveSettings settings =
        new AdminClient(endpoints)
            .changeMembership(
                endpoints.getEndpoints(), MembershipCommand.newBuilder().setMoveSettings(changes))
            .getMoveSettings();
    var result =
        new Result(
            settings.getRebuildDelayMillis(),
            settings.getMaxMoveCount(),
            settings.getBytesPerSecond() >> 20);
    output.printResult(
        result,
        "Rebuild delay %d ms, at most %d moves, %d MiB/s per node"
            .formatted(result.rebuildDelayMs(), result.maxMoves(), result.moveRateMib()));
    return 0;
  }
}
