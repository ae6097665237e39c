package io.cedarleaf.tx.transaction.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.WriteNotice;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The watches of one event loop. It polls each watched shard for its writes, and repeats the reads
 * of the written partitions. Every answer comes from an ordinary read, so a missed notice can only
 * delay it. A waiting watch holds no admission credit.
 */
final class WatchTable {
  /** Paces the reads after a change of leader, which outdates every watch of the shard. */
  private static final int MAX_READS_PER_SHARD = 4;

  /** A leader answers a poll within 30 ms, and a silent one is replaced within about a second. */
  private static final long POLL_TIMEOUT_MILLIS = 2_000;

  private final ProtocolContext context;
  private final ShardRpcClient rpcClient;
  private final Gateway gateway;
  private final Map<Integer, ShardWatches> watchesByShard = new LinkedHashMap<>();

  /** The watches that are not answered yet. */
  private final TreeSet<Watch> activeWatches = new TreeSet<>(Watch.DEADLINE_ORDER);

  /** The gateway's own is in use while a read's response arrives. */
  private final ClientResponse reusedResponse = new ClientResponse();

  private final RequestView readView = new RequestView();
  private long watchCount;

  private final class ShardWatches {
    final int shard;
    final ShardMap shardMap = context.shardMap;
    final SetMultimap<Integer, Watch> watchesByPartitionHash = LinkedHashMultimap.create();

    /** The outdated watches that have no read in progress. */
    final SequencedSet<Watch> dueWatches = new LinkedHashSet<>();

    /** null until the first poll is answered. */
    @Nullable WriteNotice position;

    /** The watches whose reads are in progress and have not stalled. */
    final Set<Watch> runningWatches = new HashSet<>();

    long pollDeadlineNanos;

    ShardWatches(int shard) {
      this.shard = shard;
    }

    void startPoll() {
      pollDeadlineNanos = context.getDeadlineNanos(POLL_TIMEOUT_MILLIS);
      var call =
          Call.newBuilder()
              .setPollWrites(requireNonNullElse(position, WriteNotice.getDefaultInstance()));
      rpcClient.callSlots(
          shardMap,
          shard,
          call::build,
          () -> equals(watchesByShard.get(shard)),
          this::receiveNotice,
          this::moveWatches,
          () -> {});
    }

    void moveWatches() {
      watchesByShard.remove(shard);
      watchesByPartitionHash.values().forEach(WatchTable.this::addToShard);
    }

    void receiveNotice(Reply reply) {
      if (reply.hasResponse()) {
        finishWatches(reply.getResponse());
        return;
      }
      WriteNotice notice = reply.getWriteNotice();
      if (position != null
          && position.getEpoch() == notice.getEpoch()
          && position.getWriteCount() + notice.getPartitionHashesCount()
              == notice.getWriteCount()) {
        new LinkedHashSet<>(notice.getPartitionHashesList())
            .forEach(hash -> watchesByPartitionHash.get(hash).forEach(this::markOutdated));
      } else {
        // mutation watch-missed-notices: delete statement
        watchesByPartitionHash.values().forEach(this::markOutdated);
      }
      position = notice.toBuilder().clearPartitionHashes().build();
      startPoll();
    }

    void finishWatches(Response response) {
      List.copyOf(watchesByPartitionHash.values()).forEach(watch -> finishWatch(watch, response));
    }

    /** Clients take silence for a wait, so only a refusal sends them to another node. */
    void checkPollTimeout() {
      // mutation watch-poll-timeout: replace condition with `false`
      if (context.hasPassed(pollDeadlineNanos)) {
        finishWatches(
            Messages.createRefusal(
                RefusalCode.UNAVAILABLE,
                "shard %d has not reported its writes to this node for %d ms%s"
                    .formatted(shard, POLL_TIMEOUT_MILLIS, context.describeDataLoss())));
      }
    }

    void markOutdated(Watch watch) {
      watch.isOutdated = true;
      if (!watch.isReading) {
        dueWatches.add(watch);
      }
    }

    /** A write before the first position is in no notice, so the snapshot must follow it. */
    void startReads() {
      while (position != null
          && runningWatches.size() < MAX_READS_PER_SHARD
          && !dueWatches.isEmpty()) {
        Watch watch = dueWatches.removeFirst();
        watch.isOutdated = false;
        watch.isReading = true;
        runningWatches.add(watch);
        submitRead(watch);
      }
    }

    void submitRead(Watch watch) {
      gateway.submit(
          readView.wrap(watch.request),
          new ResponseSink() {
            @Override
            public void acceptResponse(ClientResponse response) {
              Response decoded = response.decode();
              context.deferTask(() -> finishRead(watch, decoded));
            }

            @Override
            public void onStalled() {
              // mutation stall-watch-slot: delete statement
              runningWatches.remove(watch);
            }
          });
    }

    void finishRead(Watch watch, Response response) {
      if (!activeWatches.contains(watch) || !watch.isEmptyResponse(response)) {
        runningWatches.remove(watch);
        finishWatch(watch, response);
        return;
      }
      watch.skipPage(response.getReadResult());
      if (!response.getReadResult().getCursor().isEmpty()) {
        // mutation watch-partial-page: delete statement
        watch.partialResponse = response;
        submitRead(watch);
        return;
      }
      runningWatches.remove(watch);
      watch.isReading = false;
      if (watch.emptyResponse == null) {
        activeWatches.remove(watch);
        watch.waitStartNanos = context.getNowNanos();
        watch.deadlineNanos = watch.waitEndNanos;
        activeWatches.add(watch);
      }
      watch.emptyResponse = response;
      // mutation watch-write-during-read: replace condition with `false`
      if (watch.isOutdated) {
        requireNonNull(watchesByShard.get(watch.shard)).dueWatches.add(watch);
      }
    }
  }

  WatchTable(ProtocolContext context, ShardRpcClient rpcClient, Gateway gateway) {
    this.context = context;
    this.rpcClient = rpcClient;
    this.gateway = gateway;
  }

  /** The request is charged to the memory budget until its response. */
  void addWatch(Request request, ResponseSink sink) {
    var watch =
        new Watch(request, sink, context.getNowNanos() - sink.getQueuedNanos(), watchCount++);
    NodeMemoryBudget budget = context.environment.getMemoryBudget();
    if (budget.getFreeBytes() < budget.getLimitBytes() / 2) {
      sendResponse(
          watch,
          Messages.createRefusal(
              RefusalCode.OVERLOADED,
              "a request with wait_millis needs half of the node's memory budget to be free"));
      return;
    }
    activeWatches.add(watch);
    addToShard(watch);
  }

  private void addToShard(Watch watch) {
    int shard = context.shardMap.getShard(watch.partition);
    watch.shard = shard;
    ShardWatches watches = watchesByShard.get(shard);
    if (watches == null) {
      watches = new ShardWatches(shard);
      watchesByShard.put(shard, watches);
      watches.startPoll();
    }
    watches.watchesByPartitionHash.put(watch.partitionHash, watch);
    watches.markOutdated(watch);
  }

  void finishTurn() {
    if (!watchesByShard.isEmpty()) {
      watchesByShard.values().forEach(ShardWatches::startReads);
    }
  }

  void tick() {
    if (!watchesByShard.isEmpty()) {
      List.copyOf(watchesByShard.values()).forEach(ShardWatches::checkPollTimeout);
    }
    while (!activeWatches.isEmpty() && context.hasPassed(activeWatches.first().deadlineNanos)) {
      Watch watch = activeWatches.first();
      Response page = watch.emptyResponse != null ? watch.emptyResponse : watch.partialResponse;
      finishWatch(
          watch,
          page != null
              ? page
              : Messages.createRefusal(
                  RefusalCode.UNAVAILABLE,
                  "the request timed out before its first read was answered"
                      + context.describeDataLoss()));
    }
  }

  private void finishWatch(Watch watch, Response response) {
    if (!activeWatches.remove(watch)) {
      return;
    }
    ShardWatches watches = requireNonNull(watchesByShard.get(watch.shard));
    watches.watchesByPartitionHash.remove(watch.partitionHash, watch);
    watches.dueWatches.remove(watch);
    if (watches.watchesByPartitionHash.isEmpty()) {
      watchesByShard.remove(watches.shard);
    }
    sendResponse(watch, response);
  }

  private void sendResponse(Watch watch, Response response) {
    reusedResponse
        .reset(watch.request.getRequestId(), watch.request.getBodyCase())
        .setMessage(response);
    reusedResponse.setWaitedNanos(
        watch.emptyResponse == null ? 0 : context.getNowNanos() - watch.waitStartNanos);
    gateway.sendResponse(watch.sink, reusedResponse);
  }
}
