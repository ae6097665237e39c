package io.cedarleaf.tx.workload.history.random;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.client.CedartxClient;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The read-only operations of one session. */
final class RandomReads {
  private static final int MAX_LOG_PAGE_COUNT = 4;

  private final CedartxClient client;
  private final StepGenerator generator;
  private final KeySpace keySpace;
  private final RandomGenerator random;

  RandomReads(CedartxClient client, StepGenerator generator) {
    this.client = client;
    this.generator = generator;
    keySpace = generator.getKeySpace();
    random = generator.getRandom();
  }

  /** Reads several keys at a new, old, stale or not yet issued snapshot. */
  CompletableFuture<?> readKeys() {
    var read =
        ReadRequest.newBuilder()
            .addAllKeys(generator.drawKeys())
            .addKeys(keySpace.drawPermanentCounter(random))
            .addKeys(keySpace.drawPermanentLog(random))
            .addKeys(keySpace.drawExpiringKey(random))
            .setEntryLimit(random.nextInt(1, 6));
    switch (random.nextInt(10)) {
      case 0, 1 -> read.setSnapshot(drawOldSnapshot());
      case 2 -> read.setAllowStale(true);
      // If such a read is served, every later commit must be above its snapshot.
      case 3 -> read.setSnapshot(keySpace.drawTimestamp(random, 1) + (1L << random.nextInt(40)));
      default -> {
        return client.read(read.build()).thenAccept(keySpace::observeRead);
      }
    }
    return client.execute(Request.newBuilder().setRead(read).build());
  }

  CompletableFuture<?> readLogPages() {
    return readLogPage(ReadRequest.newBuilder().addKeys(drawLogKey()), 1);
  }

  /** Reads each page at a new snapshot, so trims and deletions come between them. */
  CompletableFuture<?> readLogForward() {
    Key key = drawLogKey();
    return readForwardPage(key, generator.drawPosition(key), 1);
  }

  /** Lists the changes of a range since a recent or an expired timestamp. */
  CompletableFuture<?> watchRange() {
    return scanPage(
        keySpace
            .drawRange(random)
            .createScan()
            .setReverse(random.nextBoolean())
            .setLimit(random.nextInt(4))
            .setChangedSince(Math.max(1, drawOldSnapshot()))
            .setWaitMillis(drawWaitMillis()));
  }

  private int drawWaitMillis() {
    return random.nextBoolean() ? 0 : random.nextInt(200);
  }

  private Key drawLogKey() {
    return switch (random.nextInt(3)) {
      case 0 -> keySpace.drawKey(random);
      case 1 -> keySpace.drawPermanentLog(random);
      default -> keySpace.getTrimmedLog();
    };
  }

  private CompletableFuture<ReadResult> readForwardPage(
      Key key, EntryPosition after, int pageCount) {
    return client
        .read(
            ReadRequest.newBuilder()
                .addKeys(key)
                .setAfter(after)
                .setWaitMillis(drawWaitMillis())
                .setEntryLimit(random.nextInt(1, 8))
                .build())
        .thenCompose(
            result -> {
              keySpace.observeRead(result);
              KeyRecord log = result.getRecords(0);
              return log.getHasNewerEntries() && pageCount < MAX_LOG_PAGE_COUNT
                  ? readForwardPage(
                      key, EntryPositions.of(log.getEntriesList().getLast()), pageCount + 1)
                  : completedFuture(result);
            });
  }

  CompletableFuture<?> scanPages() {
    return scanPage(
        keySpace
            .drawRange(random)
            .createScan()
            .setReverse(random.nextBoolean())
            .setKeysOnly(generator.drawPercent(20))
            .setLimit(random.nextInt(4))
            .setSnapshot(generator.drawPercent(20) ? drawOldSnapshot() : 0));
  }

  private CompletableFuture<ReadResult> readLogPage(ReadRequest.Builder read, int pageCount) {
    return client
        .read(read.setEntryLimit(random.nextInt(1, 8)).build())
        .thenCompose(
            result -> {
              ByteString cursor = result.getRecords(0).getCursor();
              return cursor.isEmpty() || pageCount == MAX_LOG_PAGE_COUNT
                  ? completedFuture(result)
                  : readLogPage(
                      read.setSnapshot(result.getSnapshot()).setCursor(cursor), pageCount + 1);
            });
  }

  private CompletableFuture<ReadResult> scanPage(ScanRequest.Builder scan) {
    return client
        .scan(scan.build())
        .thenCompose(
            result ->
                result.getCursor().isEmpty()
                    ? completedFuture(result)
                    : scanPage(
                        scan.setCursor(result.getCursor())
                            .setFreshSnapshot(
                                scan.getSnapshot() == 0
                                    && scan.getChangedSince() == 0
                                    && generator.drawPercent(30))));
  }

  /** Returns an earlier snapshot or commit timestamp, or the timestamp just below it. */
  private long drawOldSnapshot() {
    long timestamp = keySpace.drawTimestamp(random, 1 << random.nextInt(11));
    return Math.max(0, timestamp - random.nextInt(2));
  }
}
