package io.cedarleaf.tx.transaction.gateway;

import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ObjectSizes;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.AcknowledgeFeedRequest;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.DeleteFeedRequest;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Feed;
import io.cedarleaf.tx.api.proto.FeedList;
import io.cedarleaf.tx.api.proto.FeedState;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.FeedRequests;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.FeedAcknowledgment;
import io.cedarleaf.tx.transaction.proto.FeedCall;
import io.cedarleaf.tx.transaction.proto.FeedRecord;
import io.cedarleaf.tx.transaction.proto.FeedReply;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.runtime.ObservedTimestamps;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.FeedTable;
import io.cedarleaf.tx.transaction.timestamp.TimestampClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** Executes the requests for change feeds, each by calls to many shards. */
final class FeedGateway {
  private static final int MAX_PAGE_HINT_COUNT = 256;

  /**
   * This shard gets a feed first, and loses it last. So it has every feed that any shard has, and
   * can refuse a creation for all of them.
   */
  private static final List<Integer> DECIDING_SHARDS = List.of(0);

  /** One part of one feed. */
  record FeedPart(String feedName, int part) {}

  /**
   * What a part's last page suggests for the next one. No result depends on it.
   *
   * @param spanPerByte the interval of timestamps to load for each byte of a page
   * @param resolvedTimestamp all shards of the part have reported at least this one
   */
  record PageHint(double spanPerByte, long resolvedTimestamp) {
    static final PageHint NONE = new PageHint(Double.POSITIVE_INFINITY, 0);
  }

  final ProtocolContext context;
  private final ShardRpcClient rpcClient;
  private final TimestampClient timestampClient;
  private final Map<FeedPart, PageHint> pageHints = new HashMap<>();

  FeedGateway(ProtocolContext context, ShardRpcClient rpcClient, TimestampClient timestampClient) {
    this.timestampClient = timestampClient;
    this.context = context;
    this.rpcClient = rpcClient;
  }

  void startRequest(ClientRequest client) {
    Request request = client.getMessage();
    runOrRefuse(
        client,
        () -> {
          switch (client.type) {
            case CREATE_FEED ->
                fetchTimestamp(
                    client,
                    now ->
                        createFeed(
                            client,
                            request.getCreateFeed(),
                            chooseObservedTimestamp(request, now)));
            case DELETE_FEED ->
                fetchTimestamp(
                    client,
                    now ->
                        deleteFeed(
                            client,
                            request.getDeleteFeed(),
                            chooseObservedTimestamp(request, now)));
            case ACKNOWLEDGE_FEED ->
                fetchTimestamp(
                    client, now -> acknowledgeFeed(client, request.getAcknowledgeFeed(), now));
            case READ_FEED -> new FeedRead(this, client).start();
            default -> callAndListFeeds(client, FeedCall.newBuilder());
          }
        });
  }

  PageHint getPageHint(FeedPart part) {
    return pageHints.getOrDefault(part, PageHint.NONE);
  }

  void setPageHint(FeedPart part, PageHint hint) {
    if (pageHints.size() >= MAX_PAGE_HINT_COUNT) {
      pageHints.clear();
    }
    pageHints.put(part, hint);
  }

  static List<Integer> listShards(ClientRequest client) {
    return client.shardMap.listShardsOfSlots(1, 0);
  }

  /**
   * Passes the replies of shards to callback, in that order. The first refusal ends the request, as
   * does an {@link InvalidRequestException} of callback. After a split, the request starts again.
   */
  void callShards(
      ClientRequest client,
      List<Integer> shards,
      FeedCall.Builder call,
      Consumer<List<FeedReply>> callback) {
    FeedCall body = call.build();
    ShardMap shardMap = client.shardMap;
    Map<Integer, FeedReply> repliesByShard = new HashMap<>();
    for (int shard : shards) {
      rpcClient.callSlots(
          shardMap,
          shard,
          () ->
              Call.newBuilder()
                  .setFeed(body.toBuilder().setTimeoutMillis(client.getCallTimeoutMillis()))
                  .build(),
          () -> client.isActive() && client.shardMap.equals(shardMap),
          reply ->
              runOrRefuse(
                  client,
                  () -> {
                    if (!reply.hasFeed()) {
                      client.finish(reply.getResponse());
                      return;
                    }
                    client.chargeResult(reply.getSerializedSize());
                    // mutation feed-object-charge: delete statement
                    client.chargeObjects(
                        ObjectSizes.estimateOverheadBytes(
                            reply.getFeed().getTransactionsList(),
                            reply.getFeed().getSnapshotPage().getRecordsList()));
                    repliesByShard.put(shard, reply.getFeed());
                    if (repliesByShard.size() == shards.size()) {
                      List<FeedReply> replies = shards.stream().map(repliesByShard::get).toList();
                      checkNoLaterLoss(replies);
                      callback.accept(replies);
                    }
                  }),
          () -> {
            client.updateShards();
            startRequest(client);
          },
          client::markStalled);
    }
    if (shards.isEmpty()) {
      callback.accept(List.of());
    }
  }

  /** Throws FEED_EXPIRED for a feed that precedes a data loss, which its shard has yet to learn. */
  private static void checkNoLaterLoss(List<FeedReply> replies) {
    long lossTimestamp = replies.stream().mapToLong(FeedReply::getLossTimestamp).max().orElse(0);
    for (FeedReply reply : replies) {
      for (FeedRecord feed : reply.getFeedsList()) {
        // mutation feed-unannounced-loss: replace condition with `false`
        if (feed.getStartTimestamp() <= lossTimestamp) {
          throw new InvalidRequestException(
              RefusalCode.FEED_EXPIRED,
              "the feed \"%s\" has expired, because %s; delete it, and start over with a new one"
                  .formatted(feed.getOptions().getName(), FeedTable.LOSS_REASON));
        }
      }
    }
  }

  /** Returns the first position of part that no shard has released, given each shard's record. */
  static EntryPosition findAcknowledged(List<FeedRecord> records, int part) {
    return records.stream()
        .filter(feed -> part < feed.getAcknowledgedCount())
        .map(feed -> feed.getAcknowledged(part))
        .reduce(EntryPositions.START, EntryPositions::selectLater);
  }

  /** Each shard has started at a timestamp of its own. */
  static long findStartTimestamp(List<FeedRecord> records) {
    return records.stream().mapToLong(FeedRecord::getStartTimestamp).max().orElseThrow();
  }

  static void runOrRefuse(ClientRequest client, Runnable task) {
    try {
      task.run();
    } catch (InvalidRequestException exception) {
      client.finish(Response.newBuilder().setRefusal(exception.toRefusal()).build());
    }
  }

  /** Throws INVALID_ARGUMENT if position follows changes that have not happened yet. */
  static void checkNotInFuture(FeedPosition position, long newestTimestamp) {
    // mutation feed-future-position: replace condition with `false`
    if (position.getResolvedTimestamp() > newestTimestamp) {
      throw InvalidRequestException.createInvalid(
          "position is at timestamp %d, above the newest timestamp, %d"
              .formatted(position.getResolvedTimestamp(), newestTimestamp));
    }
  }

  private void fetchTimestamp(ClientRequest client, LongConsumer callback) {
    timestampClient.fetchTimestamp(
        client::isActive, timestamp -> runOrRefuse(client, () -> callback.accept(timestamp)));
  }

  /** Returns the timestamp by which the shards order request, or 0 before cluster version 2. */
  private long chooseObservedTimestamp(Request request, long oracleTimestamp) {
    long timestamp = FeedRequests.getObservedTimestamp(request);
    ObservedTimestamps.checkTimestamp(timestamp, oracleTimestamp, context.map);
    return timestamp == 0 && ObservedTimestamps.isSupported(context.map)
        ? oracleTimestamp
        : timestamp;
  }

  private static List<Integer> listOtherShards(ClientRequest client) {
    return listShards(client).stream().filter(shard -> !DECIDING_SHARDS.contains(shard)).toList();
  }

  private void deleteFeed(ClientRequest client, DeleteFeedRequest request, long observedTimestamp) {
    FeedCall.Builder call =
        FeedCall.newBuilder()
            .setName(request.getName())
            .setDelete(Empty.getDefaultInstance())
            .setObservedTimestamp(observedTimestamp);
    Response response = Response.newBuilder().setFeedList(FeedList.getDefaultInstance()).build();
    callShards(
        client,
        listOtherShards(client),
        call,
        otherReplies -> {
          checkDeleted(request, otherReplies);
          callShards(
              client,
              DECIDING_SHARDS,
              call,
              replies -> {
                checkDeleted(request, replies);
                client.finish(response);
              });
        });
  }

  /**
   * Throws if a shard still has the feed. Only the sender may repeat the deletion, since this copy
   * may be late. A plain resend suffices if this node has chosen the timestamp.
   */
  private static void checkDeleted(DeleteFeedRequest request, List<FeedReply> replies) {
    if (replies.stream().anyMatch(reply -> reply.getFeedsCount() > 0)) {
      throw new InvalidRequestException(
          request.getObservedTimestamp() == 0
              ? RefusalCode.UNAVAILABLE
              : RefusalCode.INVALID_ARGUMENT,
          "a concurrent creation has kept the feed \"%s\" on at least one shard; %s"
              .formatted(request.getName(), FeedRequests.SUPERSEDED_DELETION_SUFFIX));
    }
  }

  private void createFeed(ClientRequest client, CreateFeedRequest request, long observedTimestamp) {
    CreateFeedRequest.Builder options =
        request.toBuilder()
            .clearObservedTimestamp()
            .setPartCount(Math.max(1, request.getPartCount()));
    if (request.getMaxLagSeconds() == 0) {
      options.setMaxLagSeconds(Limits.DEFAULT_FEED_LAG_SECONDS);
    }
    FeedCall.Builder call = FeedCall.newBuilder().setName(request.getName());
    FeedCall.Builder creation =
        call.clone().setCreate(options).setObservedTimestamp(observedTimestamp);
    // The feed starts at the latest of the shards' timestamps. The last round raises every floor
    // to that, or a later abort on another shard could be ordered before the start.
    Consumer<List<FeedReply>> resolution =
        _ -> callAndListFeeds(client, call.setResolve(Empty.getDefaultInstance()));
    // mutation feed-deciding-shard: replace `DECIDING_SHARDS` with `listShards(client)`
    callShards(
        client,
        DECIDING_SHARDS,
        creation,
        _ -> callShards(client, listOtherShards(client), creation, resolution));
  }

  /**
   * Every shard holds the position of every part, so that its state is independent of its slots.
   */
  private void acknowledgeFeed(
      ClientRequest client, AcknowledgeFeedRequest request, long oracleTimestamp) {
    var position =
        FeedPosition.parsePosition(
            request.getPosition(), context.map.getClusterId(), request.getName());
    // A position from before a return to old disks must reach the shards, and expire the feed.
    checkNotInFuture(position, Math.max(oracleTimestamp, request.getExpectedDurableTimestamp()));
    var acknowledgment =
        FeedAcknowledgment.newBuilder()
            .setPartCount(position.partCount())
            .setPart(position.part())
            .setExpectedDurableTimestamp(request.getExpectedDurableTimestamp())
            .setPosition(position.snapshot() == null ? position.next() : EntryPositions.START);
    callAndListFeeds(
        client, FeedCall.newBuilder().setName(request.getName()).setAcknowledge(acknowledgment));
  }

  private void callAndListFeeds(ClientRequest client, FeedCall.Builder call) {
    callShards(
        client,
        listShards(client),
        call,
        replies -> {
          FeedList.Builder list = mergeFeeds(replies);
          if (client.type == Request.BodyCase.LIST_FEEDS
              && ObservedTimestamps.isSupported(context.map)) {
            list.setTimestamp(findOracleTimestamp(replies));
          }
          client.finish(Response.newBuilder().setFeedList(list).build());
        });
  }

  static long findOracleTimestamp(List<FeedReply> replies) {
    return replies.stream().mapToLong(FeedReply::getOracleTimestamp).max().orElseThrow();
  }

  private static FeedList.Builder mergeFeeds(List<FeedReply> replies) {
    long nowTimestamp = findOracleTimestamp(replies);
    Map<String, List<FeedRecord>> recordsByName =
        replies.stream()
            .flatMap(reply -> reply.getFeedsList().stream())
            .collect(
                Collectors.groupingBy(
                    feed -> feed.getOptions().getName(), TreeMap::new, Collectors.toList()));
    var list = FeedList.newBuilder();
    for (List<FeedRecord> records : recordsByName.values()) {
      Feed.Builder feed =
          list.addFeedsBuilder()
              .setOptions(records.getFirst().getOptions())
              .setStartTimestamp(findStartTimestamp(records))
              .setDurableTimestamp(
                  records.stream().mapToLong(FeedRecord::getDurableTimestamp).min().orElseThrow())
              .setState(
                  records.size() < replies.size()
                          || records.stream().map(FeedRecord::getOptions).distinct().count() > 1
                      ? FeedState.FEED_STATE_INCOMPLETE
                      : FeedState.FEED_STATE_ACTIVE);
      records.stream()
          .map(FeedRecord::getExpiryReason)
          .filter(reason -> !reason.isEmpty())
          .findFirst()
          .ifPresent(reason -> feed.setState(FeedState.FEED_STATE_EXPIRED).setExpiryReason(reason));
      for (int part = 0; part < feed.getOptions().getPartCount(); part++) {
        long timestamp =
            Math.max(
                feed.getStartTimestamp(), findAcknowledged(records, part).getCommitTimestamp());
        feed.addLagMillis(
            Math.max(0, nowTimestamp - timestamp) / Timestamps.toInterval(Duration.ofMillis(1)));
      }
    }
    return list;
  }
}
