package io.cedarleaf.tx.cli.data;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.server.json.JsonRequests;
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

  long getSnapshot() {
    return snapshot;
  }

  ByteString parseCursor() {
    return JsonRequests.parseCursor(cursor);
  }
}
