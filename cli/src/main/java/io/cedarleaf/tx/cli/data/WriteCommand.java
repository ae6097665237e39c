package io.cedarleaf.tx.cli.data;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.api.wire.SnapshotGuard;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.client.CedartxClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that commit a transaction of one step. */
public abstract class WriteCommand extends DataCommand {
  @Parameters(index = "0", paramLabel = "PARTITION", description = "The key's partition.")
  private String partition;

  @Option(
      names = "--id",
      preprocessor = AttachedText.class,
      converter = AttachedText.class,
      paramLabel = "ID",
      description = "The transaction ID, generated if omitted. One ID applies at most once.")
  private @Nullable String id;

  abstract Step buildPartitionStep(String partitionName, SnapshotGuard guard) throws IOException;

  @Override
  final Request.Builder buildRequest(CedartxClient client, SnapshotGuard guard) throws IOException {
    return Request.newBuilder()
        .setCommit(
            CommitRequest.newBuilder()
                .addSteps(buildPartitionStep(partition, guard))
                .setId(id == null ? client.generateId(partition) : parseIdArgument(id)));
  }

  /** A command whose step names one key. */
  public abstract static class KeyCommand extends WriteCommand {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "ITEM",
        showDefaultValue = Visibility.NEVER,
        description = "The key's item. Empty if omitted.")
    private String item = "";

    abstract Step buildStep(Key key, SnapshotGuard guard) throws IOException;

    @Override
    final Step buildPartitionStep(String partitionName, SnapshotGuard guard) throws IOException {
      return buildStep(Steps.key(partitionName, item), guard);
    }
  }

  @Command(name = "delete-range", description = "Delete every item of a partition in a range.")
  public static final class DeleteRange extends WriteCommand {
    @Mixin private RangeOptions rangeOptions;

    @Option(names = "--all", description = "Delete every item of the partition.")
    private boolean deletesAll;

    @Override
    Step buildPartitionStep(String partitionName, SnapshotGuard guard) {
      ItemRange range = rangeOptions.createRange(partitionName);
      // An unset shell variable must not widen the range to the whole partition.
      if (deletesAll != range.equals(ItemRange.ofPrefix(partitionName, ""))) {
        throw InvalidRequestException.createInvalid(
            "pass either --all, or a --prefix, --start or --end that is not empty");
      }
      return Steps.deleteRange(range);
    }
  }

  @Command(name = "put", description = "Write a value if the key has the expected version.")
  public static final class Put extends KeyCommand {
    @ArgGroup(multiplicity = "1")
    private ValueOptions value;

    @Mixin private ConditionOption condition;

    @Option(
        names = "--ttl",
        converter = DurationConverter.class,
        paramLabel = "DURATION",
        description = "Delete the value this long after the commit, such as 30d.")
    private @Nullable Duration ttl;

    @Override
    Step buildStep(Key key, SnapshotGuard guard) throws IOException {
      return ttl == null
          ? Steps.put(key, value.readValue(), condition.parseVersion(guard))
          : Steps.put(key, value.readValue(), condition.parseVersion(guard), ttl);
    }
  }

  @Command(name = "delete", description = "Delete a key if it has the expected version.")
  public static final class Delete extends KeyCommand {
    @Mixin private ConditionOption condition;

    @Override
    Step buildStep(Key key, SnapshotGuard guard) {
      return Steps.delete(key, condition.parseVersion(guard));
    }
  }

  @Command(name = "add", description = "Add to a counter.")
  public static final class Add extends KeyCommand {
    @Option(
        names = "--delta",
        paramLabel = "N",
        required = true,
        showDefaultValue = Visibility.NEVER,
        description = "A signed 64-bit integer.")
    private long delta;

    @Option(
        names = "--minimum",
        paramLabel = "N",
        showDefaultValue = Visibility.NEVER,
        description = "Abort if the total would be below this.")
    private long minimum = Long.MIN_VALUE;

    @Option(
        names = "--maximum",
        paramLabel = "N",
        showDefaultValue = Visibility.NEVER,
        description = "Abort if the total would be above this.")
    private long maximum = Long.MAX_VALUE;

    @Override
    Step buildStep(Key key, SnapshotGuard guard) {
      return Steps.add(key, delta, new CounterBounds(minimum, maximum));
    }
  }

  @Command(name = "append", description = "Append an entry to a log.")
  public static final class Append extends KeyCommand {
    @ArgGroup(multiplicity = "1")
    private ValueOptions value;

    @Override
    Step buildStep(Key key, SnapshotGuard guard) throws IOException {
      return Steps.append(key, value.readValue());
    }
  }

  @Command(name = "trim", description = "Remove the oldest entries of a log.")
  public static final class Trim extends KeyCommand {
    @ArgGroup(multiplicity = "1")
    private TrimOptions limit;

    @Override
    Step buildStep(Key key, SnapshotGuard guard) {
      return limit.position == null
          ? Steps.trimToNewest(key, limit.keptCount)
          : Steps.trimThrough(key, EntryPositions.parsePosition("--through", limit.position));
    }
  }

  private static final class TrimOptions {
    @Option(
        names = "--through",
        paramLabel = "POSITION",
        description = "Remove the entries up to this position, as get printed it.")
    private @Nullable String position;

    @Option(
        names = "--keep-newest",
        paramLabel = "N",
        showDefaultValue = Visibility.NEVER,
        description = "Remove all but this many entries.")
    private int keptCount;
  }

  private static final class ValueOptions {
    @Option(
        names = "--value",
        preprocessor = AttachedText.class,
        converter = AttachedText.class,
        paramLabel = "TEXT",
        description = "The value, stored as UTF-8.")
    private @Nullable String text;

    @Option(
        names = "--value-file",
        paramLabel = "FILE",
        description = "A file with the value's bytes, or - for standard input.")
    private @Nullable Path file;

    ByteString readValue() throws IOException {
      return file == null
          ? ByteString.copyFromUtf8(Objects.requireNonNull(text))
          : ByteString.copyFrom(readInput("--value-file", file, Limits.MAX_VALUE_BYTES));
    }
  }

  private static final class ConditionOption {
    @Option(
        names = "--expected-version",
        paramLabel = "VERSION|absent|any",
        required = true,
        description = "The version that get printed, 'absent', or 'any' for no condition.")
    private String text;

    Version parseVersion(SnapshotGuard guard) {
      Version version = Versions.parseVersion("--expected-version", text);
      return guard.recordVersion(() -> "--expected-version", version);
    }
  }
}
