package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ListFeedsRequest;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends each kind of request that can wait for an outage at a high rate, and expects prompt answers
 * to every kind of request that need not wait.
 */
class RequestIsolationTest extends ScriptedTest {
  private static final int HEALTHY_SHARD = 0;
  private static final int DEAD_SHARD = 3;
  private static final List<Integer> DEAD_NODE_IDS = List.of(3, 4);
  private static final int ENTRY_NODE_ID = 2;
  private static final String FEED_NAME = "feed";
  private static final ByteString SMALL_VALUE = ByteString.copyFromUtf8("value");
  private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[130 << 10]);

  /** The loop has at most 1,024 credits of each kind, and 48 MiB for all requests. */
  private static final TransactionOptions OPTIONS =
      new TransactionOptions(
          TransactionOptions.DEFAULT.snapshotLifetime(), 4_096, 48 << 20, 128, 72);

  private static final int ROUND_COUNT = 8;
  private static final int WAITING_REQUESTS_PER_ROUND = 120;
  private static final Duration MAX_LATENCY = Duration.ofMillis(500);

  /** What a request for a key waits for. */
  enum Blocker {
    DEAD_SHARD,
    KEY_INTENT,
    RANGE_INTENT
  }

  enum Kind {
    READ,
    STALE_READ,
    CROSS_SHARD_READ,
    SCAN,
    WATCH,
    COMMIT,
    LARGE_COMMIT,
    CROSS_SHARD_COMMIT,
    LARGE_CROSS_SHARD_COMMIT,
    RANGE_DELETION,
    STAGE,
    LARGE_STAGE,
    GET_STATUS,
    ABORT,
    INSPECT,
    MAINTENANCE,
    READ_FEED,
    LIST_FEEDS;

    boolean needsAllShards() {
      return this == READ_FEED || this == LIST_FEEDS;
    }

    boolean waitsForIntents() {
      return compareTo(RANGE_DELETION) <= 0;
    }
  }

  private long snapshot;

  static Stream<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      for (Blocker blocker : Blocker.values()) {
        if (blocker == Blocker.DEAD_SHARD || kind.waitsForIntents()) {
          cases.add(Arguments.of(kind, blocker));
        }
      }
    }
    return cases.stream();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void waitingRequestsDelayNoOthers(Kind waitingKind, Blocker blocker) {
    LoopOptions defaults = LoopOptions.DEFAULT;
    startCluster(
        ClusterConfig.create(5, 5)
            .withOptions(
                new LoopOptions(
                    OPTIONS,
                    defaults.raft(),
                    defaults.log(),
                    defaults.retention(),
                    defaults.maxStoreBacklogBytes(),
                    defaults.snapshotChunkBytes(),
                    defaults.batching(),
                    defaults.scrub())));
    Response feeds =
        execute(
            Request.newBuilder()
                .setCreateFeed(CreateFeedRequest.newBuilder().setName(FEED_NAME))
                .build());
    assertThat(feeds.hasFeedList()).as("%s", feeds).isTrue();
    snapshot = execute(createRead(HEALTHY_SHARD)).getReadResult().getSnapshot();
    Key watchedKey = createKey("watched", HEALTHY_SHARD);
    assertCommitted(
        execute(createCommit(HEALTHY_SHARD, Steps.put(watchedKey, SMALL_VALUE, Versions.ANY))));
    Key blockedKey =
        createKey("blocked", blocker == Blocker.DEAD_SHARD ? DEAD_SHARD : HEALTHY_SHARD);
    startOutage(
        blocker == Blocker.RANGE_INTENT
            ? Steps.deleteRange(ItemRange.ofPrefix(blockedKey.getPartition(), ""))
            : Steps.put(blockedKey, SMALL_VALUE, Versions.ANY));
    // Half of each load goes through one node, and half through the Java client.
    List<Function<Request, CompletableFuture<Response>>> senders =
        List.of(request -> cluster.sendRequest(ENTRY_NODE_ID, request), client::execute);

    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int index = 0; index < WAITING_REQUESTS_PER_ROUND; index++) {
        var _ = senders.get(index % 2).apply(createRequest(waitingKind, blockedKey));
        cluster.runFor(Duration.ofMillis(4));
      }
      Map<String, CompletableFuture<Response>> responsesByName = new LinkedHashMap<>();
      for (Kind kind : Kind.values()) {
        for (int index = 0; index < senders.size() && !kind.needsAllShards(); index++) {
          String name = "%s of sender %d in round %d".formatted(kind, index, round);
          Key key = kind == Kind.WATCH ? watchedKey : createKey(name, HEALTHY_SHARD);
          responsesByName.put(name, senders.get(index).apply(createRequest(kind, key)));
        }
      }
      cluster.runFor(MAX_LATENCY);
      responsesByName.forEach(RequestIsolationTest::assertSuccess);
    }
  }

  @Override
  @AfterEach
  void checkHistory() {
    DEAD_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.waitUntilReady();
    super.checkHistory();
  }

  /** Leaves an intent of step, whose home is DEAD_SHARD. */
  private void startOutage(Step step) {
    MessageRule replies =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    TransactionMessage.class, message -> message.hasType(MessageType.VALIDATED)));
    var _ = cluster.sendRequest(ENTRY_NODE_ID, createCommit(DEAD_SHARD, step));
    cluster.runFor(Duration.ofMillis(100));
    DEAD_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).kill());
    replies.stop();
    cluster.runFor(SECOND.multipliedBy(2));
  }

  private Key createKey(String partitionPrefix, int shard) {
    return Steps.key(cluster.findPartition(partitionPrefix, shard), "key");
  }

  /** The home of a staging or a cross-shard commit, or a second key, is on a healthy shard. */
  private Request createRequest(Kind kind, Key key) {
    int shard = cluster.getShardMap().getShard(key.getPartition());
    int otherShard = shard == HEALTHY_SHARD ? HEALTHY_SHARD + 1 : HEALTHY_SHARD;
    TransactionId id = client.generateId(key.getPartition());
    Step smallPut = Steps.put(key, SMALL_VALUE, Versions.ANY);
    Step largePut = Steps.put(key, LARGE_VALUE, Versions.ANY);
    var read = ReadRequest.newBuilder().addKeys(key);
    var scan = ScanRequest.newBuilder().setPartition(key.getPartition());
    var request = Request.newBuilder();
    Request.Builder filled =
        switch (kind) {
          case READ -> request.setRead(read);
          case STALE_READ -> request.setRead(read.setAllowStale(true));
          case CROSS_SHARD_READ -> request.setRead(read.addKeys(getKey(otherShard, "key")));
          case SCAN -> request.setScan(scan);
          case WATCH -> request.setScan(scan.setChangedSince(snapshot).setWaitMillis(5_000));
          case COMMIT -> createCommit(shard, smallPut).toBuilder();
          case LARGE_COMMIT -> createCommit(shard, largePut).toBuilder();
          case CROSS_SHARD_COMMIT -> createCommit(otherShard, smallPut).toBuilder();
          case LARGE_CROSS_SHARD_COMMIT -> createCommit(otherShard, largePut).toBuilder();
          case RANGE_DELETION ->
              createCommit(
                  otherShard, Steps.deleteRange(ItemRange.ofPrefix(key.getPartition(), "")))
                  .toBuilder();
          case STAGE, LARGE_STAGE ->
              request.setStage(
                  Steps.createStageRequest(0, List.of(kind == Kind.STAGE ? smallPut : largePut))
                      .setId(client.generateId(cluster.findPartition("p", otherShard))));
          case GET_STATUS -> request.setGetStatus(id);
          case ABORT -> request.setAbort(id);
          case INSPECT -> request.setInspect(InspectRequest.newBuilder().setId(id));
          case MAINTENANCE ->
              request.setMaintenance(
                  MaintenanceRequest.newBuilder().setShard(shard).setDescribe(true));
          case READ_FEED -> request.setReadFeed(ReadFeedRequest.newBuilder().setName(FEED_NAME));
          case LIST_FEEDS -> request.setListFeeds(ListFeedsRequest.getDefaultInstance());
        };
    return filled.setTimeoutMillis(10_000).build();
  }

  private static void assertSuccess(String name, CompletableFuture<Response> future) {
    assertThat(future).as(name).isCompleted();
    Response response = future.join();
    assertThat(response.hasRefusal()).as("%s: %s", name, response).isFalse();
    assertThat(
            response.hasOutcome() && response.getOutcome().getStatus() == TransactionStatus.UNKNOWN)
        .as("%s: %s", name, response)
        .isFalse();
    assertThat(response.getOutcome().getReason())
        .as(name)
        .isNotEqualTo(AbortReason.ABORT_REASON_UNAVAILABLE);
  }
}
