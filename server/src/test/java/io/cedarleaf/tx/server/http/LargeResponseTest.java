package io.cedarleaf.tx.server.http;

import static io.cedarleaf.tx.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.server.http.HttpFixture.Reply;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The memory that a large response takes, with a budget of 192 MiB. */
class LargeResponseTest {
  private static final byte[] SCAN = "{\"partition\": \"p\"}".getBytes(UTF_8);
  private static final int VALUE_BYTES = 8 << 20;

  @AutoClose private final HttpFixture fixture;

  LargeResponseTest() throws IOException {
    fixture = new HttpFixture();
  }

  @Test
  void sendsALegalResultWhoseJsonExceedsTheBudget() throws Exception {
    setZeroValues(4);
    try (var socket = fixture.startRequest("POST /v1/scan", SCAN.length, SCAN)) {
      var input = socket.getInputStream();
      String head = new String(input.readNBytes(500), UTF_8);
      assertThat(head).startsWith("HTTP/1.1 200");
      long length = Long.parseLong(head.replaceAll("(?s).*content-length: (\\d+).*", "$1"));
      assertThat(length).isGreaterThan(fixture.budget.getLimitBytes());

      long remainingBytes = length - (500 - head.indexOf("\r\n\r\n") - 4);
      input.skipNBytes(remainingBytes - 10);
      assertThat(new String(input.readNBytes(10), UTF_8)).contains("000\"}]}");
    }
    waitUntil(() -> fixture.budget.getFreeBytes() == fixture.budget.getLimitBytes());
  }

  @Test
  @DetectsMutation(
      name = "budget-streamed-response",
      rule = "A large HTTP result is formatted only as fast as its client reads.")
  void holdsNoWholeJsonForAClientThatDoesNotRead() throws Exception {
    setZeroValues(4);
    long startBytes = measureLiveHeapBytes();
    try (var socket = fixture.startRequest("POST /v1/scan", SCAN.length, SCAN)) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("200");

      // The JSON has 192 MiB. The margin is for class loading, and for regions of up to 32 MiB.
      assertThat(measureLiveHeapBytes() - startBytes).isLessThan(128 << 20);
    }
  }

  @Test
  void holdsNoMoreHeapThanItChargesForClientsThatDoNotRead() throws Exception {
    setZeroValues(1);
    // Loads the classes. Several clients make the size of a heap region insignificant.
    assertThat(fixture.sendRequest("POST /v1/scan", SCAN).status()).isEqualTo(200);
    waitUntil(() -> fixture.budget.getUsedBytes(Use.RESPONSES) == 0);
    long startBytes = measureLiveHeapBytes();
    try (var first = fixture.startRequest("POST /v1/scan", SCAN.length, SCAN);
        var second = fixture.startRequest("POST /v1/scan", SCAN.length, SCAN);
        var third = fixture.startRequest("POST /v1/scan", SCAN.length, SCAN)) {
      for (var socket : List.of(first, second, third)) {
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
      }

      // On a node, each call would also have its own copy of the value.
      assertThat(measureLiveHeapBytes() - startBytes)
          .isLessThan(fixture.budget.getUsedBytes(Use.RESPONSES) - 3L * VALUE_BYTES);
    }
  }

  /** The converted text and the socket's buffers take several times the size of the value. */
  @Test
  @DetectsMutation(
      name = "budget-slow-readers",
      rule = "A streamed HTTP result is charged several times its size until it is sent.")
  void refusesSlowClientsOnceFourTimesTheirResultsFillTheBudget() throws Exception {
    setZeroValues(1);
    long maxClientCount = fixture.budget.getLimitBytes() / (4L * VALUE_BYTES);
    var statusLines = new ArrayList<String>();
    try (var closer = Closer.create()) {
      for (int index = 0; index <= maxClientCount; index++) {
        var socket = closer.register(fixture.startRequest("POST /v1/scan", SCAN.length, SCAN));
        statusLines.add(new String(socket.getInputStream().readNBytes(12), UTF_8));
      }
    }

    assertThat(statusLines).startsWith("HTTP/1.1 200").contains("HTTP/1.1 429");
    waitUntil(() -> fixture.budget.getUsedBytes(Use.RESPONSES) == 0);
  }

  @Test
  @DetectsMutation(
      name = "bound-converter-wait",
      rule = "The wait for the HTTP converter counts toward a request's timeout.")
  void countsTheWaitForTheConverterTowardTheTimeout() throws Exception {
    byte[] body = ("{\"partition\": \"p\"" + " ".repeat(100_000) + "}").getBytes(UTF_8);
    // The responder of a large body runs on the converter.
    fixture.setResponder(
        callback -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
          callback.accept(
              Response.newBuilder().setReadResult(ReadResult.getDefaultInstance()).build());
        });
    try (var _ = fixture.startRequest("POST /v1/scan?timeout_millis=30000", body.length, body)) {
      fixture.requests.take();

      Reply reply = fixture.sendRequest("POST /v1/scan?timeout_millis=50", body);

      assertThat(reply.status()).isEqualTo(429);
      assertThat(fixture.requests).isEmpty();
    }
  }

  @Test
  void reportsALargeOutcomeAsUnknownWhileTheBudgetIsShort() throws IOException {
    var conflict =
        Conflict.newBuilder()
            .setKey(Steps.key("p", "k".repeat(4_000)))
            .setExpectedVersion(Versions.ABSENT)
            .setCurrentVersion(Versions.ofTimestamp(1))
            .build();
    var outcome =
        Outcome.newBuilder()
            .setStatus(TransactionStatus.ABORTED)
            .addAllConflicts(Collections.nCopies(16, conflict));
    fixture.setResponder(
        callback -> callback.accept(Response.newBuilder().setOutcome(outcome).build()));
    String request = "POST /v1/transactions/t/status";
    assertThat(fixture.sendRequest(request, "").body()).contains("ABORTED");

    fixture.budget.forceCharge(Use.LOADS, fixture.budget.getLimitBytes() - (1 << 20));
    Reply reply = fixture.sendRequest(request, "");
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.body()).contains("UNKNOWN", "no room for the outcome");
  }

  @Test
  void chargesAnUnformattedResultInProportionToItsOwnSize() throws IOException {
    var keyRecord =
        KeyRecord.newBuilder()
            .setKind(RecordKind.VALUE)
            .setValue(ByteString.copyFromUtf8("v".repeat(60_000)));
    Response response =
        Response.newBuilder().setReadResult(ReadResult.newBuilder().addRecords(keyRecord)).build();
    var chargeBytes = new AtomicLong();
    // The responder runs on the network thread, which formats the response only afterward.
    fixture.setResponder(
        callback -> {
          callback.accept(response);
          chargeBytes.set(fixture.budget.getUsedBytes(Use.RESPONSES));
        });

    assertThat(fixture.sendRequest("POST /v1/scan", SCAN).status()).isEqualTo(200);
    assertThat(chargeBytes.get()).isBetween(60_000L, 125_000L);
  }

  @Test
  @DetectsMutation(
      name = "budget-small-json",
      rule = "An HTTP response that is not streamed is charged for its JSON.")
  void refusesASmallResultWhoseEscapesHaveNoRoom() throws IOException {
    var keyRecord =
        KeyRecord.newBuilder()
            .setKind(RecordKind.VALUE)
            .setValue(ByteString.copyFrom(new byte[60_000]));
    Response response =
        Response.newBuilder().setReadResult(ReadResult.newBuilder().addRecords(keyRecord)).build();
    fixture.setResponder(callback -> callback.accept(response));
    fixture.budget.forceCharge(Use.LOADS, fixture.budget.getLimitBytes() - (4 << 20));

    assertThat(fixture.sendRequest("POST /v1/scan", SCAN).status()).isEqualTo(429);
  }

  /** Each byte takes 6 in JSON. */
  private void setZeroValues(int count) {
    var keyRecord =
        KeyRecord.newBuilder()
            .setKind(RecordKind.VALUE)
            .setValue(ByteString.copyFrom(new byte[VALUE_BYTES]))
            .build();
    var result = ReadResult.newBuilder().addAllRecords(Collections.nCopies(count, keyRecord));
    Response response = Response.newBuilder().setReadResult(result).build();
    fixture.setResponder(callback -> callback.accept(response));
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
