package io.cedarleaf.tx.server.loop.messaging;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.server.frame.FrameCopy;
import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.FrameRecord;
import io.cedarleaf.tx.server.frame.FrameWriter;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.frame.RecordRoute;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopIdentity;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.Urgency;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks when frames leave and rounds start, on a clock that the test advances. */
final class BatchingTest {
  private static final int MAX_FRAME_RATE = 10_000;
  private static final int PEER_ID = 1;
  private static final int PEER_COUNT = 50;

  private final FakeEnvironment environment = new FakeEnvironment();
  private final List<FrameCopy> frames = environment.frames;
  private final List<FrameRecord> recordsToEachProcess = environment.recordsToEachProcess;
  private final TreeSet<Long> timerNanos = environment.timerNanos;
  private long roundTripNanos = MILLISECONDS.toNanos(2);
  private final LoopContext context =
      new LoopContext(
          new LoopIdentity(0, 0, 1, 1),
          FakeEnvironment.createMap(PEER_COUNT + 1),
          LoopOptions.DEFAULT.withMaxFrameRate(MAX_FRAME_RATE),
          environment,
          () -> {});
  private final FrameBudget budget = new FrameBudget(context);
  private final FrameBatcher frameBatcher = new FrameBatcher(context, environment, budget);
  private int nodeRequestCount;
  private final LoadGauge load = new LoadGauge(() -> nodeRequestCount);
  private final ReplicationPacer pacer = new ReplicationPacer(context, budget);

  @Test
  void sendsLazyMessageWithTheNextFrame() {
    sendRecord(PEER_ID, Urgency.LAZY);
    advanceTime(39);
    assertThat(frames).isEmpty();

    sendRecord(PEER_ID, Urgency.NORMAL);
    frameBatcher.flush();
    assertThat(frames).extracting(frame -> frame.records().size()).containsExactly(2);
  }

  @Test
  void sendsLazyMessageAloneAfterTimeout() {
    sendRecord(PEER_ID, Urgency.LAZY);
    advanceTime(40);
    assertThat(frames).hasSize(1);
  }

  @Test
  void keepsIntervalOfPeerExceptForUrgentAppend() {
    frameBatcher.observeFrame(PEER_ID, 5_000, /* hasPayload= */ true);
    sendRecord(PEER_ID, Urgency.NORMAL);
    frameBatcher.flush();
    sendRecord(PEER_ID, Urgency.NORMAL);
    sendRecord(PEER_ID, Urgency.NORMAL);
    frameBatcher.flush();
    assertThat(frames).hasSize(1);
    assertThat(timerNanos).containsExactly(MILLISECONDS.toNanos(5));

    sendRecord(PEER_ID, Urgency.IMMEDIATE);
    frameBatcher.flush();
    assertThat(frames).extracting(frame -> frame.records().size()).containsExactly(1, 3);
  }

  @Test
  void sendsBatchedReplyAfterAQuarterOfTheIntervalWithTheWaitingCalls() {
    frameBatcher.observeFrame(PEER_ID, 24_000, /* hasPayload= */ true);
    sendRecord(PEER_ID, Urgency.NORMAL);
    frameBatcher.flush();
    sendRecord(PEER_ID, Urgency.NORMAL);
    sendRecord(PEER_ID, Urgency.BATCHED_REPLY);
    advanceTime(4);
    assertThat(frames).hasSize(1);

    advanceTime(2);
    assertThat(frames).extracting(frame -> frame.records().size()).containsExactly(1, 2);
  }

  /** The 50 direct links need 4,167 frames a second at the longest delay. */
  @ParameterizedTest
  @CsvSource({"2700, true", "2900, false"})
  void usesTwoHopsOnlyIfDirectLinksFarExceedTheFrameRate(int maxFrameRate, boolean expected) {
    var limitedBudget =
        new FrameBudget(
            new LoopContext(
                context.getIdentity(),
                context.getMap(),
                LoopOptions.DEFAULT.withMaxFrameRate(maxFrameRate),
                environment,
                () -> {}));
    for (int tick = 1; tick <= 200; tick++) {
      for (int count = 0; count < 100; count++) {
        limitedBudget.countMessage();
        limitedBudget.countFrame();
      }
      environment.nowNanos += TickTimer.TICK_NANOS;
      limitedBudget.recordRoundTrip(MILLISECONDS.toNanos(4));
      limitedBudget.tick(tick);
    }

    assertThat(limitedBudget.getDelayNanos()).isEqualTo(FrameBudget.MAX_DELAY_NANOS);
    assertThat(limitedBudget.isAggregating()).isEqualTo(expected);
  }

  @Test
  void countsTheWaitOfEachPacedRecord() {
    frameBatcher.observeFrame(PEER_ID, 5_000, /* hasPayload= */ true);
    sendRecord(PEER_ID, Urgency.NORMAL);
    frameBatcher.flush();
    sendRecord(PEER_ID, Urgency.NORMAL);
    sendRecord(PEER_ID, Urgency.LAZY);
    advanceTime(2);
    sendRecord(PEER_ID, Urgency.NORMAL);
    advanceTime(3);

    Map<String, Long> counts = new HashMap<>();
    frameBatcher.addEventCounts(counts);
    assertThat(counts)
        .containsEntry("record_paced", 3L)
        .containsEntry("record_paced_micros", 5_000L + 3_000L);
  }

  @Test
  void holdsFrameRateAndReturnsToNoDelay() {
    sendToAllPeers(1_000);
    frames.clear();
    sendToAllPeers(1_000);
    assertThat(frames.size()).isBetween(MAX_FRAME_RATE * 8 / 10, MAX_FRAME_RATE * 11 / 10);
    assertThat(frames.getLast().intervalMicros()).isPositive();

    for (int millis = 0; millis < 1_000; millis++) {
      advanceTime(1);
    }
    assertThat(budget.getIntervalNanos()).isZero();
  }

  @Test
  void shortensTheDelayOnlyWhileCpuIsSpareAndNothingQueues() {
    assertThat(measureFrameRate(0.8, 12)).isLessThan(MAX_FRAME_RATE * 12 / 10);
    assertThat(measureFrameRate(0.4, 16)).isGreaterThan(MAX_FRAME_RATE * 5 / 2);
    assertThat(measureFrameRate(0.95, 8)).isLessThan(MAX_FRAME_RATE * 12 / 10);

    roundTripNanos = MILLISECONDS.toNanos(20);
    assertThat(measureFrameRate(0.4, 16)).isLessThan(MAX_FRAME_RATE * 12 / 10);
  }

  @ParameterizedTest
  @CsvSource({"100, 4, 7", "300, 20, 24"})
  void followsALongRoundTripOnlyIfTheLinksHaveMessagesToMerge(
      int linkMessageRate, int minMillis, int maxMillis) {
    roundTripNanos = MILLISECONDS.toNanos(20);
    for (int tick = 1; tick <= 1_000; tick++) {
      for (int count = 0; count < linkMessageRate * PEER_COUNT / 100; count++) {
        budget.countMessage();
      }
      for (int count = 0; count < 2 * MAX_FRAME_RATE / 100; count++) {
        budget.countFrame();
      }
      advanceTime(10);
      if (tick % 25 == 0) {
        budget.adjustDelayLimit(/* utilization= */ 0.4);
      }
    }
    assertThat(budget.getDelayNanos())
        .isBetween(MILLISECONDS.toNanos(minMillis), MILLISECONDS.toNanos(maxMillis));
  }

  @Test
  void neverDelaysRoundsBelowFrameRate() {
    for (int roundCount = 0; roundCount < 1_000; roundCount++) {
      assertThat(pacer.tryStartRound()).isTrue();
    }
  }

  @Test
  void spacesRoundsAboveFrameRate() {
    sendToAllPeers(1_000);
    timerNanos.clear();

    assertThat(startRounds()).isEqualTo(2);
    assertThat(timerNanos).containsExactly(environment.nowNanos + budget.getDelayNanos() / 4);
  }

  @Test
  void loneClientDoesNotMakeNodeBusy() {
    sampleLoad(1_000);
    assertThat(load.isBusy()).isTrue();
    sampleLoad(1);
    assertThat(load.isBusy()).isFalse();
  }

  @Test
  void limitsDelayToEightRoundTrips() {
    roundTripNanos = MICROSECONDS.toNanos(100);
    sendToAllPeers(1_000);

    assertThat(budget.getDelayNanos()).isBetween(6 * roundTripNanos, 10 * roundTripNanos);
  }

  @Test
  @DetectsMutation(
      name = "relay-each-process",
      rule = "A relay passes a notice of supersession to each process of its node.")
  void forwardsRecordWithItsOriginToEachProcess() {
    forwardRecord(PEER_ID);

    assertThat(frames.getFirst().records().getFirst().route())
        .isEqualTo(new RecordRoute(2, PEER_ID, 0));
    assertThat(recordsToEachProcess).hasSize(1);
  }

  @Test
  @DetectsMutation(
      name = "relay-separate-notice",
      rule = "A frame that takes both connections carries no call.")
  void sendsNoCallOnBothConnections() {
    sendRecord(PEER_ID, Urgency.NORMAL);
    forwardRecord(PEER_ID);
    sendRecord(PEER_ID, Urgency.NORMAL);
    frameBatcher.sendToEachProcess(PEER_ID, /* group= */ 0, new UnsafeBuffer(new byte[1]));
    sendRecord(PEER_ID, Urgency.IMMEDIATE);
    frameBatcher.flush();

    assertThat(recordsToEachProcess)
        .extracting(FrameRecord::kind)
        .containsExactly(RecordKind.RAFT, RecordKind.RAFT);
    assertThat(frames).flatExtracting(FrameCopy::records).hasSize(5);
  }

  @Test
  void dropsRecordForUnknownNode() {
    forwardRecord(PEER_COUNT + 1);

    assertThat(frames).isEmpty();
    assertThat(frameBatcher.getLinks()).isEmpty();
  }

  private void forwardRecord(int destinationId) {
    var writer = new FrameWriter(ByteBufAllocator.DEFAULT);
    writer.reserveRoutedRecord(RecordKind.RAFT, 0, 0, 2, destinationId, /* flags= */ 0);
    writer.markToEachProcess();
    ByteBuf frame = writer.finishFrame(2, 0);
    var reader = new FrameReader();
    reader.wrapFrame(frame);
    reader.readRecord();
    frameBatcher.forwardRecord(reader);
    frame.release();
    frameBatcher.flush();
  }

  private void sampleLoad(int requestCount) {
    nodeRequestCount = requestCount;
    for (int tick = 0; tick < 40; tick++) {
      load.tick(tick + 1);
    }
  }

  private void sendRecord(int nodeId, Urgency urgency) {
    frameBatcher.reserveRecord(nodeId, RecordKind.TRANSACTION, 0, 0, urgency);
  }

  private int startRounds() {
    int roundCount = 0;
    while (pacer.tryStartRound()) {
      roundCount++;
    }
    return roundCount;
  }

  /** Returns the frames per second in the last of intervalCount intervals of 250 ms. */
  private int measureFrameRate(double utilization, int intervalCount) {
    for (int interval = 0; interval < intervalCount; interval++) {
      frames.clear();
      sendToAllPeers(250);
      budget.adjustDelayLimit(utilization);
    }
    return 4 * frames.size();
  }

  /** Offers five times the frame rate. */
  private void sendToAllPeers(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      for (int nodeId = 1; nodeId <= PEER_COUNT; nodeId++) {
        sendRecord(nodeId, Urgency.NORMAL);
      }
      advanceTime(1);
    }
  }

  private void advanceTime(int millis) {
    environment.nowNanos += MILLISECONDS.toNanos(millis);
    if (environment.nowNanos % TickTimer.TICK_NANOS == 0) {
      budget.recordRoundTrip(roundTripNanos);
      budget.tick(environment.nowNanos / TickTimer.TICK_NANOS);
    }
    context.runTask(frameBatcher::flush);
  }
}
