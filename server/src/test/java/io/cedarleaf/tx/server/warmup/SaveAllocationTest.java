package io.cedarleaf.tx.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.request.Caller;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Counts the bytes that the event loops of three nodes allocate for a save and two reads. */
@Timeout(120)
class SaveAllocationTest {
  /** The compiled code needs about 5,000. Leaves no room for a copy of a note. */
  private static final long BUDGET_BYTES = 8_000;

  private static final int NOTE_BYTES = 8 << 10;
  private static final int SAVES_PER_BATCH = 100;

  /** The first batches meet elections, and grow pools. A slow one includes periodic tasks. */
  private static final int MAX_BATCH_COUNT = 500;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void allocatesAtMostTheBudgetPerSave(@TempDir Path directory) throws Exception {
    try (var cluster = new WarmUpCluster()) {
      cluster.startNodes(directory, /* loopCount= */ 2, LoopOptions.DEFAULT);
      long minBytes = Long.MAX_VALUE;
      for (int index = 0; index < MAX_BATCH_COUNT && minBytes > BUDGET_BYTES; index++) {
        long startBytes = sumLoopAllocations();
        if (executeBatch(cluster)) {
          minBytes = Math.min(minBytes, (sumLoopAllocations() - startBytes) / SAVES_PER_BATCH);
        }
      }
      assertThat(minBytes).isBetween(1L, BUDGET_BYTES);
    }
  }

  /** Returns whether every request has succeeded. */
  private boolean executeBatch(WarmUpCluster cluster) throws IOException, InterruptedException {
    var batch = RequestBatch.newBuilder();
    for (int user = 0; user < SAVES_PER_BATCH; user++) {
      Key note = Steps.key("note-" + user, "body");
      Key counter = Steps.key("source-" + user, "uses");
      var commit =
          CommitRequest.newBuilder()
              .setId(
                  TransactionIds.generateId(
                      note.getPartition(), System.currentTimeMillis(), random))
              .addSteps(Steps.put(note, ByteString.copyFrom(new byte[NOTE_BYTES]), Versions.ANY))
              .addSteps(Steps.add(counter, 1))
              .addSteps(Steps.append(Steps.key("user-" + user, "log"), ByteString.fromHex("01")));
      batch
          .addRequests(Request.newBuilder().setRead(ReadRequest.newBuilder().addKeys(note)))
          .addRequests(Request.newBuilder().setRead(ReadRequest.newBuilder().addKeys(counter)))
          .addRequests(Request.newBuilder().setCommit(commit));
    }
    var pendingResponses = new CountDownLatch(batch.getRequestsCount());
    var failureCount = new AtomicInteger();
    cluster
        .getDispatcher(0)
        .executeBatch(
            Unpooled.wrappedBuffer(batch.build().toByteArray()),
            Caller.createInternal(/* grant= */ null),
            (response, _) -> {
              if (response.getMessage().getBodyCase() != Response.BodyCase.BODY_NOT_SET) {
                failureCount.incrementAndGet();
              }
              pendingResponses.countDown();
            });
    pendingResponses.await();
    if (failureCount.get() > 0) {
      // A starting node refuses at once.
      Thread.sleep(100);
    }
    return failureCount.get() == 0;
  }

  private static long sumLoopAllocations() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("loop-"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .sum();
  }
}
