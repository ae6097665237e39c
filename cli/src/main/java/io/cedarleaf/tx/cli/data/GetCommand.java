package io.cedarleaf.tx.cli.data;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;

import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.SnapshotGuard;
import io.cedarleaf.tx.client.CedartxClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Read items of a partition, with their versions.")
public final class GetCommand extends DataCommand {
  @Parameters(index = "0", paramLabel = "PARTITION", description = "The partition of the keys.")
  private String partition;

  @Parameters(
      index = "1..*",
      paramLabel = "ITEM",
      showDefaultValue = Visibility.NEVER,
      description = "The items, read at one snapshot. The empty item if omitted.")
  private List<String> items = List.of("");

  @Mixin private PageOptions page;

  @Option(names = "--entry-limit", paramLabel = "N", description = "Entries to read per log.")
  private int entryLimit = Limits.DEFAULT_PAGE_SIZE;

  @Option(
      names = "--after",
      paramLabel = "POSITION|start",
      description =
          "Read the oldest entries of one log after this position, instead of the newest.")
  private @Nullable String afterPosition;

  @Option(
      names = "--allow-stale",
      description = "Accept an older snapshot if an unreachable shard blocks a new one.")
  private boolean allowStale;

  @Option(
      names = "--output-file",
      paramLabel = "FILE",
      description = "Also write the bytes of the one value read to this file.")
  private @Nullable Path outputFile;

  @Override
  Request.Builder buildRequest(CedartxClient client, SnapshotGuard guard) {
    if (outputFile != null && items.size() > 1) {
      throw createInvalid("--output-file needs exactly one item, but got " + items.size());
    }
    var read =
        ReadRequest.newBuilder()
            .setSnapshot(page.getSnapshot())
            .setCursor(page.parseCursor())
            .setEntryLimit(entryLimit)
            .setWaitMillis(page.getWaitMillis())
            .setAllowStale(allowStale);
    if (afterPosition != null) {
      read.setAfter(EntryPositions.parsePosition("--after", afterPosition));
    }
    items.forEach(item -> read.addKeys(Steps.key(partition, item)));
    return Request.newBuilder().setRead(read);
  }

  @Override
  void processResponse(Response response) throws IOException {
    if (outputFile != null && response.hasReadResult()) {
      KeyRecord record = response.getReadResult().getRecords(0);
      if (record.getKind() != RecordKind.VALUE) {
        throw createInvalid(
            "--output-file needs a value, but the key's kind is " + record.getKind());
      }
      Files.write(outputFile, record.getValue().toByteArray());
    }
  }
}
