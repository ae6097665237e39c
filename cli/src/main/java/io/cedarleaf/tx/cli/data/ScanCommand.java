package io.cedarleaf.tx.cli.data;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.wire.SnapshotGuard;
import io.cedarleaf.tx.client.CedartxClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "scan", description = "List one page of a partition's items, in order.")
public final class ScanCommand extends DataCommand {
  @Parameters(paramLabel = "PARTITION", description = "The partition to scan.")
  private String partition;

  @Mixin private RangeOptions range;

  @Option(names = "--reverse", description = "List the highest items first.")
  private boolean reverse;

  @Option(names = "--keys-only", description = "Omit values, totals and entries.")
  private boolean keysOnly;

  @Option(names = "--fresh-snapshot", description = "Continue after --cursor at a new snapshot.")
  private boolean freshSnapshot;

  @Option(
      names = "--changed-since",
      paramLabel = "SNAPSHOT",
      showDefaultValue = Visibility.NEVER,
      description = "List only the items written or deleted after this snapshot.")
  private long changedSince;

  @Option(names = "--limit", paramLabel = "N", description = "Records per page.")
  private int limit = Limits.DEFAULT_PAGE_SIZE;

  @Mixin private PageOptions page;

  @Override
  Request.Builder buildRequest(CedartxClient client, SnapshotGuard guard) {
    return Request.newBuilder()
        .setScan(
            range
                .createRange(partition)
                .createScan()
                .setReverse(reverse)
                .setKeysOnly(keysOnly)
                .setFreshSnapshot(freshSnapshot)
                .setLimit(limit)
                .setChangedSince(changedSince)
                .setWaitMillis(page.getWaitMillis())
                .setSnapshot(page.getSnapshot())
                .setCursor(page.parseCursor()));
  }
}
