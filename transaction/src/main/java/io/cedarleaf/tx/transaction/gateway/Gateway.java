package io.cedarleaf.tx.transaction.gateway;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.wire.FeedRequests;
import io.cedarleaf.tx.api.wire.RequestValidator;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.transaction.rpc.PendingCall;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.timestamp.TimestampClient;
import java.util.ArrayList;
import java.util.List;

/** Accepts client requests, forwards them to shard leaders, and answers each by its deadline. */
public final class Gateway {
  private final ProtocolContext context;
  private final ShardRpcClient rpcClient;
  private final TimestampClient timestampClient;
  private final ReadSender readSender;
  private final Admission admission;
  private final BulkReadGate bulkReads;
  private final CommitTracer tracer;
  private final WatchTable watches;
  private final FeedGateway feeds;
  private final MaintenanceRouter maintenance;
  private final List<ClientRequest> requests = new ArrayList<>();
  private final ClientResponse reusedResponse = new ClientResponse();

  /** No started request times out before this. */
  private long earliestDeadlineNanos;

  private boolean hasRespondedSinceTick;

  public Gateway(
      ProtocolContext context, ShardRpcClient rpcClient, TimestampClient timestampClient) {
    this.context = context;
    this.rpcClient = rpcClient;
    this.timestampClient = timestampClient;
    this.readSender = new ReadSender(context, rpcClient, timestampClient);
    this.watches = new WatchTable(context, rpcClient, this);
    this.feeds = new FeedGateway(context, rpcClient, timestampClient);
    this.tracer = new CommitTracer(context);
    this.maintenance = new MaintenanceRouter(context, rpcClient, timestampClient);
    this.admission = new Admission(context, rpcClient, this::startRequest, this::evictRequest);
    this.bulkReads = new BulkReadGate(context, rpcClient, admission::addRequest);
    this.earliestDeadlineNanos = context.getNowNanos();
  }

  /** The bytes of request need to be valid during this call only. */
  public void submit(RequestView request, ResponseSink sink) {
    try {
      RequestValidator.validateRequest(request);
      if (request.getBodyCase() == Request.BodyCase.COMMIT
          && request.getCommit().getFingerprint() == 0) {
        request
            .getCommit()
            .setFingerprint(context.digester.computeFingerprint(request.getCommit()));
      }
      if (request.getBodyCase() == Request.BodyCase.MAINTENANCE) {
        MaintenanceRequest maintenance = request.decodeRequest().getMaintenance();
        MaintenanceRouter.checkShard(maintenance, context.shardMap);
        MaintenanceRouter.checkBatchForm(maintenance.getRestore().getApply(), context.map);
      }
    } catch (InvalidRequestException exception) {
      answerAtOnce(request, sink, Response.newBuilder().setRefusal(exception.toRefusal()));
      return;
    }
    if (request.getBodyCase() == Request.BodyCase.GET_CLUSTER_MAP) {
      ClusterMap map = context.map;
      if (map.getVersion() <= request.decodeRequest().getGetClusterMap().getKnownVersion()) {
        map =
            ClusterMap.newBuilder()
                .setClusterId(map.getClusterId())
                .setVersion(map.getVersion())
                .build();
      }
      answerAtOnce(
          request,
          sink,
          Response.newBuilder().setClusterMap(map).addAllLeaders(rpcClient.listMovedLeaders()));
      return;
    }
    if (Watch.isWatch(request)) {
      watches.addWatch(request.decodeRequest(), sink);
    } else {
      bulkReads.addRequest(new ClientRequest(context, this, request, sink));
    }
  }

  private void answerAtOnce(RequestView request, ResponseSink sink, Response.Builder body) {
    sendResponse(
        sink,
        reusedResponse
            .reset(request.getRequestId(), request.getBodyCase())
            .setMessage(body.build()));
  }

  private void startRequest(ClientRequest client) {
    client.activeIndex = requests.size();
    requests.add(client);
    if (client.deadlineNanos - earliestDeadlineNanos < 0) {
      earliestDeadlineNanos = client.deadlineNanos;
    }
    if (client.type == Request.BodyCase.READ) {
      new DistributedRead(readSender, client).start(timestampClient);
    } else if (FeedRequests.isFeedRequest(client.type)) {
      feeds.startRequest(client);
    } else if (client.type == Request.BodyCase.MAINTENANCE) {
      maintenance.startRequest(client);
    } else {
      rpcClient.startCall(client.shardMap, client.shards[0], new ForwardedCall(client));
    }
  }

  private void finishForwarded(ClientRequest client, Response response, boolean inDoubt) {
    // A refusal speaks for one send only. ID_REUSED and EXPIRED are final, so they speak for all.
    boolean hidesEarlierSend =
        inDoubt
            && response.hasRefusal()
            && response.getRefusal().getCode() != RefusalCode.ID_REUSED
            && response.getRefusal().getCode() != RefusalCode.EXPIRED;
    // mutation transaction-forwarding-doubt: replace condition with `hidesEarlierSend &&
    // client.type == Request.BodyCase.STAGE`
    // mutation transaction-staging-doubt: replace condition with `hidesEarlierSend && client.type
    // == Request.BodyCase.COMMIT`
    if (hidesEarlierSend
        && (client.type == Request.BodyCase.COMMIT || client.type == Request.BodyCase.STAGE)) {
      String cause =
          "an earlier send is unanswered, and a later one was refused: "
              + response.getRefusal().getMessage();
      client.finish(
          client.type == Request.BodyCase.COMMIT
              ? createUnknown(cause)
              : createStageInDoubt(cause));
    } else {
      client.finish(response);
    }
  }

  ClientResponse prepareResponse(ClientRequest client) {
    return reusedResponse.reset(client.requestId, client.type);
  }

  void finishRequest(ClientRequest client, ClientResponse response) {
    ClientRequest last = requests.getLast();
    requests.set(client.activeIndex, last);
    last.activeIndex = client.activeIndex;
    requests.removeLast();
    client.activeIndex = ClientRequest.NOT_ACTIVE;
    client.releaseBody();
    int leaderId = rpcClient.getLeaderId(client.shards[0]);
    if (!context.hasPassed(client.deadlineNanos) && leaderId != context.environment.getNodeId()) {
      response.setLeaderHint(client.shards[0], leaderId);
    }
    if (client.type == Request.BodyCase.COMMIT) {
      tracer.finishCommit(client, response, leaderId);
    }
    Response message = response.getMessage();
    client.releaseResult();
    sendResponse(client.sink, response);
    admission.releaseRequest(client, message);
  }

  void stallRequest(ClientRequest client) {
    context.countEvent(Event.REQUEST_STALLED);
    admission.stallRequest(client);
    client.sink.onStalled();
  }

  void sendResponse(ResponseSink sink, ClientResponse response) {
    response.setBatchDelayMicros(context.environment.getBatchDelayMicros());
    response.setIsolated(timestampClient.isIsolated());
    response.setAvoided(context.environment.isAvoided());
    hasRespondedSinceTick = true;
    sink.acceptResponse(response);
    response.clearBody();
  }

  public void finishTurn() {
    watches.finishTurn();
    readSender.finishTurn();
  }

  public int getRequestCount() {
    return requests.size();
  }

  public void tick() {
    context.congestion.recordTick(context.getNowNanos());
    bulkReads.tick();
    admission.tick();
    watches.tick();
    if (hasRespondedSinceTick || !requests.isEmpty()) {
      hasRespondedSinceTick = false;
      timestampClient.checkOracle();
    }
    if (!context.hasPassed(earliestDeadlineNanos)) {
      return;
    }
    earliestDeadlineNanos = context.getDeadlineNanos(Limits.MAX_TIMEOUT_MILLIS);
    long nowNanos = context.getNowNanos();
    List<ClientRequest> expired = new ArrayList<>();
    for (ClientRequest client : requests) {
      if (nowNanos - client.deadlineNanos >= 0) {
        expired.add(client);
      } else if (client.deadlineNanos - earliestDeadlineNanos < 0) {
        earliestDeadlineNanos = client.deadlineNanos;
      }
    }
    for (ClientRequest client : expired) {
      context.countEvent(Event.REQUEST_TIMED_OUT);
      client.finish(createTimeout(client));
    }
  }

  /** Ends a stalled request before its deadline. */
  private void evictRequest(ClientRequest client) {
    String cause =
        "other requests needed this one's memory while it was waiting for a shard that does not answer"
            + context.describeDataLoss();
    client.finish(
        switch (client.type) {
          case COMMIT -> createUnknown(cause);
          case STAGE -> createStageInDoubt(cause);
          default -> Messages.createRefusal(RefusalCode.UNAVAILABLE, cause);
        });
  }

  private Response createTimeout(ClientRequest client) {
    String dataLoss = context.describeDataLoss();
    return switch (client.type) {
      case COMMIT, GET_STATUS, ABORT ->
          createUnknown(
              "home shard %d did not report a final outcome in time%s"
                  .formatted(client.shards[0], dataLoss));
      case STAGE -> createStageInDoubt("the request timed out" + dataLoss);
      case CREATE_FEED, DELETE_FEED, ACKNOWLEDGE_FEED ->
          Messages.createRefusal(
              RefusalCode.UNAVAILABLE,
              "the request timed out%s; its outcome is unknown, and repeating it is harmless"
                  .formatted(dataLoss));
      default ->
          Messages.createRefusal(
              RefusalCode.UNAVAILABLE,
              "the request timed out: a shard, the home shard of an unsettled intent or the timestamp oracle did not answer"
                  + dataLoss);
    };
  }

  private static Response createStageInDoubt(String cause) {
    return Messages.createRefusal(
        RefusalCode.UNAVAILABLE,
        cause + "; the step may be staged, and staging it again is harmless");
  }

  private static Response createUnknown(String cause) {
    return Messages.createResponse(
        Outcome.newBuilder()
            .setStatus(TransactionStatus.UNKNOWN)
            .setMessage(cause + "; resend under the same ID, or ask for the status"));
  }

  /** Sends a request that one shard serves to that shard's leader. */
  private final class ForwardedCall extends PendingCall {
    private final ClientRequest client;
    private boolean hasMoved;

    ForwardedCall(ClientRequest client) {
      this.client = client;
    }

    @Override
    protected boolean isActive() {
      return client.isActive();
    }

    @Override
    protected void send() {
      if (client.type == Request.BodyCase.COMMIT) {
        sendCommit(client.getCommit(), client.getCallTimeoutMillis());
      } else {
        sendCall(client.createCall().build());
      }
    }

    @Override
    protected void onReply(TransactionMessage reply) {
      if (reply.getType() == MessageType.COMMITTED) {
        client.finishCommit(reply.getCommitTimestamp(), reply.getHotSlot());
      } else {
        finishForwarded(client, reply.getReply().getResponse(), isInDoubt() || hasMoved);
      }
    }

    @Override
    protected void onStalled() {
      client.markStalled();
    }

    @Override
    protected void onMoved() {
      hasMoved = true;
      client.updateShards();
      rpcClient.startCall(client.shardMap, client.shards[0], this);
    }
  }
}
