package io.cedarleaf.tx.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.server.http.HttpFixture.Reply;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** Checks the translation of valid requests and of every kind of response. */
class HttpApiTest {
  private static final String TRANSACTION = "/v1/transactions/00000000-0000-0001-0000-000000000002";
  private static final String ID = "{ high: 1 low: 2 }";
  private static final String ADD = "{\"op\": \"add\", \"partition\": \"p\", \"delta\": 1}";
  private static final String COMMIT = "{\"steps\": [" + ADD + "]}";

  @AutoClose private final HttpFixture fixture;

  HttpApiTest() throws IOException {
    fixture = new HttpFixture();
  }

  @Test
  void commitsEveryKindOfStep() throws IOException {
    Reply reply =
        fixture.sendRequestWithClusterId(
            "POST " + TRANSACTION + "/commit?timeout_millis=250",
            """
            {"priority": "77", "steps": [
              {"op": "put", "partition": "p", "item": "a", "value": "é🌲", "expected_version": "absent"},
              {"value_base64": "/wA=", "expected_version": 4096, "item": "a", "partition": "p", "op": "put"},
              {"op": "delete", "partition": "p", "item": "a", "expected_version": "any"},
              {"op": "add", "partition": "p", "item": null, "delta": "-9223372036854775808"},
              {"op": "append", "partition": "p", "item": "a", "value": ""},
              {"op": "check", "partition": "p", "item": "a", "expected_version": "absent@8192"},
              {"op": "check_range", "partition": "p", "prefix": "a", "snapshot": 9007199254740993},
              {"staged": "30313233343536373839616263646566"}]}
            """);

    assertReply(reply, 200, "{\"status\": \"COMMITTED\", \"commit_timestamp\": \"4096\"}");
    Request request = fixture.requests.remove();
    assertThat(request.getTimeoutMillis()).isEqualTo(250);
    assertThat(request.getCommit().getPriority()).isEqualTo(77);
    assertThat(request.getCommit().getId()).isEqualTo(TransactionIds.createId(1, 2));
    Key key = Steps.key("p", "a");
    assertThat(request.getCommit().getStepsList())
        .containsExactly(
            Steps.put(key, ByteString.copyFromUtf8("é🌲"), Versions.ABSENT),
            Steps.put(key, ByteString.fromHex("ff00"), Versions.ofTimestamp(4096)),
            Steps.delete(key, Versions.ANY),
            Steps.add(Steps.key("p", ""), Long.MIN_VALUE),
            Steps.append(key, ByteString.EMPTY),
            Steps.check(key, Versions.ofAbsentSince(8192)),
            Steps.checkRange("p", "a", 9007199254740993L),
            Steps.staged(ByteString.copyFromUtf8("0123456789abcdef")));
  }

  @Test
  void reportsConflict() throws IOException {
    fixture.setResponse(
        """
        outcome { status: ABORTED reason: ABORT_REASON_CONFLICT priority: 5 retry_after_micros: 300
          conflicts { key { partition: "p" } expected_version { absent: true } current_version { timestamp: 9 } } }
        """);
    assertReply(
        fixture.sendRequest("POST " + TRANSACTION + "/commit", COMMIT),
        409,
        """
        {"status": "ABORTED", "reason": "CONFLICT", "priority": "5", "retry_after_micros": 300,
         "conflicts": [{"partition": "p", "item": "", "expected_version": "absent", "current_version": "9"}]}
        """);
  }

  @Test
  void stagesStep() throws IOException {
    fixture.setResponse("digest: \"\\001\\377\"");
    assertReply(
        fixture.sendRequest("PUT " + TRANSACTION + "/steps/0?lifetime_seconds=60", ADD),
        200,
        "{\"digest\": \"01ff\"}");
    assertRequest(
        "stage { id "
            + ID
            + " lifetime_seconds: 60 step { operation: ADD key { partition: 'p' } delta: 1 } }");
  }

  @Test
  void inspectsOpenTransaction() throws IOException {
    fixture.setResponse(
        """
        outcome { status: OPEN staged_steps { step_index: 2 digest: "a" key { partition: "p" }
          step { operation: PUT key { partition: "p" } value: "v" expected_version { any: true } } } }
        """);
    assertReply(
        fixture.sendRequest("GET " + TRANSACTION + "?include_steps=true", ""),
        200,
        """
        {"status": "OPEN", "staged_steps": [{"step_index": 2, "digest": "61", "partition": "p", "item": "",
          "step": {"op": "put", "partition": "p", "item": "", "value": "v", "expected_version": "any"}}]}
        """);
    assertRequest("inspect { id " + ID + " include_steps: true }");
  }

  @Test
  void forwardsStatusAndAbort() throws IOException {
    fixture.sendRequest("POST " + TRANSACTION + "/status", "");
    assertRequest("get_status " + ID);
    fixture.sendRequest("POST " + TRANSACTION + "/abort", "{}");
    assertRequest("abort " + ID);
  }

  @Test
  void readsEveryKindOfRecord() throws IOException {
    fixture.setResponse(
        """
        read_result { snapshot: 8192
          records { key { partition: "a" } version { absent_since: 8192 } }
          records { key { partition: "v" } kind: VALUE version { timestamp: 1 } value: "é🌲\\n\\"\\033" }
          records { key { partition: "b" } kind: VALUE version { timestamp: 2 } value: "\\377" }
          records { key { partition: "c" } kind: COUNTER version { timestamp: 3 } counter: -7 }
          records { key { partition: "l" } kind: LOG version { timestamp: 4 } cursor: "\\377\\377"
            entries { value: "e" commit_timestamp: 4 transaction_id { high: 1 low: 2 } step_index: 5 } } }
        """);
    assertReply(
        fixture.sendRequest(
            "POST /v1/read",
            """
            {"keys": [{"partition": "l"}], "snapshot": "8192", "entry_limit": 5, "cursor": "__8", "allow_stale": true}
            """),
        200,
        """
        {"snapshot": "8192", "records": [
          {"partition": "a", "item": "", "kind": "absent", "version": "absent@8192:id-a"},
          {"partition": "v", "item": "", "kind": "value", "version": "1", "value": "é🌲\\n\\"\\u001b"},
          {"partition": "b", "item": "", "kind": "value", "version": "2", "value_base64": "/w=="},
          {"partition": "c", "item": "", "kind": "counter", "version": "3", "value": "-7"},
          {"partition": "l", "item": "", "kind": "log", "version": "4", "cursor": "__8", "entries": [
            {"value": "e", "commit_timestamp": "4", "step_index": 5,
             "transaction_id": "00000000-0000-0001-0000-000000000002"}]}]}
        """);
    assertRequest(
        "read { keys { partition: 'l' } snapshot: 8192 entry_limit: 5 cursor: '\\377\\377' allow_stale: true }");
  }

  @Test
  void scansPartition() throws IOException {
    fixture.setResponse("read_result { snapshot: 1 cursor: 'b' }");
    assertReply(
        fixture.sendRequest(
            "POST /v1/scan",
            """
            {"partition": "p", "prefix": "x", "limit": "2", "cursor": "YQ", "snapshot": 1}
            """),
        200,
        "{\"snapshot\": \"1\", \"records\": [], \"cursor\": \"Yg\"}");
    assertRequest("scan { partition: 'p' prefix: 'x' limit: 2 cursor: 'a' snapshot: 1 }");
  }

  @Test
  void returnsClusterMap() throws IOException {
    fixture.setResponse(
        """
        cluster_map { cluster_id: "c" version: 1 shards { node_ids: [0, 1] } metadata { node_ids: [1] }
          nodes { client_address: "a:1" peer_address: "a:2" zone: "z" machine_id: "m" } }
        """);
    assertReply(
        fixture.sendRequest("GET /v1/cluster", ""),
        200,
        """
        {"cluster_id": "c", "version": "1", "shards": [{"node_ids": [0, 1]}], "metadata": {"node_ids": [1]},
         "nodes": [{"node_id": 0, "client_address": "a:1", "peer_address": "a:2", "zone": "z", "machine_id": "m",
                    "state": "ACTIVE"}]}
        """);
  }

  @Test
  void convertsLargeValueInBothDirections() throws IOException {
    String value = "é🌲\t".repeat(50_000);
    fixture.setResponse("read_result { records { kind: VALUE value: '" + value + "' } }");
    Reply reply =
        fixture.sendRequest(
            "PUT " + TRANSACTION + "/steps/0",
            "{\"op\": \"append\", \"partition\": \"p\", \"value\": \""
                + value.replace("\t", "\\t")
                + "\"}");
    assertThat(fixture.requests.remove().getStage().getStep().getValue().toString(UTF_8))
        .isEqualTo(value);
    assertThat(reply.parseJson().at("/records/0/value").asString()).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource({
    "a%2Fb, a/b",
    "a%20b+c, a b+c",
    "a;1, a;1",
    "a%3B2, a;2",
    "%C3%A9, é",
    "é, é",
    "a%2541, a%41",
    "a%3Fb, a?b"
  })
  void decodesId(String segment, String expectedId) throws IOException {
    fixture.sendRequest("POST /v1/transactions/" + segment + "/status", "");
    assertThat(fixture.requests.remove().getGetStatus())
        .isEqualTo(TransactionIds.parseId(expectedId));
  }

  @ParameterizedTest
  @CsvSource({
    "POST, /commit, UNKNOWN, 503",
    "POST, /status, UNKNOWN, 503",
    "POST, /status, ABORTED, 200",
    "POST, /abort, COMMITTED, 200",
    "GET, '', NOT_FOUND, 200",
    "GET, '', ABORTED, 200",
    "PUT, /steps/0, ABORTED, 409",
    "PUT, /steps/0, COMMITTED, 409"
  })
  void mapsOutcomeToStatusCode(String method, String suffix, String status, int expectedCode)
      throws IOException {
    fixture.setResponse("outcome { status: " + status + " }");
    String body = suffix.equals("/commit") ? COMMIT : method.equals("PUT") ? ADD : "";
    Reply reply = fixture.sendRequest(method + " " + TRANSACTION + suffix, body);
    assertThat(reply.status()).isEqualTo(expectedCode);
    assertThat(reply.parseJson().get("status").asString()).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({
    "ID_REUSED, 422",
    "STEP_MISSING, 422",
    "OVERLOADED, 429",
    "UNAVAILABLE, 503",
    "SNAPSHOT_EXPIRED, 410"
  })
  void mapsRefusalToStatusCode(String code, int expectedCode) throws IOException {
    fixture.setResponse("refusal { code: " + code + " message: 'cause' }");
    Reply reply = fixture.sendRequest("POST " + TRANSACTION + "/commit", COMMIT);
    assertReply(reply, expectedCode, "{\"error\": \"" + code + "\", \"message\": \"cause\"}");
    assertThat(reply.headers().contains("retry-after: 1")).isEqualTo(expectedCode == 429);
  }

  private void assertRequest(String expectedTextFormat) throws IOException {
    assertThat(fixture.requests.remove())
        .isEqualTo(TextFormat.parse(expectedTextFormat, Request.class));
  }

  private static void assertReply(Reply reply, int expectedStatus, String expectedJson) {
    assertThat(reply.parseJson()).isEqualTo(JsonMapper.shared().readTree(expectedJson));
    assertThat(reply.status()).isEqualTo(expectedStatus);
    assertThat(reply.headers()).contains("content-type: application/json");
  }
}
