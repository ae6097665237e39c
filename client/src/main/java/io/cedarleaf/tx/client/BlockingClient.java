package io.cedarleaf.tx.client;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A blocking view of {@link CedartxClient}, which documents the methods. Throws their failures. */
public final class BlockingClient implements AutoCloseable {
  private final CedartxClient client;

  BlockingClient(CedartxClient client) {
    this.client = client;
  }

  /** Creates a client with default options from "HOST:PORT,...". */
  public static BlockingClient connect(String endpoints) {
    return CedartxClient.connect(endpoints).asBlocking();
  }

  public CedartxClient asAsync() {
    return client;
  }

  public Response execute(Request request) {
    return waitFor(() -> client.execute(request));
  }

  public TransactionId generateId(String partition) {
    return client.generateId(partition);
  }

  public TransactionId generateId(List<Step> steps) {
    return client.generateId(steps);
  }

  public Outcome commit(TransactionId id, List<Step> steps) {
    return waitFor(() -> client.commit(id, steps));
  }

  public ByteString stage(TransactionId id, int stepIndex, Step step) {
    return waitFor(() -> client.stage(id, stepIndex, step));
  }

  public List<ByteString> stage(
      TransactionId id, int firstIndex, List<Step> steps, Duration lifetime) {
    return waitFor(() -> client.stage(id, firstIndex, steps, lifetime));
  }

  public Outcome getStatus(TransactionId id) {
    return waitFor(() -> client.getStatus(id));
  }

  public Outcome abort(TransactionId id) {
    return waitFor(() -> client.abort(id));
  }

  public Outcome inspect(TransactionId id, boolean includeSteps) {
    return waitFor(() -> client.inspect(id, includeSteps));
  }

  public ReadResult read(List<Key> keys) {
    return waitFor(() -> client.read(keys));
  }

  public ReadResult read(ReadRequest request) {
    return waitFor(() -> client.read(request));
  }

  public KeyRecord readLogAfter(Key key, EntryPosition position) {
    return waitFor(() -> client.readLogAfter(key, position));
  }

  public ReadResult scan(ScanRequest request) {
    return waitFor(() -> client.scan(request));
  }

  public ClusterMap getClusterMap() {
    return waitFor(client::getClusterMap);
  }

  public BlockingFeedClient getFeeds() {
    return new BlockingFeedClient(this);
  }

  public NodeStatus getNodeStatus(String endpoint) {
    return waitFor(() -> client.getNodeStatus(endpoint));
  }

  public NodeStatus trustDisk(String endpoint) {
    return waitFor(() -> client.trustDisk(endpoint));
  }

  /** Like {@link CedartxClient#run}, with every run of body on the calling thread. */
  public <T extends @Nullable Object> T run(Function<BlockingTransaction, T> body) {
    return runWithTimestamp(body).value();
  }

  public <T extends @Nullable Object> RunResult<T> runWithTimestamp(
      Function<BlockingTransaction, T> body) {
    var runner = new TransactionRunner(client);
    while (true) {
      Transaction transaction = runner.beginTransaction();
      T result;
      try {
        result = body.apply(new BlockingTransaction(this, transaction));
      } catch (RuntimeException exception) {
        transaction.discardSteps();
        throw exception;
      }
      if (waitFor(() -> runner.commitOrWait(transaction))) {
        return runner.createResult(result);
      }
    }
  }

  public BlockingTransaction begin() {
    return new BlockingTransaction(this, client.begin());
  }

  public BlockingTransaction begin(TransactionId id) {
    return new BlockingTransaction(this, client.begin(id));
  }

  public BlockingTransaction resume(TransactionId id) {
    return new BlockingTransaction(this, waitFor(() -> client.resume(id)));
  }

  public BlockingTransaction resume(TransactionId id, int stepCount) {
    return new BlockingTransaction(this, waitFor(() -> client.resume(id, stepCount)));
  }

  @Override
  public void close() {
    client.close();
  }

  /** Ignores interruption, which would hide a commit's outcome. The deadline bounds the wait. */
  <T> T waitFor(Supplier<CompletableFuture<T>> operation) {
    client.getEnvironment().scheduler().checkBlockingAllowed();
    try {
      return operation.get().join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw exception;
    }
  }
}
