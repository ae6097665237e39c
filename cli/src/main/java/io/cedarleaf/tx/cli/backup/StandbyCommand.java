package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.Credentials;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for a standby cluster and a switchover. */
@Command(
    name = "standby",
    description = "Keep a second cluster in step with a continuous backup, and switch to it.",
    subcommands = {
      StandbyCommand.Follow.class,
      StandbyCommand.Promote.class,
      StandbyCommand.Fence.class,
      StandbyCommand.Unfence.class
    })
public final class StandbyCommand {
  private record Report(String clusterId, String timestamp, String time) {}

  private StandbyCommand() {}

  abstract static class ArchiveSubcommand implements Callable<Integer> {
    @Mixin OutputOptions output;
    @Mixin private ConnectionOptions connectionOptions;
    @Mixin private TargetOptions targetOptions;

    @Parameters(
        paramLabel = "TARGET",
        description = "The directory or s3://BUCKET/PREFIX of the primary's continuous backup.")
    private String location;

    abstract void runCommand(ClusterConnection connection, Archive archive)
        throws IOException, InterruptedException;

    /** Opens the archive or the connection. */
    <T> T openResource(OutageRetry.Attempt<T> attempt) throws IOException, InterruptedException {
      return attempt.runAttempt();
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
      Target target = targetOptions.openTarget(location);
      Archive archive = openResource(() -> Archive.openArchive(target));
      try (ClusterConnection connection = openResource(connectionOptions::connect)) {
        runCommand(connection, archive);
      }
      return 0;
    }

    /** format has placeholders for the cluster ID and the time. */
    void printReport(ClusterConnection connection, long timestamp, String format) {
      var report =
          new Report(
              connection.map.getClusterId(),
              Long.toString(timestamp),
              ArchiveContent.formatTime(timestamp));
      output.printResult(report, format.formatted(report.clusterId, report.time));
    }
  }

  @Command(
      name = "follow",
      description =
          "On a new cluster: load TARGET, and keep applying it until a promotion. Run it again to resume.")
  static final class Follow extends ArchiveSubcommand {
    @Mixin private TemporaryDirectoryOption temporary;

    @Override
    <T> T openResource(OutageRetry.Attempt<T> attempt) throws IOException, InterruptedException {
      return OutageRetry.runThroughOutages(output.getErr(), attempt);
    }

    @Override
    void runCommand(ClusterConnection connection, Archive archive) throws InterruptedException {
      var standby = new Standby(connection, archive, output.getErr());
      Runtime.getRuntime().addShutdownHook(new Thread(standby::stopAfterWindow));
      standby.followArchive(temporary.directory);
      output.printResult(
          Map.of("promoted", standby.isPromoted()),
          standby.isPromoted()
              ? "The standby has been promoted."
              : "A promotion has begun. If it was interrupted, run 'cedartx standby promote' again, with the same options.");
    }
  }

  @Command(
      name = "promote",
      description =
          "On the standby: apply the rest of TARGET, and start serving. If interrupted, run it again.")
  static final class Promote extends ArchiveSubcommand {
    @Option(
        names = "--at",
        paramLabel = "TIME",
        converter = TimeConverter.class,
        description =
            "The last time to include, which the standby must not have passed. Default: the newest.")
    private @Nullable RequestedTime time;

    @Option(
        names = "--rehearsal",
        description = "Let the primary keep serving. By default, its continuous backup fences it.")
    private boolean isRehearsal;

    @Override
    void runCommand(ClusterConnection connection, Archive archive)
        throws IOException, InterruptedException {
      printReport(
          connection,
          new Standby(connection, archive, output.getErr())
              .promoteCluster(RequestedTime.findTimestamp(time, archive.target()), isRehearsal),
          "Cluster %s serves, and has every commit of the old primary up to %s.");
    }
  }

  @Command(
      name = "fence",
      description =
          "On the primary, for a planned switchover: stop serving, and wait until TARGET has every commit.")
  static final class Fence extends ArchiveSubcommand {
    /** The archive of an idle cluster trails it by up to 12 s. */
    private static final Duration MAX_ARCHIVE_LAG = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    @Option(
        names = "--standby-endpoints",
        paramLabel = "HOST:PORT",
        split = ",",
        description =
            "Check that this standby can apply the rest of TARGET. Required if TARGET has a gap.")
    private List<String> standbyEndpoints = List.of();

    @Option(
        names = "--standby-credentials",
        paramLabel = "DIRECTORY",
        description = "Like --credentials, for --standby-endpoints.")
    private @Nullable Path standbyCredentialsDirectory;

    @Override
    void runCommand(ClusterConnection connection, Archive archive)
        throws IOException, InterruptedException {
      checkPrimary(connection, archive);
      if (connection.map.getSplit().getSerializedSize() > 0) {
        throw new CommandException(
            "the cluster's shards are being split, so nothing was changed; wait until that has ended");
      }
      // A new archive, and one after a gap, has a full backup before its next change file.
      long end = archive.listContentFrom(archive.readNewestFile().end()).getEnd();
      boolean mayRefuse =
          findHighestEpoch(connection.describeShards()) % 2 == 0
              && new PromotionMarks(archive).listTakeovers().isEmpty();
      if (mayRefuse && connection.fetchTimestamp() - end > Timestamps.toInterval(MAX_ARCHIVE_LAG)) {
        throw new CommandException(
            "%s is more than %d s behind, so nothing was changed; start 'cedartx backup --continuous', and let it catch up"
                .formatted(archive.target(), MAX_ARCHIVE_LAG.toSeconds()));
      }
      if (mayRefuse) {
        findGaplessStart(connection, archive, "nothing was changed");
      }
      setFence(connection, archive);
      long timestamp = connection.fetchTimestamp();
      long startNanos = System.nanoTime();
      while (archive.readNewestFile().end() < timestamp) {
        if (connection.hasTimedOut(startNanos)) {
          throw new CommandException(
              "the cluster is fenced, but %s still lacks its last commits; check 'cedartx backup --continuous' and run this again, or run 'cedartx standby unfence'"
                  .formatted(archive.target()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
      if (checkTakeovers(connection, archive, timestamp)) {
        printReport(
            connection,
            timestamp,
            "Cluster %s is fenced since %s, and the promotion that has begun has all of its commits.");
        return;
      }
      long start =
          findGaplessStart(
              connection,
              archive,
              "the standby may not get the last commits; the cluster is fenced until 'cedartx standby unfence'");
      printReport(
          connection,
          timestamp,
          "Cluster %s is fenced since %s, and the archive has all of its commits after "
              + ArchiveContent.formatTime(start)
              + ". Now promote a standby that has reached that time.");
    }

    /** Returns whether a promotion has begun. Throws if that lacks a commit up to timestamp. */
    private boolean checkTakeovers(ClusterConnection primary, Archive archive, long timestamp)
        throws IOException, InterruptedException {
      var marks = new PromotionMarks(archive);
      List<String> standbyIds = marks.listTakeovers();
      for (String standbyId : standbyIds) {
        if (!marks.hasAllCommits(
            standbyId, timestamp, readPromotionTimestamp(primary, standbyId))) {
          throw new CommandException(
              "the cluster is fenced, but the promotion of the standby %s began earlier, so that has only the commits up to the time that 'cedartx standby promote' prints"
                  .formatted(standbyId));
        }
      }
      return !standbyIds.isEmpty();
    }

    /**
     * Returns the end of the newest gap. Throws unless the standby has passed that. One that the
     * options do not name may be at any time since the oldest full backup.
     */
    private long findGaplessStart(ClusterConnection connection, Archive archive, String consequence)
        throws IOException, InterruptedException {
      Long standbyTimestamp = readStandbyTimestamp(connection, archive);
      List<String> rehearsalIds = new PromotionMarks(archive).listRehearsals();
      // mutation standby-fence-rehearsal: replace condition with `false`
      if (standbyTimestamp == null && !rehearsalIds.isEmpty()) {
        throw new CommandException(
            "the standby %s has been promoted, and gets no later commits. No --standby-endpoints shows that another one follows, so %s"
                .formatted(String.join(", ", rehearsalIds), consequence));
      }
      ArchiveContent content = archive.listContent();
      if (content.getSnapshots().isEmpty()) {
        throw new CommandException(
            "%s has no complete full backup yet, so %s".formatted(archive.target(), consequence));
      }
      // mutation standby-fence-gap: replace `first` with `last`
      long start = requireNonNullElse(standbyTimestamp, content.getSnapshots().first());
      long end = content.findCoverageEnd(start);
      if (end >= content.getExpectedChangeEnd() && !content.isGapFinal(end)) {
        return content.findCoverageStart(start);
      }
      throw new CommandException(
          "the archive has a gap, because %s. %s, so %s"
              .formatted(
                  content.describeGap(end),
                  standbyTimestamp == null
                      ? "No --standby-endpoints shows that the standby has passed it"
                      : "The standby has not passed it",
                  consequence));
    }

    private @Nullable Long readStandbyTimestamp(ClusterConnection primary, Archive archive)
        throws IOException, InterruptedException {
      if (standbyEndpoints.isEmpty()) {
        return null;
      }
      try (ClusterConnection connection = connectToStandby(primary)) {
        return new Standby(connection, archive, output.getErr()).readTimestamp();
      }
    }

    /** Returns Long.MAX_VALUE unless the options name that standby, and it has chosen its time. */
    private long readPromotionTimestamp(ClusterConnection primary, String standbyId)
        throws IOException, InterruptedException {
      if (standbyEndpoints.isEmpty()) {
        return Long.MAX_VALUE;
      }
      try (ClusterConnection connection = connectToStandby(primary)) {
        if (!connection.map.getClusterId().equals(standbyId)) {
          return Long.MAX_VALUE;
        }
        return connection.describeShards().stream()
            .mapToLong(MaintenanceState::getPromotionTimestamp)
            .filter(timestamp -> timestamp != 0)
            .min()
            .orElse(Long.MAX_VALUE);
      }
    }

    private ClusterConnection connectToStandby(ClusterConnection primary)
        throws IOException, InterruptedException {
      ClientOptions options =
          ClientOptions.create(standbyEndpoints)
              .withCredentials(
                  standbyCredentialsDirectory == null
                      ? Credentials.NONE
                      : Credentials.load(standbyCredentialsDirectory));
      return new ClusterConnection(options, primary.retryTimeout, primary.parallelism);
    }
  }

  @Command(
      name = "unfence",
      description = "On a fenced primary: serve again, unless a standby has been promoted.")
  static final class Unfence implements Callable<Integer> {
    @Mixin private ConnectionOptions connectionOptions;
    @Mixin private OutputOptions output;
    @Mixin private TargetOptions targetOptions;

    @Parameters(
        paramLabel = "TARGET",
        arity = "0..1",
        description = "The archive that a promotion marks. Default: that of the fence.")
    private @Nullable String location;

    @Option(
        names = "--force",
        description =
            "Serve although TARGET shows a promotion, or cannot be read. Only if no promoted standby has clients.")
    private boolean isForced;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (ClusterConnection connection = connectionOptions.connect()) {
        List<MaintenanceState> states = connection.describeShards();
        // Neither cluster version 1 nor a fence of release 0.8.0 stores the archive's location.
        boolean isUnchecked = location == null && findFenceArchive(states).isEmpty();
        boolean isFenced = states.stream().anyMatch(state -> state.getFenceEpoch() % 2 == 1);
        if (isForced || (isFenced && isUnchecked)) {
          dismissTakeovers(connection, states);
        } else if (isFenced) {
          // mutation standby-unfence-mark: delete statement
          checkNoTakeover(connection, states);
        }
        raiseEpoch(connection, findHighestEpoch(states), null);
      }
      output.printResult(Map.of("fenced", false), "The cluster is not fenced.");
      return 0;
    }

    private void checkNoTakeover(ClusterConnection connection, List<MaintenanceState> states) {
      List<String> standbyIds;
      try {
        standbyIds = openMarks(connection, states).listTakeovers();
      } catch (IOException | CommandException exception) {
        throw new CommandException(
            "cannot check that no standby was promoted, so nothing was changed: %s. Pass the archive as TARGET, or --force if you know that none was"
                .formatted(exception.getMessage()),
            exception);
      }
      if (!standbyIds.isEmpty()) {
        throw new CommandException(
            "the standby %s has been promoted, and two serving clusters would diverge, so nothing was changed. To give up that standby and its commits, stop it, and pass --force"
                .formatted(String.join(", ", standbyIds)));
      }
    }

    private void dismissTakeovers(ClusterConnection connection, List<MaintenanceState> states) {
      try {
        openMarks(connection, states).dismissTakeovers();
      } catch (IOException | CommandException exception) {
        output
            .getErr()
            .println(
                "If the archive shows a promotion, its continuous backup will fence the cluster again: "
                    + exception.getMessage());
      }
    }

    private static Optional<String> findFenceArchive(List<MaintenanceState> states) {
      return states.stream()
          .map(MaintenanceState::getFenceArchive)
          .filter(name -> !name.isEmpty())
          .findFirst();
    }

    private PromotionMarks openMarks(ClusterConnection connection, List<MaintenanceState> states)
        throws IOException {
      Target target =
          location != null
              ? targetOptions.openTarget(location)
              : targetOptions.openLocation(
                  findFenceArchive(states)
                      .orElseThrow(() -> new CommandException("the fence names no archive")));
      Archive archive = Archive.openArchive(target);
      checkPrimary(connection, archive);
      return new PromotionMarks(archive);
    }
  }

  private static void checkPrimary(ClusterConnection connection, Archive archive) {
    if (!archive.clusterId().equals(connection.map.getClusterId())) {
      throw new CommandException(
          "%s is the backup of cluster %s, but this is cluster %s; pass the --endpoints of the primary"
              .formatted(archive.target(), archive.clusterId(), connection.map.getClusterId()));
    }
  }

  /** archive is null for an even epoch. */
  static MaintenanceRequest.Builder createFenceRequest(
      ClusterConnection connection, long epoch, @Nullable Archive archive) {
    var request = MaintenanceRequest.newBuilder().setRaiseFenceEpoch(epoch);
    return archive != null && connection.hasVersion2()
        ? request.setFenceArchive(archive.target().formatLocation())
        : request;
  }

  private static void setFence(ClusterConnection connection, Archive archive)
      throws IOException, InterruptedException {
    raiseEpoch(connection, findHighestEpoch(connection.describeShards()), archive);
  }

  private static long findHighestEpoch(List<MaintenanceState> states) {
    return states.stream().mapToLong(MaintenanceState::getFenceEpoch).max().orElseThrow();
  }

  /**
   * No request is more than 2 above an epoch that a shard had when it was sent. So after two steps,
   * which add at least 3, no delayed request of an earlier command has an effect. That holds also
   * if that command has reached no shard, and if this one finds nothing to change.
   *
   * @param archive null removes the fence
   */
  private static void raiseEpoch(
      ClusterConnection connection, long highestEpoch, @Nullable Archive archive)
      throws IOException, InterruptedException {
    boolean isFenced = archive != null;
    long epoch = highestEpoch + ((highestEpoch % 2 == 1) == isFenced ? 2 : 1);
    connection.broadcast(createFenceRequest(connection, epoch, archive));
    long finalEpoch = epoch + 2;
    if (connection.broadcast(createFenceRequest(connection, finalEpoch, archive)).stream()
        .anyMatch(state -> state.getFenceEpoch() != finalEpoch)) {
      throw new CommandException("another command has changed the fence meanwhile; run this again");
    }
  }
}
