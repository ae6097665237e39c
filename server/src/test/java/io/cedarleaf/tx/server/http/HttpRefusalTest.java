package io.cedarleaf.tx.server.http;

import static io.cedarleaf.tx.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.server.http.HttpFixture.Reply;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that a bad request gets a JSON error that names its cause, and is never executed. */
class HttpRefusalTest {
  private static final String COMMIT = "POST /v1/transactions/t/commit";
  private static final String SCAN = "{\"partition\": \"p\"}";

  @AutoClose private final HttpFixture fixture;

  HttpRefusalTest() throws IOException {
    fixture = new HttpFixture();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "op":"put","value":"v"                               | steps[1].expected_version is required
          "op":"put","value":"v","expected_version":null       | steps[1].expected_version is required
          "op":"put","value":"v","expectedVersion":"1"         | steps[1].expectedVersion is an unknown field; valid fields: op, partition, item, value, value_base64, expected_version
          "op":"check","expected_version":"new"                | steps[1].expected_version is "new"; expected a version
          "op":"check","expected_version":1.5e18               | steps[1].expected_version is 1.5e18; expected a version
          "op":"check","expected_version":1,"expected_version":"any" | steps[1].expected_version appears twice
          "op":"put","expected_version":"any"                  | steps[1].value or value_base64 is required
          "op":"append","value":"","value_base64":""           | steps[1].value or value_base64 is required, but not both
          "op":"append","value":{"a":1}                        | steps[1].value is an object; expected a string
          "op":"append","value":7                              | steps[1].value is 7; expected a string
          "op":"append","value":"\\ud83c"                      | steps[1].value is not valid Unicode
          "op":"append","value":"","item":"\\udc00"            | steps[1].item is not valid Unicode
          "op":"append","value_base64":"a*"                    | steps[1].value_base64 is "a*"; expected standard base64
          "op":"add"                                           | steps[1].delta is required
          "op":"add","delta":1.0                               | steps[1].delta is 1.0; expected an integer
          "op":"add","delta":"1.5"                             | steps[1].delta is "1.5"; expected an integer
          "op":"add","delta":9223372036854775808               | steps[1].delta is 9223372036854775808; expected an integer
          "op":"add","delta":[1]                               | steps[1].delta is an array; expected an integer
          "op":"add","delta":1,"expected_version":"any"        | steps[1].expected_version does not apply to the operation add; valid fields: op, partition, item, delta
          "op":"check_range"                                   | steps[1].snapshot is required
          "op":"check_range","snapshot":1,"item":"a"           | steps[1].item does not apply to the operation check_range
          "op":"PUT"                                           | steps[1].op is "PUT"; expected put, delete, add
          "item":"a"                                           | steps[1].op is required
          "staged":"00"                                        | steps[1].staged must be the only field
          "staged":"xyz"                                       | steps[1].staged is "xyz"; expected the digest
          """)
  void refusesMalformedStep(String fields, String expectedMessage) throws IOException {
    String body =
        "{\"steps\":[{\"op\":\"add\",\"partition\":\"p\",\"delta\":1},{\"partition\":\"p\","
            + fields
            + "}]}";
    assertRefused(fixture.sendRequest(COMMIT, body), 400, "INVALID_ARGUMENT", expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST /v1/transactions/t/commit | ``                          | body is empty
          POST /v1/transactions/t/commit | []                          | body is an array; expected an object
          POST /v1/transactions/t/commit | {}                          | steps is empty
          POST /v1/transactions/t/commit | {"steps":{}}                | steps is an object; expected an array
          POST /v1/transactions/t/commit | {"steps":[null]}            | steps[0] is null; expected an object
          POST /v1/transactions/t/commit | {"steps":[                  | body is not valid JSON at line 1, column 11
          POST /v1/transactions/t/commit | {'steps':[]}                | body is not valid JSON at line 1, column 2
          POST /v1/transactions/t/commit | {"timeout_millis":1}        | timeout_millis is not a field; pass it as a query parameter
          POST /v1/transactions/t/abort  | {"force":true}              | force is an unknown field; valid fields: none
          PUT /v1/transactions/t/steps/0 | {"op":"add"}                | delta is required
          PUT /v1/transactions/t/steps/x | {}                          | step index is "x"; expected an integer from 0 to 9999
          POST /v1/transactions//status  | ``                          | transaction ID must not be empty
          POST /v1/transactions/%FF/status | ``                        | transaction ID "%FF" is not percent-encoded UTF-8
          GET /v1/transactions/t?include_steps=1 | ``                  | include_steps is "1"; expected true or false
          GET /v1/transactions/t?timeout=1 | ``                        | timeout is an unknown query parameter; valid parameters: timeout_millis, include_steps
          GET /v1/cluster?timeout_millis=1&timeout_millis=2 | ``       | query parameter timeout_millis appears twice
          POST /v1/read | {"keys":[{"partiton":"p"}]}                  | keys[0].partiton is an unknown field; valid fields: partition, item
          POST /v1/read | {"keys":[{}]}                                | keys[0].partition is required
          POST /v1/read | {"allow_stale":"true"}                       | allow_stale is "true"; expected true or false
          POST /v1/scan | {"partition":"p","limit":-1}                 | limit is -1; expected an integer from 0 to 10000
          POST /v1/scan | {"partition":"p","cursor":"*"}               | cursor is "*"; expected the cursor
          POST /v1/scan | {"partition":"p"} {}                         | body has content after the JSON object at line 1, column 19
          """)
  void refusesMalformedRequest(String target, String body, String expectedMessage)
      throws IOException {
    assertRefused(fixture.sendRequest(target, body), 400, "INVALID_ARGUMENT", expectedMessage);
  }

  @Test
  void refusesOtherEncodings() throws IOException {
    assertRefused(
        fixture.sendRequest("POST /v1/scan", "{\"partition\": \"é\"}".getBytes(ISO_8859_1)),
        400,
        "INVALID_ARGUMENT",
        "body is not valid UTF-8");
    // These bytes are also valid UTF-8.
    byte[] unpairedSurrogate = "{\"partition\": \"a\u0080\"}".getBytes(UTF_16LE);
    unpairedSurrogate[31] = (byte) 0xD8;
    assertRefused(
        fixture.sendRequest("POST /v1/scan", unpairedSurrogate),
        400,
        "INVALID_ARGUMENT",
        "body is not valid UTF-8");
  }

  @Test
  void refusesValuesAboveLimits() throws IOException {
    String keys = String.join(",", Collections.nCopies(10_001, SCAN));
    assertRefused(
        fixture.sendRequest("POST /v1/read", "{\"keys\": [" + keys + "]}"),
        400,
        "LIMIT_EXCEEDED",
        "keys[10000] exceeds the limit of 10000 elements");
    assertRefused(
        fixture.sendRequest("POST /v1/scan", "{\"limit\": 4294967297}"),
        400,
        "LIMIT_EXCEEDED",
        "limit is 4294967297; the limit is 10000");
    assertRefused(
        fixture.sendRequest("POST /v1/scan?timeout_millis=60001", SCAN),
        400,
        "LIMIT_EXCEEDED",
        "timeout_millis is 60001; the limit is 60000");
    assertRefused(
        fixture.sendRequest("GET /v1/transactions/" + "a".repeat(129), ""),
        400,
        "LIMIT_EXCEEDED",
        "transaction ID size in bytes is 129; the limit is 128");
  }

  @Test
  void refusesOversizedBodyBeforeReceivingIt() throws IOException {
    String headers = "Host: localhost\nContent-Length: " + (Limits.MAX_MESSAGE_BYTES + 1);
    assertRefused(
        fixture.sendRawRequest(COMMIT, headers, new byte[0]),
        413,
        "LIMIT_EXCEEDED",
        "body size in bytes exceeds the limit of 50331648");
  }

  @Test
  void refusesUnknownRoutesAndMethods() throws IOException {
    assertRefused(fixture.sendRequest("GET /", ""), 404, "UNKNOWN_ROUTE", "path / is unknown");
    assertRefused(
        fixture.sendRequest("POST /v1/reed", ""), 404, "UNKNOWN_ROUTE", "path /v1/reed is unknown");
    assertRefused(
        fixture.sendRequest("GET /v1/transactions/%zz", ""),
        400,
        "INVALID_ARGUMENT",
        "Invalid request path");
    Reply reply = fixture.sendRequest("GET /v1/transactions/t/status", "");
    assertRefused(
        reply, 405, "METHOD_NOT_ALLOWED", "method is GET; /v1/transactions/{id}/status needs POST");
    assertThat(reply.headers()).contains("allow: POST");
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:1, Origin: http://site.example, Origin is",
    "localhost:1, Origin: http://localhost:2, Origin is",
    "localhost:1, Origin: null, Origin is",
    "localhost:1, Sec-Fetch-Site: cross-site, Sec-Fetch-Site is",
    "localhost:1, Sec-Fetch-Site: same-site, Sec-Fetch-Site is",
    "site.example:1, Origin: http://site.example:1, Host is",
    "localhost.site.example, Accept: */*, Host is"
  })
  void refusesCrossSiteRequestOnEveryService(String host, String header, String expectedMessage)
      throws IOException {
    for (String target : new String[] {"POST /v1/transactions/t/abort", "GET /other"}) {
      assertRefused(
          fixture.sendRawRequest(target, "Host: " + host + "\n" + header, new byte[0]),
          403,
          "FORBIDDEN",
          expectedMessage);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:1, Origin: http://127.0.0.1:1",
    "[::1]:1, Sec-Fetch-Site: same-origin",
    "LOCALHOST, Sec-Fetch-Site: none"
  })
  void acceptsSameOriginRequest(String host, String header) throws IOException {
    Reply reply =
        fixture.sendRawRequest(
            "POST /v1/transactions/t/abort", "Host: " + host + "\n" + header, new byte[0]);
    assertThat(reply.status()).isEqualTo(200);
  }

  @Test
  void refusesLargeBodiesUntilStalledUploadIsAborted() throws Exception {
    String largeBody = SCAN + " ".repeat(20 << 20);
    fixture.setResponse("read_result {}");
    try (var _ = fixture.startRequest("POST /v1/scan", 32 << 20, new byte[8 << 20]);
        var _ = fixture.startRequest("POST /v1/scan", 32 << 20, new byte[8 << 20]);
        var _ = fixture.startRequest("POST /v1/scan", 32 << 20, new byte[8 << 20])) {
      waitUntil(() -> fixture.budget.getUsedBytes(Use.REQUESTS) > 95 << 20);

      assertRefused(
          fixture.sendRequest("POST /v1/scan", largeBody),
          429,
          "OVERLOADED",
          fixture.budget.describeShortage("the request"));
      assertThat(fixture.sendRequest("POST /v1/scan", SCAN).status()).isEqualTo(200);
      waitUntil(() -> fixture.sendRequest("POST /v1/scan", largeBody).status() == 200);
    }
    waitUntil(() -> fixture.budget.getFreeBytes() == fixture.budget.getLimitBytes());
  }

  @Test
  @DetectsMutation(
      name = "budget-stalled-calls",
      rule = "A stalled call is aborted while the memory budget is contended.")
  void refusesLargeResultsUntilSlowReaderIsDisconnected() throws Exception {
    // Each byte takes 6 in JSON, which no socket buffers. The budget has room for three results.
    var record =
        KeyRecord.newBuilder()
            .setKind(RecordKind.VALUE)
            .setValue(ByteString.copyFrom(new byte[9 << 20]));
    Response large =
        Response.newBuilder().setReadResult(ReadResult.newBuilder().addRecords(record)).build();
    fixture.setResponder(callback -> callback.accept(large));
    byte[] scan = SCAN.getBytes(UTF_8);
    try (var first = fixture.startRequest("POST /v1/scan", scan.length, scan);
        var second = fixture.startRequest("POST /v1/scan", scan.length, scan);
        var third = fixture.startRequest("POST /v1/scan", scan.length, scan)) {
      for (var socket : List.of(first, second, third)) {
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
      }

      Reply refusal = fixture.sendRequest("POST /v1/scan", scan);
      assertThat(refusal.status()).isEqualTo(429);
      assertThat(refusal.body()).contains("no room for the result");
      waitUntil(() -> fixture.sendRequest("POST /v1/scan", scan).status() == 200);
    }
    waitUntil(() -> fixture.budget.getFreeBytes() == fixture.budget.getLimitBytes());
  }

  @Test
  void refusesInspectionOnlyWhileTheBudgetIsShort() throws Exception {
    var step =
        Step.newBuilder()
            .setOperation(Operation.PUT)
            .setValue(ByteString.copyFrom(new byte[8 << 20]));
    var outcome =
        Outcome.newBuilder()
            .setStatus(TransactionStatus.OPEN)
            .addAllStagedSteps(
                Collections.nCopies(4, StagedStep.newBuilder().setStep(step).build()));
    fixture.setResponder(
        callback -> callback.accept(Response.newBuilder().setOutcome(outcome).build()));

    String request = "GET /v1/transactions/id?include_steps=true";
    fixture.budget.forceCharge(Use.LOADS, 100 << 20);
    assertThat(fixture.sendRequest(request, "").status()).isEqualTo(429);

    fixture.budget.release(Use.LOADS, 100 << 20);
    try (var socket = fixture.startRequest(request, 0, new byte[0])) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
    }
  }

  private void assertRefused(
      Reply reply, int expectedStatus, String expectedCode, String expectedMessage) {
    assertThat(reply.body()).contains("\"error\":\"" + expectedCode + "\"");
    assertThat(reply.parseJson().get("message").asString()).startsWith(expectedMessage);
    assertThat(reply.status()).isEqualTo(expectedStatus);
    assertThat(fixture.requests).isEmpty();
  }
}
