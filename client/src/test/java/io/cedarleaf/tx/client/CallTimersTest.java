package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CallTimersTest {
  @Test
  void findsTheDueCallsInSubmissionOrderAfterRandomUpdates() {
    var random = new SplittableRandom(1);
    var timers = new CallTimers();
    var expectedDueNanos = new LinkedHashMap<Call, Long>();
    for (int stepIndex = 0; stepIndex < 2_000; stepIndex++) {
      int action = expectedDueNanos.isEmpty() ? 0 : random.nextInt(7);
      if (action < 3) {
        var call = new Call(Request.getDefaultInstance(), ByteString.EMPTY, 0, 1);
        call.sequenceNumber = stepIndex;
        timers.addCall(call);
        expectedDueNanos.put(call, CallTimers.IMMEDIATELY);
      } else {
        Call call =
            List.copyOf(expectedDueNanos.keySet()).get(random.nextInt(expectedDueNanos.size()));
        if (action < 5) {
          timers.removeCall(call);
          expectedDueNanos.remove(call);
        } else {
          long dueNanos = random.nextLong(10);
          timers.setDueNanos(call, dueNanos);
          expectedDueNanos.put(call, dueNanos);
        }
      }
      long nowNanos = random.nextLong(10);
      assertThat(timers.findDueCalls(nowNanos))
          .isEqualTo(
              expectedDueNanos.entrySet().stream()
                  .filter(entry -> entry.getValue() <= nowNanos)
                  .map(Map.Entry::getKey)
                  .toList());
    }
  }
}
