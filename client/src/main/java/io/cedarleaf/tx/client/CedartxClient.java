package io.cedarleaf.tx.client;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous client. It is thread-safe; use one per process.
 *
 * <p>Futures complete on the client's thread, so their callbacks must not block. They fail with a
 * {@link CedartxException} or an {@link InvalidRequestException}. Build steps with {@link Steps}.
 */
public final class CedartxClient implements AutoCloseable {
  private final ClientOptions options;
  private final ClientEnvironment environment;
  private final Dispatcher dispatcher;
  private final VersionScope versionScope;
  private volatile boolean isClosed;

  /** Creates a client that uses no thread, socket, clock or randomness but environment's. */
  public CedartxClient(ClientOptions options, ClientEnvironment environment) {
    this.options = options;
    this.environment = environment;
    dispatcher = new Dispatcher(options, environment);
    versionScope =
        new VersionScope(
            dispatcher::getClusterId,
            request -> options.interceptor().intercept(request, dispatcher::submit));
  }

  /** Creates a gRPC client with default options from "HOST:PORT,...". It connects on first use. */
  public static CedartxClient connect(String endpoints) {
    return connect(ClientOptions.create(Splitter.on(',').splitToList(endpoints)));
  }

  /** Creates a gRPC client. It connects on first use. */
  public static CedartxClient connect(ClientOptions options) {
    var scheduler = new SystemScheduler();
    return new CedartxClient(
        options,
        new ClientEnvironment(
            new GrpcTransport(scheduler, options.credentials()),
            scheduler,
            scheduler,
            new SplittableRandom(new SecureRandom().nextLong())));
  }

  /** Returns a blocking view of this client. */
  public BlockingClient asBlocking() {
    return new BlockingClient(this);
  }

  /** Returns the operations on change feeds. */
  public FeedClient getFeeds() {
    return new FeedClient(this);
  }

  /** Returns the scheduler on which futures complete. Its tasks must not block. */
  public Scheduler getScheduler() {
    return environment.scheduler();
  }

  /**
   * Executes any request, with routing and resends. The future never fails: every failure, local
   * ones included, is a refusal or an UNKNOWN outcome. A refused commit was not applied by this
   * call. A non-zero timeout_millis replaces the client's timeout; request_id is ignored.
   */
  public CompletableFuture<Response> execute(Request request) {
    return request.hasCreateFeed() || request.hasDeleteFeed()
        ? FeedClient.executeChange(request, versionScope::executeRequest)
        : versionScope.executeRequest(request);
  }

  /** Returns a new ID whose home is the shard of partition, which the transaction should write. */
  public TransactionId generateId(String partition) {
    synchronized (environment.random()) {
      return TransactionIds.generateId(
          partition, dispatcher.idClock.getEpochMillis(), environment.random());
    }
  }

  /**
   * Returns whether recent commits have shown that partition has a counter with many adds and
   * reads.
   */
  public boolean hasHotCounter(String partition) {
    return dispatcher.hotSlots.containsPartition(partition);
  }

  /**
   * Returns a new ID whose home is the shard of the first add to a hot counter, or else of the
   * first write, or else of the first step.
   */
  public TransactionId generateId(List<Step> steps) {
    for (Step step : steps) {
      if (step.getOperation() == Operation.ADD && hasHotCounter(step.getKey().getPartition())) {
        return generateId(step.getKey().getPartition());
      }
    }
    for (Step step : steps) {
      if (WriteOverlay.isWrite(step)) {
        return generateId(step.getKey().getPartition());
      }
    }
    return generateId(steps.isEmpty() ? "" : steps.get(0).getKey().getPartition());
  }

  /**
   * Commits steps atomically, at most once per id. Returns a COMMITTED outcome; any other outcome
   * is an {@link OutcomeException}. A refusal speaks only for this call, not for earlier calls.
   */
  public CompletableFuture<Outcome> commit(TransactionId id, List<Step> steps) {
    return commit(id, steps, 0);
  }

  /** Commits a rerun, with the priority of the first conflict's outcome. */
  public CompletableFuture<Outcome> commit(TransactionId id, List<Step> steps, long priority) {
    return executeCommit(id, steps, priority, Set.of())
        .thenApply(response -> Responses.requireCommitted(id, response));
  }

  /**
   * Like commit. The outcome, also that of an exception, has the time of each stage on the nodes.
   */
  public CompletableFuture<Outcome> commitWithTrace(TransactionId id, List<Step> steps) {
    var commit = CommitRequest.newBuilder().setId(id).addAllSteps(steps).setTrace(true);
    return execute(Request.newBuilder().setCommit(commit).build())
        .thenApply(response -> Responses.requireCommitted(id, response));
  }

  /** Stages step durably and returns its digest, for {@link Steps#staged} at stepIndex. */
  public CompletableFuture<ByteString> stage(TransactionId id, int stepIndex, Step step) {
    return stage(id, stepIndex, step, Duration.ZERO);
  }

  /** Stages step. The first staged step fixes the lifetime; zero selects the default. */
  public CompletableFuture<ByteString> stage(
      TransactionId id, int stepIndex, Step step, Duration lifetime) {
    return stage(id, stepIndex, List.of(step), lifetime).thenApply(digests -> digests.get(0));
  }

  /** Stages all of steps or none, at the indexes from firstIndex on, and returns their digests. */
  public CompletableFuture<List<ByteString>> stage(
      TransactionId id, int firstIndex, List<Step> steps, Duration lifetime) {
    return stage(id, firstIndex, steps, lifetime, /* indexInferred= */ false, Set.of());
  }

  CompletableFuture<List<ByteString>> stage(
      TransactionId id,
      int firstIndex,
      List<Step> steps,
      Duration lifetime,
      boolean indexInferred,
      Set<Integer> boundaryIndexes) {
    if (steps.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    int lifetimeSeconds = Math.toIntExact(lifetime.plusMillis(999).toSeconds());
    StageRequest.Builder stage =
        Steps.createStageRequest(firstIndex, steps)
            .setId(id)
            .setIndexInferred(indexInferred)
            .addAllBoundaryIndexes(boundaryIndexes)
            .setLifetimeSeconds(lifetimeSeconds);
    return executeOrThrow(Request.newBuilder().setStage(stage))
        .thenApply(
            response -> {
              if (response.hasOutcome()) {
                throw Responses.createException(id, response.getOutcome());
              }
              return Steps.splitDigests(response.getDigest());
            });
  }

  /** Returns COMMITTED or ABORTED. Waits briefly for a running commit, then aborts id. */
  public CompletableFuture<Outcome> getStatus(TransactionId id) {
    return executeForOutcome(id, Request.newBuilder().setGetStatus(id));
  }

  /** Aborts id unless it has committed. Returns COMMITTED or ABORTED. */
  public CompletableFuture<Outcome> abort(TransactionId id) {
    return executeForOutcome(id, Request.newBuilder().setAbort(id));
  }

  /** Returns the status record, which may be OPEN or NOT_FOUND, and changes nothing. */
  public CompletableFuture<Outcome> inspect(TransactionId id, boolean includeSteps) {
    return executeForOutcome(
        id,
        Request.newBuilder()
            .setInspect(InspectRequest.newBuilder().setId(id).setIncludeSteps(includeSteps)));
  }

  /** Reads keys at one new snapshot. */
  public CompletableFuture<ReadResult> read(List<Key> keys) {
    return read(ReadRequest.newBuilder().addAllKeys(keys).build());
  }

  public CompletableFuture<ReadResult> read(ReadRequest request) {
    ReadRequest resolved;
    try {
      resolved = PagedRead.resolveCursor(request);
    } catch (InvalidRequestException e) {
      return CompletableFuture.failedFuture(e);
    }
    return executeOrThrow(Request.newBuilder().setRead(resolved))
        .thenApply(Response::getReadResult);
  }

  /**
   * Reads one page of a log's oldest entries after position, which may be {@link
   * EntryPositions#START}.
   */
  public CompletableFuture<KeyRecord> readLogAfter(Key key, EntryPosition position) {
    return read(ReadRequest.newBuilder().addKeys(key).setAfter(position).build())
        .thenApply(result -> result.getRecords(0));
  }

  /** Returns one page of a partition's items. Only the last page can be empty. */
  public CompletableFuture<ReadResult> scan(ScanRequest request) {
    return executeOrThrow(Request.newBuilder().setScan(request))
        .thenApply(Response::getReadResult)
        .thenCompose(
            page ->
                page.getRecordsCount() > 0 || page.getCursor().isEmpty()
                    ? CompletableFuture.completedFuture(page)
                    : scan(request.toBuilder().setCursor(page.getCursor()).build()));
  }

  /** Fetches the cluster map from any node. */
  public CompletableFuture<ClusterMap> getClusterMap() {
    return executeOrThrow(
            Request.newBuilder().setGetClusterMap(ClusterMapRequest.getDefaultInstance()))
        .thenApply(Response::getClusterMap);
  }

  /** Asks the node at endpoint, once, over a gRPC connection of its own. */
  public CompletableFuture<NodeStatus> getNodeStatus(String endpoint) {
    return GrpcAdmin.getNodeStatus(endpoint, getBoundOptions());
  }

  /** Declares the disk of the node at endpoint current. This can lose confirmed writes. */
  public CompletableFuture<NodeStatus> trustDisk(String endpoint) {
    return GrpcAdmin.trustDisk(endpoint, getBoundOptions());
  }

  /**
   * Runs body in a transaction, commits it and returns body's result. After a conflict, runs body
   * again in a new transaction, until runTimeout or until one condition has failed twice. body must
   * not commit or have other side effects.
   */
  public <T> CompletableFuture<T> run(Function<Transaction, ? extends CompletionStage<T>> body) {
    return new TransactionRunner(this).run(body, Function.<T>identity());
  }

  /** Like {@link #run}, and also returns the commit timestamp. */
  public <T> CompletableFuture<RunResult<T>> runWithTimestamp(
      Function<Transaction, ? extends CompletionStage<T>> body) {
    var runner = new TransactionRunner(this);
    return runner.<T, RunResult<T>>run(body, runner::createResult);
  }

  /** Starts a transaction that the caller commits. It is not rerun. */
  public Transaction begin() {
    return new Transaction(this, null, 0);
  }

  /** Starts a transaction under an unused ID of the caller's choice. */
  public Transaction begin(TransactionId id) {
    return new Transaction(this, id, 0);
  }

  /**
   * Continues a transaction that any process has staged. Fails with an {@link OutcomeException} if
   * it is final, and with STEP_MISSING if it is unknown or its step indexes have a gap.
   *
   * <p>New steps follow all staged steps, so a retry cannot be told from a further step. Writes
   * that could repeat those of an earlier resume therefore fail with {@link
   * AmbiguousResumeException}. Code that stages should call {@link #resume(TransactionId, int)}.
   */
  public CompletableFuture<Transaction> resume(TransactionId id) {
    return inspect(id, true)
        .thenApply(outcome -> Transaction.restore(this, id, outcome, OptionalInt.empty()));
  }

  /**
   * Continues a transaction after its first stepCount steps, as {@link
   * Transaction#getStagedStepCount} returned it. A retry stages its steps at the same indexes, so
   * they apply once; other steps at those indexes fail with ID_REUSED.
   */
  public CompletableFuture<Transaction> resume(TransactionId id, int stepCount) {
    Preconditions.checkArgument(stepCount > 0, "stepCount=%s must be positive", stepCount);
    return inspect(id, true)
        .thenApply(outcome -> Transaction.restore(this, id, outcome, OptionalInt.of(stepCount)));
  }

  /** Closes the connections. Outstanding requests end as unknown or unavailable. */
  @Override
  public void close() {
    isClosed = true;
    dispatcher.close();
  }

  VersionScope getVersionScope() {
    return versionScope;
  }

  boolean isClosed() {
    return isClosed;
  }

  ClientOptions getOptions() {
    return options;
  }

  ClientEnvironment getEnvironment() {
    return environment;
  }

  CompletableFuture<Response> executeCommit(
      TransactionId id, List<Step> steps, long priority, Set<Integer> boundaryIndexes) {
    return execute(
        Request.newBuilder()
            .setCommit(
                CommitRequest.newBuilder()
                    .setId(id)
                    .addAllSteps(steps)
                    .setPriority(priority)
                    .addAllBoundaryIndexes(boundaryIndexes))
            .build());
  }

  /** Returns the ID of the only cluster that can serve this client, or null while it is unknown. */
  public @Nullable String getClusterId() {
    return dispatcher.getClusterId();
  }

  private ClientOptions getBoundOptions() {
    return options.withClusterId(dispatcher.getClusterId());
  }

  private CompletableFuture<Response> executeOrThrow(Request.Builder request) {
    return execute(request.build()).thenApply(Responses::requireAccepted);
  }

  private CompletableFuture<Outcome> executeForOutcome(TransactionId id, Request.Builder request) {
    return execute(request.build()).thenApply(response -> Responses.requireKnown(id, response));
  }
}
