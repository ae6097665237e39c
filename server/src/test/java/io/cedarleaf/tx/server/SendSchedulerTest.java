package io.cedarleaf.tx.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SendSchedulerTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private int sendCount;
  private final SendScheduler scheduler = new SendScheduler(channel.eventLoop(), () -> sendCount++);

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  @Test
  void sendsAtOnceWithFewUnansweredRequests() {
    scheduler.recordSend(1, SendScheduler.MIN_UNANSWERED_COUNT - 1);
    addResponse(2);
    assertThat(sendCount).isEqualTo(1);
  }

  @Test
  void sendsOnceQuarterOfUnansweredRequestsHasResponse() {
    scheduler.recordSend(10, 100);
    addResponse(34);
    assertThat(sendCount).isZero();
    addResponse(35);
    assertThat(sendCount).isEqualTo(1);
  }

  @Test
  void limitsDelayAfterLastSendAndThenSendsAtOnce() {
    scheduler.recordSend(10, 100);
    advanceTime(SendScheduler.MAX_DELAY_MICROS / 2);
    scheduler.recordSend(11, 100);
    addResponse(12);
    advanceTime(SendScheduler.MAX_DELAY_MICROS - 1);
    assertThat(sendCount).isZero();
    advanceTime(1);
    assertThat(sendCount).isEqualTo(1);

    addResponse(13);
    assertThat(sendCount).isEqualTo(2);
  }

  private void addResponse(long responseNumber) {
    scheduler.recordResponse(responseNumber, Runnable::run);
    channel.runPendingTasks();
  }

  private void advanceTime(long micros) {
    channel.advanceTimeBy(micros, MICROSECONDS);
    channel.runPendingTasks();
  }
}
