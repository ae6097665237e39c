package io.cedarleaf.tx.cli.data;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.http.SnapshotGuard;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "scan", description = "List one page of a partition's items, in order.")
public final class ScanCommand extends DataCommand {
  @Parameters(paramLabel = "PARTITION", description = "The partition to scan.")
  private String partition;

  @Option(
      names = "--prefix",
      preprocessor = AttachedText.class,
      converter = AttachedText.class,
      paramLabel = "TEXT",
      showDefaultValue = Visibility.NEVER,
      description = "List only items that start with this text.")
  private String prefix = "";

  @Option(names = "--limit", paramLabel = "N", description = "Records per page.")
  private int limit = Limits.DEFAULT_PAGE_SIZE;

  @Mixin private PageOptions page;

  @Override
  Request.Builder buildRequest(CedartxClient client, SnapshotGuard guard) {
    return Request.newBuilder()
        .setScan(
            ScanRequest.newBuilder()
                .setPartition(partition)
                .setPrefix(prefix)
                .setLimit(limit)
                .setSnapshot(page.getSnapshot())
                .setCursor(page.parseCursor()));
  }
}
