package io.cedarleaf.tx.transaction.gateway;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.timestamp.TickClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads keys from their shards at one snapshot, and merges the results. */
final class DistributedRead {
  private final ReadSender sender;
  private final TickClient ticks;
  private final ClientRequest client;
  private final Consumer<Response> callback;
  private final ReadRequest read;

  /** For each shard, the indexes of its keys in the request. */
  private final Map<Integer, List<Integer>> indexesByShard = new TreeMap<>();

  private final KeyRecord[] records;
  private int pendingShardCount;
  private long resultBytes;

  /** Counts restarts at an older snapshot, so that replies for the previous one are ignored. */
  private int generation;

  DistributedRead(
      ReadSender sender, TickClient ticks, ClientRequest client, Consumer<Response> callback) {
    this.sender = sender;
    this.ticks = ticks;
    this.client = client;
    this.callback = callback;
    this.read = client.getRead().decode();
    this.records = new KeyRecord[client.shards.length];
    for (int index = 0; index < client.shards.length; index++) {
      indexesByShard.computeIfAbsent(client.shards[index], _ -> new ArrayList<>(1)).add(index);
    }
  }

  void start() {
    if (read.getSnapshot() != 0 || indexesByShard.size() == 1) {
      readAt(read.getSnapshot());
    } else {
      ticks.fetchTick(client::isActive, this::readAt);
    }
  }

  /** With snapshot 0, the only shard chooses it. */
  private void readAt(long snapshot) {
    int startedGeneration = ++generation;
    pendingShardCount = indexesByShard.size();
    resultBytes = 0;
    indexesByShard.forEach(
        (shard, indexes) -> {
          ReadRequest.Builder part =
              read.toBuilder()
                  .clearKeys()
                  .setSnapshot(snapshot)
                  .setAllowStale(read.getAllowStale() && read.getSnapshot() == 0);
          indexes.forEach(index -> part.addKeys(read.getKeys(index)));
          sender.sendRead(
              shard,
              part.build(),
              new ReadSender.Part(
                  client,
                  () -> client.isActive() && generation == startedGeneration,
                  reply -> receiveReply(indexes, reply)));
        });
  }

  private void receiveReply(List<Integer> indexes, Reply reply) {
    if (reply.hasBlockedTimestamp()) {
      readAt(reply.getBlockedTimestamp() - 1);
      return;
    }
    if (reply.getResponse().hasRefusal() || indexesByShard.size() == 1) {
      callback.accept(reply.getResponse());
      return;
    }
    ReadResult result = reply.getResponse().getReadResult();
    for (int position = 0; position < indexes.size(); position++) {
      KeyRecord keyRecord = result.getRecords(position);
      records[indexes.get(position)] = keyRecord;
      resultBytes += keyRecord.getSerializedSize();
    }
    if (resultBytes > Limits.MAX_RESULT_BYTES) {
      callback.accept(
          Messages.createRefusal(
              RefusalCode.LIMIT_EXCEEDED,
              "the result exceeds the limit of %d bytes; read fewer keys or log entries"
                  .formatted(Limits.MAX_RESULT_BYTES)));
    } else if (--pendingShardCount == 0) {
      ReadResult.Builder merged =
          ReadResult.newBuilder()
              .setSnapshot(result.getSnapshot())
              .addAllRecords(Arrays.asList(records));
      callback.accept(Response.newBuilder().setReadResult(merged).build());
    }
  }
}
