package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.proto.RefusalCode.LIMIT_EXCEEDED;
import static io.cedarleaf.tx.api.proto.TransactionStatus.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cost and the size of results at the limits of a request. */
class LargeRequestTest extends Scenario {
  @Override
  long getBudgetBytes() {
    return 1L << 30;
  }

  private static final int SMALL_STEP_COUNT = 500;

  @Test
  void overlappingRangeChecksBesidePutsAllocateLinearly() {
    assertLinearAllocation(
        3_000,
        stepCount -> {
          long snapshot = takeSnapshot();
          Filter replies = holdValidatedReplies(PARTICIPANT);
          PendingResponse writer =
              startCommit(
                  HOME,
                  createSteps(
                      stepCount, index -> put(createKey(PARTICIPANT, "item" + index), NEW, ANY)));
          cluster.advanceMillis(10);
          PendingResponse checker =
              startCommit(
                  PARTICIPANT,
                  createSteps(
                      stepCount,
                      index -> checkRange(KEY.getPartition(), "item", snapshot - index)));
          replies.release();
          writer.awaitCommit();
          checker.awaitConflict();
        });
  }

  @Test
  void stagingStepByStepAllocatesLinearly() {
    assertLinearAllocation(
        Limits.MAX_STEP_COUNT,
        stepCount -> {
          var transactionId = createId(HOME);
          TestNode gateway = cluster.addStaleGateway();
          for (int index = 0; index < stepCount; index++) {
            var stage =
                Steps.createStageRequest(index, List.of(add(KEY, index))).setId(transactionId);
            assertThat(
                    submit(gateway, Request.newBuilder().setStage(stage))
                        .awaitResponse()
                        .hasDigest())
                .isTrue();
          }
          startCommit(
                  transactionId, createSteps(stepCount, index -> createReference(add(KEY, index))))
              .awaitCommit();
        });
  }

  @Test
  void activeCountersCountTowardTheResultLimit() {
    Key counter = createKey(PARTICIPANT, "c".repeat(4_000));
    commit(PARTICIPANT, put(KEY, ByteString.copyFrom(new byte[7 << 20]), ANY));
    for (int count = 0; count < 40; count++) {
      commit(PARTICIPANT, add(counter, 1));
    }
    List<Key> keys = new ArrayList<>(Collections.nCopies(6_000, counter));
    keys.addAll(Collections.nCopies(4, KEY));

    startRead(keys.toArray(Key[]::new)).awaitRefusal(LIMIT_EXCEEDED);
  }

  @Test
  void resultLimitIsTheSameOnOneShardAndAcrossShards() {
    for (Key key : List.of(KEY, OTHER_KEY)) {
      byte[] value = new byte[Limits.MAX_RESULT_BYTES / 4 - Steps.getSizeBytes(key)];
      commit(HOME, put(key, ByteString.copyFrom(value), ANY));
    }

    assertThat(startRead(KEY, KEY, KEY, KEY).awaitRead().getRecordsCount()).isEqualTo(4);
    assertThat(startRead(KEY, OTHER_KEY, KEY, KEY).awaitRead().getRecordsCount()).isEqualTo(4);
    startRead(KEY, OTHER_KEY, KEY, KEY, HOME_KEY).awaitRefusal(LIMIT_EXCEEDED);
  }

  @Test
  void largeResultsArePacedAndChargedWhileSmallOnesPass() {
    ByteString value = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
    commit(PARTICIPANT, put(KEY, value, ANY));
    List<PendingResponse> reads = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      // Equal reads would share one call.
      reads.add(startRead(KEY, createKey(PARTICIPANT, "absent" + index)));
    }

    startRead(createKey(PARTICIPANT, "small")).awaitRead();
    cluster.advanceMillis(100);
    assertThat(reads.stream().filter(PendingResponse::isDone).count()).isBetween(1L, 5L);
    assertThat(sumLoadCharges()).isGreaterThan(15L * value.size());

    for (PendingResponse read : reads) {
      assertThat(read.awaitRead().getRecords(0).getValue()).isEqualTo(value);
    }
    assertThat(sumLoadCharges()).isZero();
  }

  @Test
  void inspectionOfLongKeysFitsInOneMessage() {
    Step step = add(createKey(PARTICIPANT, "k".repeat(4_000)), 1);
    startStage(0, Collections.nCopies(6_500, step)).awaitResponse();

    Outcome outcome = startInspect().awaitOutcome(OPEN);
    assertThat(outcome.getSerializedSize()).isLessThan(Limits.MAX_MESSAGE_BYTES);
    assertThat(outcome.getStagedSteps(6_499).getStep()).isEqualTo(step);
  }

  private long sumLoadCharges() {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.getMemoryBudget().getUsedBytes(Use.LOADS))
        .sum();
  }

  private static Step[] createSteps(int stepCount, IntFunction<Step> factory) {
    return IntStream.range(0, stepCount).mapToObj(factory).toArray(Step[]::new);
  }

  /** The small run comes first, so the compiler can only lower the figure of the large one. */
  private static void assertLinearAllocation(int stepCount, IntConsumer workload) {
    workload.accept(SMALL_STEP_COUNT);
    long smallBytes = measureBytesPerStep(SMALL_STEP_COUNT, workload);
    long largeBytes = measureBytesPerStep(stepCount, workload);
    assertThat(largeBytes).as("bytes per step").isLessThan(2 * smallBytes);
  }

  private static long measureBytesPerStep(int stepCount, IntConsumer workload) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    workload.accept(stepCount);
    return (threads.getCurrentThreadAllocatedBytes() - startBytes) / stepCount;
  }
}
