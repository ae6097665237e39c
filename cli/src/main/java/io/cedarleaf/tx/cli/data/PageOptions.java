package io.cedarleaf.tx.cli.data;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.server.json.JsonRequests;
import java.time.Duration;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The mixin for commands that can continue an earlier read. */
final class PageOptions {
  @Option(
      names = "--snapshot",
      paramLabel = "TIMESTAMP",
      showDefaultValue = Visibility.NEVER,
      description = "Read at the snapshot that an earlier read printed.")
  private long snapshot;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      showDefaultValue = Visibility.NEVER,
      description = "Continue after the page that printed this cursor.")
  private String cursor = "";

  @Option(
      names = "--wait",
      converter = DurationConverter.class,
      paramLabel = "DURATION",
      showDefaultValue = Visibility.NEVER,
      description = "With --after or --changed-since: wait this long for a write, at most 30s.")
  private Duration waitDuration = Duration.ZERO;

  int getWaitMillis() {
    return Ints.saturatedCast(waitDuration.toMillis());
  }

  long getSnapshot() {
    return snapshot;
  }

  ByteString parseCursor() {
    return JsonRequests.parseCursor(cursor);
  }
}
