package io.cedarleaf.tx.transaction.gateway;

import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.transaction.maintenance.AbortDelays;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.runtime.ObservedTimestamps;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.state.ChangeCompactor;
import io.cedarleaf.tx.transaction.timestamp.TimestampClient;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a maintenance request to the shards that have its slots. That is one shard, unless it was
 * split after the client had counted the shards.
 */
record MaintenanceRouter(
    ProtocolContext context, ShardRpcClient rpcClient, TimestampClient timestampClient) {
  static void checkShard(MaintenanceRequest request, ShardMap shardMap) {
    int shardCount = request.getShardCount();
    // Such a client may have counted the shards before the split or after it.
    // mutation split-maintenance-needs-count: delete statement
    if (shardCount == 0 && shardMap.getShardCount() != shardMap.getInitialShardCount()) {
      throw InvalidRequestException.createInvalid(
          "the cluster's shards have been split, so shard_count must be set; use the commands of release 0.8.0 or later");
    }
    if (shardCount != 0 && !shardMap.hasHadShardCount(shardCount)) {
      throw new InvalidRequestException(
          shardCount > shardMap.getShardCount()
              ? RefusalCode.UNAVAILABLE
              : RefusalCode.INVALID_ARGUMENT,
          "shard_count is %d, but this node knows of %d shards"
              .formatted(shardCount, shardMap.getShardCount()));
    }
    Limits.checkLimit("shard", request.getShard(), getShardCount(request, shardMap) - 1);
  }

  /** A leader of release 0.8.0 would ignore the fields of the compact form. */
  static void checkBatchForm(ChangeBatch batch, ClusterMap map) {
    // mutation size-batch-gate: replace condition with `false`
    if (map.getVersions().getActive() < ClusterVersionNumbers.VERSION_2
        && batch.getTransactionsList().stream().anyMatch(ChangeCompactor::isCompact)) {
      throw new InvalidRequestException(
          RefusalCode.LIMIT_EXCEEDED,
          "a transaction's changes have follows_deletion or is_prefix, which a standby needs above the limit of %d bytes, but accepts only at cluster version 2; finalize its upgrade"
              .formatted(Limits.MAX_MESSAGE_BYTES));
    }
  }

  private static int getShardCount(MaintenanceRequest request, ShardMap shardMap) {
    return request.getShardCount() == 0 ? shardMap.getInitialShardCount() : request.getShardCount();
  }

  void startRequest(ClientRequest client) {
    long observedTimestamp = client.getMessage().getMaintenance().getObservedTimestamp();
    if (observedTimestamp == 0) {
      callShards(client);
      return;
    }
    timestampClient.fetchTimestamp(
        client::isActive,
        oracleTimestamp ->
            FeedGateway.runOrRefuse(
                client,
                () -> {
                  ObservedTimestamps.checkTimestamp(
                      observedTimestamp, oracleTimestamp, context.map);
                  callShards(client);
                }));
  }

  private void callShards(ClientRequest client) {
    MaintenanceRequest request = client.getMessage().getMaintenance();
    ShardMap shardMap = client.shardMap;
    // mutation split-maintenance-all-owners: replace statement with `List<Integer> shards =
    // List.of(client.shards[0]);`
    List<Integer> shards =
        shardMap.listShardsOfSlots(getShardCount(request, shardMap), request.getShard());
    List<Response> responses = new ArrayList<>();
    for (int shard : shards) {
      rpcClient.callSlots(
          shardMap,
          shard,
          () -> createCall(client),
          () -> client.isActive() && client.shardMap.equals(shardMap),
          reply -> {
            responses.add(reply.getResponse());
            if (shards.size() == 1 || reply.getResponse().hasRefusal()) {
              client.finish(reply.getResponse());
            } else if (responses.size() == shards.size()) {
              client.finish(mergeResponses(responses));
            }
          },
          () -> {
            client.updateShards();
            callShards(client);
          },
          client::markStalled);
    }
  }

  private Call createCall(ClientRequest client) {
    Call.Builder call = client.createCall();
    // A replica of release 0.8.0 would drop abort_delay, and so differ from the others.
    // mutation restore-abort-delay-gate: replace condition with `false`
    if (call.getRequest().getMaintenance().hasRestore()
        && context.map.getVersions().getActive() < ClusterVersionNumbers.VERSION_2) {
      boolean isIntact = call.getRequestChecksum() == Protos.computeChecksum(call.getRequest());
      AbortDelays.foldDelays(call.getRequestBuilder().getMaintenanceBuilder().getRestoreBuilder());
      if (isIntact) {
        call.setRequestChecksum(Protos.computeChecksum(call.getRequest()));
      }
    }
    return call.build();
  }

  private static Response mergeResponses(List<Response> responses) {
    Response.Builder merged = responses.getFirst().toBuilder();
    if (merged.hasBackupPage()) {
      List<BackupPage> pages = responses.stream().map(Response::getBackupPage).toList();
      return merged.setBackupPage(PageMerger.mergePages(pages, CursorScope::getPosition)).build();
    }
    merged
        .getMaintenanceStateBuilder()
        .setWritten(
            responses.stream().anyMatch(response -> response.getMaintenanceState().getWritten()))
        .setOutcomeHorizonMillis(
            responses.stream()
                .mapToLong(response -> response.getMaintenanceState().getOutcomeHorizonMillis())
                .max()
                .orElseThrow());
    return merged.build();
  }
}
