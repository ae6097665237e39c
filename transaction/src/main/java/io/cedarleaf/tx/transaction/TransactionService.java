package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.ShardStore;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;
import java.util.Map;
import java.util.function.Consumer;

/** The transaction protocol on one event loop. Single-threaded and deterministic. */
public final class TransactionService {
  public static final long TICK_INTERVAL_NANOS = 10_000_000;

  public TransactionService(Environment environment, ClusterMap map, TransactionOptions options) {}

  /** Creates the state machine of a shard or the metadata group that this loop owns. */
  public GroupStateMachine addReplica(int group, ReplicatedLog log, ShardStore store) {
    throw new UnsupportedOperationException();
  }

  /** Returns the group to whose loop a request is best submitted. Any loop can serve it. */
  public static int getPreferredGroup(Request request, int shardCount) {
    throw new UnsupportedOperationException();
  }

  /** Validates and runs a client request. Calls callback exactly once, by the request's timeout. */
  public void submit(Request request, Consumer<Response> callback) {}

  public void receive(int sourceNodeId, TransactionMessage message) {}

  /** Must be called every TICK_INTERVAL_NANOS. */
  public void tick() {}

  /**
   * Must be called at the end of each loop turn, before proposals are taken and frames are sent.
   */
  public void finishTurn() {}

  /** Adds this loop's counts of protocol events to counts. */
  public void addEventCounts(Map<String, Long> counts) {}
}
