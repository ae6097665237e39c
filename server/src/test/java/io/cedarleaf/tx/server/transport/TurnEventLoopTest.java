package io.cedarleaf.tx.server.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TurnEventLoopTest {
  private final TurnEventLoop loop = Sockets.createTurnEventLoop("turns");

  @AfterEach
  void stopLoop() {
    loop.parent().shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
  }

  @Test
  void endsTheTurnAfterTheTasksThatOtherTasksAdd() throws InterruptedException {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    loop.execute(
        () -> {
          loop.scheduleTurnEnd(() -> events.add("end"));
          loop.execute(() -> loop.execute(() -> events.add("task")));
        });

    assertThat(List.of(events.take(), events.take())).containsExactly("task", "end");
  }

  @Test
  void runsConsecutiveTurnsWithoutInput() throws InterruptedException {
    var turns = new CountDownLatch(100);
    loop.execute(() -> runTurns(turns));

    assertThat(turns.await(30, SECONDS)).isTrue();
  }

  @Test
  void endsTurnsWhileTasksNeverRunOut() throws InterruptedException {
    var turns = new CountDownLatch(5);
    loop.execute(
        () -> {
          runTurns(turns);
          addTasks(turns);
        });

    assertThat(turns.await(30, SECONDS)).isTrue();
  }

  private void runTurns(CountDownLatch turns) {
    turns.countDown();
    if (turns.getCount() > 0) {
      loop.scheduleTurnEnd(() -> runTurns(turns));
    }
  }

  private void addTasks(CountDownLatch turns) {
    if (turns.getCount() > 0) {
      loop.execute(() -> addTasks(turns));
    }
  }
}
