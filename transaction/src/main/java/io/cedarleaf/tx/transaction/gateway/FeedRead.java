package io.cedarleaf.tx.transaction.gateway;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.FeedPosition.SnapshotCursor;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.gateway.FeedGateway.FeedPart;
import io.cedarleaf.tx.transaction.gateway.FeedGateway.PageHint;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.FeedCall;
import io.cedarleaf.tx.transaction.proto.FeedRange;
import io.cedarleaf.tx.transaction.proto.FeedRecord;
import io.cedarleaf.tx.transaction.proto.FeedReply;
import io.cedarleaf.tx.transaction.runtime.BulkWorkQueue;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Reads one page of a change feed. It asks the shards for their resolved timestamps, loads their
 * changes up to the lowest, and merges them up to the first position that any has left out. A read
 * with max_timestamp omits the first step, and one with resolve_only the others.
 */
final class FeedRead {
  /** What all shards may return together, besides one transaction of any size. */
  private static final int MAX_LOAD_BYTES = 16 << 20;

  /** A transaction above a shard's share ends one load before it, and begins the next. */
  private static final int MAX_LOAD_COUNT = 2;

  private static final double TARGET_FILL = 0.8;
  private static final double MAX_SPAN_GROWTH = 4;

  /** An emptier page that has caught up says too little about the rate of changes. */
  private static final double MIN_SAMPLE_FILL = 0.1;

  /** A read with max_timestamp has room for a burst, since its remainder costs another read. */
  private static final double TARGET_INTERVAL_FILL = 0.5;

  /** A few large transactions must not shrink the intervals until most of them are empty. */
  private static final long MIN_SUGGESTED_SPAN = Timestamps.toInterval(Duration.ofMillis(1));

  private final FeedGateway gateway;
  private final ClientRequest client;
  private final ReadFeedRequest request;
  private final int pageBytes;
  private final FeedPage.Builder page = FeedPage.newBuilder();

  /** The shards that have changes to load. */
  private final List<Integer> changedShards = new ArrayList<>();

  private long resolvedTimestamp = Long.MAX_VALUE;
  private PageHint hint = PageHint.NONE;
  private boolean reusesResolvedTimestamp;
  private int loadCount;

  /** Of the transactions in page, with their values decompressed. */
  private long sizeBytes;

  FeedRead(FeedGateway gateway, ClientRequest client) {
    this.gateway = gateway;
    this.client = client;
    this.request = client.getMessage().getReadFeed();
    this.pageBytes =
        request.getSizeBytes() == 0 ? Limits.DEFAULT_FEED_PAGE_BYTES : request.getSizeBytes();
  }

  void start() {
    if (FeedPosition.isSymbolic(request.getPosition())) {
      resolveShards(
          FeedGateway.listShards(client), replies -> readFrom(resolveSymbolicPosition(replies)));
      return;
    }
    var position =
        FeedPosition.parsePosition(request.getPosition(), getClusterId(), request.getName());
    if (request.getPart() != 0 && request.getPart() != position.part()) {
      throw createInvalid(
          "part is %d, but position is from part %d".formatted(request.getPart(), position.part()));
    }
    if (hasMaxTimestamp()) {
      readInterval(position);
    } else {
      readFrom(position);
    }
  }

  private boolean hasMaxTimestamp() {
    return request.getMaxTimestamp() != 0;
  }

  /** Each shard ends its reply at its own resolved timestamp, so any max_timestamp is safe. */
  private void readInterval(FeedPosition position) {
    FeedPosition start =
        position.withNext(
            EntryPositions.selectLater(
                position.next(), FeedPosition.createBoundAbove(request.getAfterTimestamp())));
    page.setStartPosition(formatPosition(start));
    resolvedTimestamp = request.getMaxTimestamp();
    changedShards.addAll(listShards(start));
    loadChanges(start, start);
  }

  private FeedPosition resolveSymbolicPosition(List<FeedReply> replies) {
    List<FeedRecord> records = replies.stream().map(reply -> reply.getFeeds(0)).toList();
    CreateFeedRequest options = records.getFirst().getOptions();
    if (request.getPart() >= options.getPartCount()) {
      throw createInvalid(
          "part is %d; expected 0 to %d for the feed \"%s\""
              .formatted(request.getPart(), options.getPartCount() - 1, request.getName()));
    }
    EntryPosition first = FeedPosition.createBoundAbove(FeedGateway.findStartTimestamp(records));
    EntryPosition acknowledged = FeedGateway.findAcknowledged(records, request.getPart());
    var position = new FeedPosition(options.getPartCount(), request.getPart(), first, null);
    // mutation feed-start-position: delete `request.getPosition().isEmpty() &&`
    if (request.getPosition().isEmpty() && !acknowledged.equals(EntryPositions.START)) {
      // A shard that has lost the feed and starts above this position refuses it.
      // mutation feed-moved-start: replace `acknowledged` with
      // `EntryPositions.selectLater(acknowledged, first)`
      return position.withNext(acknowledged);
    }
    return options.getIncludeSnapshot() ? moveToNextShard(position, -1) : position;
  }

  private void readFrom(FeedPosition position) {
    page.setStartPosition(formatPosition(position));
    if (position.snapshot() != null) {
      readSnapshot(position, position.snapshot());
      return;
    }
    List<Integer> shards = listShards(position);
    hint = gateway.getPageHint(getFeedPart(position));
    // Each shard ends its reply at its own resolved timestamp, so any earlier answer is safe.
    reusesResolvedTimestamp =
        !request.getResolveOnly() && estimatePageEnd(position) < hint.resolvedTimestamp();
    if (reusesResolvedTimestamp) {
      resolvedTimestamp = hint.resolvedTimestamp();
      changedShards.addAll(shards);
      loadChanges(position, position);
      return;
    }
    resolveShards(
        shards,
        replies -> {
          FeedGateway.checkNotInFuture(position, FeedGateway.findOracleTimestamp(replies));
          for (int index = 0; index < shards.size(); index++) {
            FeedReply reply = replies.get(index);
            resolvedTimestamp = Math.min(resolvedTimestamp, reply.getResolvedTimestamp());
            // A shard that no longer has the position must be asked too, and refuses.
            if (Math.max(reply.getNewestChangeTimestamp(), reply.getFeeds(0).getStartTimestamp())
                > position.getResolvedTimestamp()) {
              changedShards.add(shards.get(index));
            }
          }
          if (request.getResolveOnly()) {
            page.setAvailableTimestamp(resolvedTimestamp);
            finishPage(position);
          } else {
            loadChanges(position, position);
          }
        });
  }

  private void resolveShards(List<Integer> shards, Consumer<List<FeedReply>> callback) {
    gateway.callShards(
        client, shards, createCall().setResolve(Empty.getDefaultInstance()), callback);
  }

  /** No transaction of the part is between the page's start and position. */
  private void loadChanges(FeedPosition start, FeedPosition position) {
    loadCount++;
    FeedRange.Builder range =
        createRange(position)
            .setMaxTimestamp(Math.min(resolvedTimestamp, estimatePageEnd(position)))
            .setSizeBytes(getShardBytes())
            .setIncludeOutcomes(request.getIncludeOutcomes());
    gateway.callShards(
        client,
        changedShards,
        createCall().setReadChanges(range),
        replies -> mergeChanges(start, position, replies));
  }

  private int getShardBytes() {
    return Math.min(pageBytes, MAX_LOAD_BYTES / Math.max(1, changedShards.size()));
  }

  private void mergeChanges(FeedPosition start, FeedPosition position, List<FeedReply> replies) {
    if (hasMaxTimestamp()) {
      FeedGateway.checkNotInFuture(position, FeedGateway.findOracleTimestamp(replies));
    }
    var merger =
        new FeedMerger(
            replies,
            FeedPosition.createBoundAbove(resolvedTimestamp),
            pageBytes,
            /* permitsExcess= */ !hasMaxTimestamp(),
            bound -> formatPosition(position.withNext(bound)));
    runMerger(
        merger,
        () -> {
          page.addAllTransactions(merger.getTransactions());
          sizeBytes = merger.getSizeBytes();
          finishLoad(start, position, merger.getEnd(), replies);
        });
  }

  /** Merges in several turns, and then runs callback. */
  private void runMerger(FeedMerger merger, Runnable callback) {
    BulkWorkQueue bulkWork = gateway.context.bulkWork;
    bulkWork.runTask(
        () -> {
          if (!client.isActive()) {
            return;
          }
          bulkWork.recordWork(merger.mergeTransactions(BulkWorkQueue.MAX_TURN_BYTES));
          if (merger.isFinished()) {
            FeedGateway.runOrRefuse(client, callback);
          } else {
            runMerger(merger, callback);
          }
        });
  }

  private void finishLoad(
      FeedPosition start, FeedPosition position, EntryPosition end, List<FeedReply> replies) {
    EntryPosition resolvedEnd = FeedPosition.createBoundAbove(resolvedTimestamp);
    boolean isComplete =
        end.equals(resolvedEnd) || EntryPositions.ORDER.compare(resolvedEnd, position.next()) <= 0;
    page.setCaughtUp(isComplete && !reusesResolvedTimestamp && !hasMaxTimestamp());
    // A shard's oldest intent can be below a position that an earlier leader has resolved.
    FeedPosition next = position.withNext(EntryPositions.selectLater(end, position.next()));
    if (sizeBytes == 0 && !isComplete && loadCount < MAX_LOAD_COUNT) {
      client.releaseResult();
      loadChanges(start, next);
      return;
    }
    if (!hasMaxTimestamp()) {
      long span = next.getResolvedTimestamp() - position.getResolvedTimestamp() + 1;
      gateway.setPageHint(
          getFeedPart(position), new PageHint(estimateSpan(span), resolvedTimestamp));
    }
    // These fields permit max_timestamp and resolve_only, which release 0.8.0 refuses.
    // mutation feed-interval-version: replace condition with `true`
    if (gateway.context.map.getVersions().getActive() >= ClusterVersionNumbers.VERSION_2) {
      page.setAvailableTimestamp(hasMaxTimestamp() ? 0 : resolvedTimestamp)
          .setSuggestedSpan(
              suggestSpan(next.getResolvedTimestamp() - start.getResolvedTimestamp(), replies));
    }
    finishPage(next);
  }

  /** The page's size or the share of one shard limits the span, whichever is fuller. */
  private long suggestSpan(long span, List<FeedReply> replies) {
    int maxReplyBytes = replies.stream().mapToInt(FeedReply::getSerializedSize).max().orElse(0);
    double fill =
        Math.max((double) sizeBytes / pageBytes, (double) maxReplyBytes / getShardBytes());
    return Math.max(
        MIN_SUGGESTED_SPAN, (long) (span * Math.min(MAX_SPAN_GROWTH, TARGET_INTERVAL_FILL / fill)));
  }

  /** Returns the next spanPerByte, after a page of sizeBytes that has covered span. */
  private double estimateSpan(long span) {
    if (!page.getCaughtUp()) {
      return span * Math.min(MAX_SPAN_GROWTH / pageBytes, TARGET_FILL / sizeBytes);
    }
    return sizeBytes < MIN_SAMPLE_FILL * pageBytes
        ? hint.spanPerByte() * MAX_SPAN_GROWTH
        : span * TARGET_FILL / sizeBytes;
  }

  private FeedPart getFeedPart(FeedPosition position) {
    return new FeedPart(request.getName(), position.part());
  }

  /** Returns the timestamp up to which the changes after position are likely to fill the page. */
  private long estimatePageEnd(FeedPosition position) {
    return LongMath.saturatedAdd(
        position.next().getCommitTimestamp(), (long) (hint.spanPerByte() * pageBytes));
  }

  private void readSnapshot(FeedPosition position, SnapshotCursor cursor) {
    if (cursor.shardCount() != getShardCount()
        || !listSnapshotShards(position).contains(cursor.shard())) {
      throw new InvalidRequestException(
          RefusalCode.FEED_EXPIRED,
          "position is within a snapshot of %d shards, but the cluster has %d; read again without a position"
              .formatted(cursor.shardCount(), getShardCount()));
    }
    List<Integer> shards = client.shardMap.listShardsOfSlots(cursor.shardCount(), cursor.shard());
    FeedRange.Builder range =
        createRange(position)
            .setSizeBytes(Math.ceilDiv(pageBytes, shards.size()))
            .setSnapshotCursor(cursor.cursor());
    gateway.callShards(
        client,
        shards,
        createCall().setReadSnapshot(range),
        replies -> {
          if (!replies.stream().allMatch(FeedReply::hasSnapshotPage)) {
            page.setCaughtUp(true);
            finishPage(position);
            return;
          }
          BackupPage loaded =
              PageMerger.mergePages(
                  replies.stream().map(FeedReply::getSnapshotPage).toList(),
                  UnaryOperator.identity());
          page.addAllRecords(loaded.getRecordsList()).addAllLostKeys(loaded.getLostKeysList());
          if (loaded.getCursor().isEmpty()) {
            finishPage(moveToNextShard(position, cursor.shard()));
          } else {
            finishPage(
                position.withSnapshot(
                    new SnapshotCursor(getShardCount(), cursor.shard(), loaded.getCursor())));
          }
        });
  }

  /** Ends the snapshot if previousShard is the last one. */
  private FeedPosition moveToNextShard(FeedPosition position, int previousShard) {
    return position.withSnapshot(
        listSnapshotShards(position).stream()
            .filter(shard -> shard > previousShard)
            .findFirst()
            .map(shard -> new SnapshotCursor(getShardCount(), shard, ByteString.EMPTY))
            .orElse(null));
  }

  private void finishPage(FeedPosition next) {
    page.setPosition(formatPosition(next))
        .setResolvedTimestamp(next.snapshot() == null ? next.getResolvedTimestamp() : 0);
    client.finish(Response.newBuilder().setFeedPage(page).build());
  }

  private FeedCall.Builder createCall() {
    return FeedCall.newBuilder().setName(request.getName());
  }

  private static FeedRange.Builder createRange(FeedPosition position) {
    return FeedRange.newBuilder()
        .setPartCount(position.partCount())
        .setPart(position.part())
        .setStart(position.next());
  }

  private List<Integer> listShards(FeedPosition position) {
    return client.shardMap.listShardsOfSlots(position.partCount(), position.part());
  }

  /** A snapshot follows the shards with which the cluster was created, so no split outdates it. */
  private List<Integer> listSnapshotShards(FeedPosition position) {
    return ShardMap.createInitial(getShardCount())
        .listShardsOfSlots(position.partCount(), position.part());
  }

  private int getShardCount() {
    return client.shardMap.getInitialShardCount();
  }

  private String getClusterId() {
    return gateway.context.map.getClusterId();
  }

  private String formatPosition(FeedPosition position) {
    return position.formatPosition(getClusterId(), request.getName());
  }
}
