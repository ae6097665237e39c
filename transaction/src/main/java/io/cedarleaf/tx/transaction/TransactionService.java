package io.cedarleaf.tx.transaction;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.UnresolvedList;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.transaction.gateway.Gateway;
import io.cedarleaf.tx.transaction.gateway.ResponseSink;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.rpc.GroupReplica;
import io.cedarleaf.tx.transaction.rpc.MessageStructure;
import io.cedarleaf.tx.transaction.rpc.Messenger;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Environment;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.state.UnresolvedTransactions;
import io.cedarleaf.tx.transaction.timestamp.Oracle;
import io.cedarleaf.tx.transaction.timestamp.TimestampClient;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** The transaction protocol on one event loop. Single-threaded and deterministic. */
public final class TransactionService {
  public static final long TICK_INTERVAL_NANOS = 10_000_000;

  private final ProtocolContext context;
  private final Messenger messenger;
  private final ShardRpcClient rpcClient;
  private final TimestampClient timestampClient;
  private final Gateway gateway;
  private final Int2ObjectHashMap<GroupReplica> replicas = new Int2ObjectHashMap<>();
  private final UnsafeBuffer receivedBytes = BufferViews.createView();
  private final TransactionMessage receivedMessage = new TransactionMessage();
  private final MessageStructure messageStructure = new MessageStructure();
  private final LoopScratch scratch = new LoopScratch();
  private final BitSet groupsWithDataLoss = new BitSet();
  private int[] callCountsByGroup;

  public TransactionService(Environment environment, ClusterMap map, TransactionOptions options) {
    this.context = new ProtocolContext(environment, map, options);
    this.messenger =
        new Messenger(context, message -> handleMessage(environment.getNodeId(), message));
    this.callCountsByGroup = new int[context.shardMap.getGroupCount()];
    this.rpcClient = new ShardRpcClient(context, messenger);
    this.timestampClient = new TimestampClient(context, messenger);
    this.gateway = new Gateway(context, rpcClient, timestampClient);
  }

  /** Creates the state machine of a shard or the metadata group that this loop owns. */
  public GroupStateMachine addReplica(int group, ReplicatedLog log, ShardStore store) {
    GroupReplica replica =
        group == context.shardMap.getMetadataGroup()
            ? new Oracle(group, context, messenger, log, store)
            : new Shard(group, context, scratch, rpcClient, timestampClient, gateway, log, store);
    replicas.put(group, replica);
    callCountsByGroup = Ints.ensureCapacity(callCountsByGroup, group + 1, 0);
    return replica;
  }

  /** Forgets the state machine of group, which must not be leading. */
  public void removeReplica(int group) {
    GroupReplica removed = replicas.remove(group);
    if (removed != null) {
      removed.releaseCharges();
    }
    groupsWithDataLoss.clear(group);
  }

  /** While blocked is true, callers are told that data loss keeps group without a leader. */
  public void setBlockedByDataLoss(int group, boolean blocked) {
    groupsWithDataLoss.set(group, blocked);
  }

  /** Unless nodeId is negative, this loop serves nothing, and names that node as the cause. */
  public void setConflictingNodeId(int nodeId) {
    context.lossFence.setConflictingNodeId(nodeId);
  }

  /** Adopts a newer map. */
  public void updateMap(ClusterMap map) {
    context.map = map;
    context.shardMap = ShardMap.of(map).withSplitsOf(context.shardMap);
    context.deferTask(rpcClient::followSplits);
    timestampClient.updateRoute();
    rpcClient.forgetLostLeaders();
    replicas.values().forEach(GroupReplica::followMap);
    context.runDeferredTasks();
  }

  /** Returns what this loop's replicas hold of unfinished transactions that involve groups. */
  public UnresolvedList listUnresolvedTransactions(Set<Integer> groups) {
    Set<Integer> shards =
        groups.stream()
            .filter(context.shardMap::isShard)
            .map(context.shardMap::getShardOfGroup)
            .collect(Collectors.toSet());
    var transactions = new UnresolvedTransactions(context, shards);
    for (GroupReplica replica : replicas.values()) {
      if (replica instanceof Shard shard) {
        shard.addUnresolvedTransactions(transactions);
      }
    }
    return transactions.buildList();
  }

  public void updateLeader(int group, int leaderId, long term) {
    rpcClient.updateLeader(context.shardMap.getShardOfGroup(group), leaderId, term);
    context.runDeferredTasks();
  }

  public void reportNodeDown(int nodeId) {
    rpcClient.reportNodeDown(nodeId);
  }

  /**
   * Validates and runs a client request. Calls sink exactly once, by the request's timeout. The
   * bytes of request need to be valid during this call only.
   */
  public void submit(RequestView request, ResponseSink sink) {
    gateway.submit(request, sink);
  }

  /**
   * Decodes the {@link TransactionMessage} that fills buffer, and throws a RuntimeException if it
   * is malformed. Changes no state of the protocol.
   */
  public void checkMessage(DirectBuffer buffer) {
    receivedBytes.wrap(buffer);
    messageStructure.checkMessage(receivedMessage.wrap(receivedBytes), context.shardMap);
  }

  /** Handles the message that has just passed checkMessage. Keeps no reference to its bytes. */
  public void receiveCheckedMessage(int sourceNodeId) {
    // A loop that has missed a data loss may rely on lost leaders, including a lost oracle.
    // mutation loss-refuse-validation: replace condition with `true`
    // mutation loss-drop-reply: replace condition with `true`
    // mutation loss-timestamp-version: replace condition with `true`
    // mutation loss-earlier-abort: replace condition with `true`
    // mutation loss-separate-versions: replace condition with `true`
    if (context.acceptsLossVersion(receivedMessage.getLossVersion())) {
      handleMessage(sourceNodeId, receivedMessage);
    } else if (receivedMessage.getLossVersion() > context.map.getLossVersion()) {
      context.lossFence.reportMissedLoss(receivedMessage.getLossVersion());
    }
    BufferViews.clearView(receivedBytes);
    context.runDeferredTasks();
  }

  private void handleMessage(int sourceNodeId, TransactionMessage message) {
    if (!message.isReply()) {
      handleCall(sourceNodeId, message);
    } else if (message.getReply().hasDataLoss()) {
      context.dataLossReports.addReport(message.getGroup(), context.getNowNanos());
    } else if (message.getGroup() == context.shardMap.getMetadataGroup()) {
      if (!(replicas.get(message.getGroup()) instanceof Oracle oracle
          && oracle.receiveReply(message))) {
        timestampClient.receiveReply(sourceNodeId, message);
      }
    } else {
      rpcClient.receiveReply(sourceNodeId, message);
    }
    // mutation memory-message-body: delete statement
    message.releaseBody();
  }

  private void handleCall(int sourceNodeId, TransactionMessage message) {
    GroupReplica replica = replicas.get(message.getGroup());
    Responder responder =
        messenger.createResponder(sourceNodeId, message, replica == null ? 0 : replica.getTerm());
    if (needsDataLossReport(message)) {
      responder.sendReply(Reply.newBuilder().setDataLoss(Empty.getDefaultInstance()));
    }
    if (message.getType() == MessageType.RELAY_TIMESTAMP) {
      // The requester's timeout moves it to another relay, and its probes keep it there.
      if (sourceNodeId == context.environment.getNodeId() || !context.environment.isSlow()) {
        timestampClient.relayTimestamp(message, responder);
      }
    } else if (replica == null && message.getCall().hasGetClockReport()) {
      timestampClient.relayClockReport(responder);
    } else if (replica == null) {
      responder.sendNotLeader(-1);
    } else {
      callCountsByGroup[message.getGroup()]++;
      replica.handleCall(message, responder);
    }
  }

  private boolean needsDataLossReport(TransactionMessage call) {
    int group = call.getGroup();
    return call.getType() == MessageType.RELAY_TIMESTAMP
        ? context.dataLossReports.hasReport(group, context.getNowNanos())
        : (call.getCall().hasProbe() || call.getType() == MessageType.GET_TIMESTAMP)
            && groupsWithDataLoss.get(group);
  }

  /** Returns whether this loop gets no answer from the timestamp oracle. Thread-safe. */
  public boolean isIsolated() {
    return timestampClient.isIsolated();
  }

  /** Returns the number of client requests that have started and have no response yet. */
  public int getRequestCount() {
    return gateway.getRequestCount();
  }

  /** Returns the number of calls that the replica of group has received since the last poll. */
  public int pollCallCount(int group) {
    int count = callCountsByGroup[group];
    callCountsByGroup[group] = 0;
    return count;
  }

  /** Must be called every TICK_INTERVAL_NANOS. */
  public void tick() {
    scratch.releaseMemory();
    context.memory.tick();
    gateway.tick();
    rpcClient.tick();
    timestampClient.tick();
    replicas.values().forEach(GroupReplica::tick);
    context.runDeferredTasks();
  }

  /**
   * Must be called at the end of each loop turn, before proposals are taken and frames are sent.
   */
  public void finishTurn() {
    if (context.bulkWork.finishTurn(context.congestion.getLoad(), context.getNowNanos())) {
      context.environment.requestTurn(0);
    }
    context.resultPacer.finishTurn();
    do {
      context.runDeferredTasks();
      gateway.finishTurn();
      context.runDeferredTasks();
      finishShardTurns();
      timestampClient.finishTurn();
    } while (context.hasDeferredTasks());
  }

  private void finishShardTurns() {
    BitSet shards = context.unfinishedShards;
    for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
      shards.clear(shard);
      if (replicas.get(context.shardMap.getGroup(shard)) instanceof Shard replica) {
        replica.finishTurn();
      }
    }
  }

  /** Adds this loop's counts of protocol events to counts. */
  public void addEventCounts(Map<String, Long> counts) {
    context.addEventCounts(counts);
  }
}
