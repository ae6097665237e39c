package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.cedarleaf.tx.client.EndpointHealth.Action;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the event sequences that the TypeScript client passes too. */
class EndpointHealthTest {
  private final Map<String, EndpointHealth> endpoints = new HashMap<>();

  static Stream<String> readSequences() throws IOException {
    String text = Files.readString(Path.of("../clients/endpoint-health.txt"));
    return Splitter.on("\n\n").splitToStream(text).skip(1);
  }

  @ParameterizedTest(name = "sequence {index}")
  @MethodSource("readSequences")
  @DetectsMutation(
      name = "client-probe-round-trip",
      rule = "A probe's timeout grows with the round trip of the last one.")
  void followsSequence(String sequence) {
    for (String line : sequence.lines().filter(each -> !each.startsWith("#")).toList()) {
      String event = line.substring(0, line.indexOf(" -> "));
      List<String> words = Splitter.on(' ').splitToList(event);
      EndpointHealth health = getEndpoint(words.get(1));
      String result = applyEvent(health, words, parseNanos(words.get(0)));
      assertThat((event + " -> " + health.getState() + " " + result).strip()).isEqualTo(line);
    }
  }

  private String applyEvent(EndpointHealth health, List<String> words, long nowNanos) {
    switch (words.get(2)) {
      case "send" -> health.recordSend(nowNanos);
      case "reply" -> health.recordReply(words.get(3).equals("degraded"), nowNanos);
      case "progress" -> health.recordProgress(nowNanos);
      case "round-trip" -> health.recordRoundTrip(parseNanos(words.get(3)));
      case "failure" -> health.recordFailure(/* retryDelayNanos= */ 0, nowNanos);
      case "move" -> {
        return health.shouldMoveCallsTo(getEndpoint(words.get(3))) ? "MOVE" : "STAY";
      }
      case "poll" -> {
        Action action = health.pollAction(parseNanos(words.get(3)), nowNanos);
        if (action == Action.PROBE) {
          health.recordProbe(nowNanos);
        } else if (action == Action.RECONNECT) {
          health.recordFailure(/* retryDelayNanos= */ 0, nowNanos);
        }
        return action.name();
      }
      default -> throw new IllegalArgumentException("unknown event " + words.get(2));
    }
    return "";
  }

  private EndpointHealth getEndpoint(String name) {
    return endpoints.computeIfAbsent(
        name, unused -> new EndpointHealth(EndpointHealth.RECONNECT_TIMEOUT_NANOS));
  }

  private static long parseNanos(String millis) {
    return Long.parseLong(millis) * 1_000_000;
  }
}
