package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Ten commits of 3 KB a second use half of an uplink of 500 kbit/s. */
class SlowUplinkTest {
  private static final long NANOS_PER_BYTE = 16_000;

  private final FakeCluster cluster = new FakeCluster();
  private final Uplink uplink = new Uplink();
  private final CedartxClient client =
      new CedartxClient(
          ClientOptions.create(List.of("n:0", "n:1", "n:2")),
          new ClientEnvironment(uplink, cluster, cluster, new Random(1)));
  private int transactionCount;

  @Test
  void recoversFromAStall() {
    cluster.handler = request -> FakeCluster.COMMITTED;
    assertThat(runLoad(/* seconds= */ 10)).isGreaterThan(90);

    uplink.stallNanos = 10_000_000_000L;
    runLoad(/* seconds= */ 120);

    assertThat(runLoad(/* seconds= */ 10)).isGreaterThan(90);
  }

  /** Returns how many of its commits have succeeded by its end. */
  private int runLoad(int seconds) {
    var steps = List.of(Steps.append(FakeCluster.NOTE, ByteString.copyFrom(new byte[3_000])));
    var commitCount = new AtomicInteger();
    for (int index = 0; index < 10 * seconds; index++) {
      var unused =
          client
              .commit(TransactionIds.createId(1, ++transactionCount), steps)
              .thenRun(commitCount::incrementAndGet);
      cluster.advanceMillis(100);
    }
    return commitCount.get();
  }

  /**
   * Serves the connections in turn. Like GrpcTransport, it sends batches of about 32 KiB, and drops
   * the requests of completed calls.
   */
  private final class Uplink implements Transport {
    private final Map<String, Queue<SerializedRequest>> queues = new LinkedHashMap<>();
    private boolean isSending;
    private long stallNanos;

    @Override
    public void start(Listener listener) {
      cluster.start(listener);
    }

    @Override
    public void send(String endpoint, List<Request> requests) {
      throw new UnsupportedOperationException("the client calls sendSerialized");
    }

    @Override
    public void sendSerialized(String endpoint, List<SerializedRequest> requests) {
      queues.computeIfAbsent(endpoint, unused -> new ArrayDeque<>()).addAll(requests);
      if (!isSending) {
        sendNextBatch();
      }
    }

    @Override
    public void disconnect(String endpoint) {
      queues.remove(endpoint);
    }

    private void sendNextBatch() {
      isSending = !queues.isEmpty();
      if (!isSending) {
        return;
      }
      String endpoint = queues.keySet().iterator().next();
      Queue<SerializedRequest> queue = queues.remove(endpoint);
      queue.removeIf(request -> cluster.listener.isCallCompleted(request.callNumber()));
      var batch = new ArrayList<SerializedRequest>();
      int sizeBytes = 0;
      while (!queue.isEmpty() && sizeBytes < 32 << 10) {
        sizeBytes += queue.peek().bytes().size();
        batch.add(queue.remove());
      }
      if (!queue.isEmpty()) {
        queues.put(endpoint, queue);
      }
      cluster.schedule(
          stallNanos + sizeBytes * NANOS_PER_BYTE,
          () -> {
            cluster.sendSerialized(endpoint, batch);
            sendNextBatch();
          });
      stallNanos = 0;
    }
  }
}
