package io.cedarleaf.tx.api.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.TextFormat;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestViewTest {
  private static final List<String> SAMPLES =
      List.of(
          """
          request_id: 300 timeout_millis: 9 commit { id { high: 1 low: 2 } priority: 3
            steps { operation: PUT key { partition: "é" item: "b" } value: "v"
                    expected_version { absent_since: 4 } }
            steps { operation: ADD key { partition: "c" } delta: -5 } }
          """,
          """
          commit { id { low: 6 }
            steps { operation: CHECK_RANGE key { partition: "d" } snapshot: 7 }
            steps { operation: DELETE key { partition: "e" } expected_version { any: true } }
            steps { operation: STAGED digest: "0123456789abcdef" } }
          """,
          """
          stage { id { high: 8 } step_index: 2 lifetime_seconds: 9 index_inferred: true
            step { operation: CHECK key { partition: "f" } expected_version { timestamp: 1 } } }
          """,
          "read { keys { partition: 'g' } keys { partition: 'h' item: 'i' } allow_stale: true }",
          "read { keys { partition: 'j' } snapshot: 10 entry_limit: 11 cursor: 'k' }",
          "scan { partition: 'l' }");

  /** Concatenation merges messages, and replaced bytes yield unknown fields and malformed input. */
  @Test
  void agreesWithGeneratedParserOnMutatedRequests() throws IOException {
    List<byte[]> samples = new ArrayList<>();
    for (String text : SAMPLES) {
      samples.add(TextFormat.parse(text, Request.class).toByteArray());
    }
    var random = new Random(1);
    var view = new RequestView();
    int validCount = 0;
    for (int iteration = 0; iteration < 50_000; iteration++) {
      byte[] bytes = {0}; // The request starts at offset 1.
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        bytes = Bytes.concat(bytes, samples.get(random.nextInt(samples.size())));
      }
      for (int count = random.nextInt(3); count > 0; count--) {
        bytes[random.nextInt(bytes.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 64 : 256);
      }
      assertThat(
              view.wrap(bytes, 1, bytes.length - 1).getPreferredShard(ShardMap.createInitial(60)))
          .isBetween(0, 59);
      Request expected;
      try {
        expected = Request.parser().parseFrom(bytes, 1, bytes.length - 1);
      } catch (InvalidProtocolBufferException exception) {
        assertThat(isValid(view)).isFalse();
        continue;
      }
      assertThat(isValid(view)).isEqualTo(isValid(new RequestView().wrap(expected)));
      if (isValid(view)) {
        validCount++;
        assertThat(listFields(view)).isEqualTo(listFields(new RequestView().wrap(expected)));
      }
    }
    assertThat(validCount).isBetween(10_000, 40_000);
  }

  @Test
  void decodesTheRequestsOfOneArrayIndependently() throws IOException {
    Request request = TextFormat.parse(SAMPLES.get(0), Request.class);
    byte[] bytes = request.toByteArray();
    byte[] batch = Bytes.concat(bytes, new byte[] {-1}, bytes, bytes, bytes);
    List<Object> expected = listFields(new RequestView().wrap(request));
    var view = new RequestView();

    assertThat(listFields(view.wrap(batch, 0, bytes.length))).isEqualTo(expected);
    assertThat(listFields(view.wrap(batch, bytes.length + 1, bytes.length))).isEqualTo(expected);
    assertThat(isValid(view.wrap(batch, 2 * bytes.length + 1, bytes.length - 1))).isFalse();
    assertThat(listFields(view.wrap(batch, 3 * bytes.length + 1, bytes.length)))
        .isEqualTo(expected);
    assertThat(listFields(view.wrap(batch, 0, bytes.length))).isEqualTo(expected);
  }

  private static boolean isValid(RequestView view) {
    try {
      RequestValidator.validateRequest(view);
      return true;
    } catch (InvalidRequestException exception) {
      return false;
    }
  }

  /** Lists the fields that a server takes from the view alone. */
  private static List<Object> listFields(RequestView view) {
    List<Object> fields =
        new ArrayList<>(List.of(view.getRequestId(), view.getTimeoutMillis(), view.getBodyCase()));
    if (view.getBodyCase() == Request.BodyCase.COMMIT) {
      CommitView commit = view.getCommit();
      Collections.addAll(
          fields, commit.getId().getHigh(), commit.getId().getLow(), commit.getPriority());
      for (int index = 0; index < commit.getSteps().size(); index++) {
        StepView step = commit.getSteps().get(index);
        Collections.addAll(
            fields,
            step.getOperation(),
            step.getKey().decodeKey(),
            step.getValue().toByteString(),
            step.getDigest().toByteString(),
            step.getDelta(),
            step.getExpectedVersion().getKindCase(),
            step.getConditionTimestamp());
      }
    } else if (view.getBodyCase() == Request.BodyCase.READ) {
      ReadView read = view.getRead();
      Collections.addAll(
          fields,
          read.getSnapshot(),
          read.getEntryLimit(),
          read.getAllowStale(),
          read.getCursor().toByteString());
      for (int index = 0; index < read.getKeys().size(); index++) {
        fields.add(read.getKeys().get(index).decodeKey());
      }
    }
    return fields;
  }
}
