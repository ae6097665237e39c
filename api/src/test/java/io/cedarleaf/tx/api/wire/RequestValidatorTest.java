package io.cedarleaf.tx.api.wire;

import static io.cedarleaf.tx.api.proto.RefusalCode.INVALID_ARGUMENT;
import static io.cedarleaf.tx.api.proto.RefusalCode.LIMIT_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RequestValidatorTest {
  private static final TransactionId ID = TransactionIds.createId(0, 0);
  private static final Key KEY = Steps.key("note/7", "a");
  private static final ByteString VALUE = ByteString.copyFromUtf8("text");
  private static final Step ADD = Steps.add(KEY, 1);
  private static final Step PUT = Steps.put(KEY, VALUE, Versions.ANY);
  private static final Step STAGED = Steps.staged(createBytes(Limits.DIGEST_BYTES));
  private static final Step LARGEST_APPEND = Steps.append(KEY, createBytes(Limits.MAX_VALUE_BYTES));
  private static final UnknownFieldSet UNKNOWN_FIELDS =
      UnknownFieldSet.newBuilder()
          .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  static Stream<Request> listValidRequests() {
    return Stream.of(
        createCommit(
            PUT,
            ADD,
            STAGED,
            Steps.put(KEY, ByteString.EMPTY, Versions.ABSENT),
            Steps.add(KEY, 0),
            Steps.append(KEY, VALUE),
            Steps.delete(KEY, Versions.ofTimestamp(1)),
            Steps.check(KEY, Versions.ofAbsentSince(1)),
            Steps.checkRange("note/7", "", 1)),
        createCommit(LARGEST_APPEND),
        createCommit(Collections.nCopies(Limits.MAX_STEP_COUNT, ADD)),
        createCommit(Steps.add(Steps.key("é".repeat(2046), "🌲"), 1)),
        createStage(buildStage().setStepIndex(9_999).setLifetimeSeconds(86_400)),
        createRead(buildRead().setCursor(VALUE).setEntryLimit(10_000)),
        createScan(buildScan().setLimit(10_000)),
        Request.newBuilder().setGetStatus(ID).setTimeoutMillis(60_000).build(),
        Request.newBuilder().setAbort(ID).build(),
        Request.newBuilder().setInspect(InspectRequest.newBuilder().setId(ID)).build(),
        Request.newBuilder().setGetClusterMap(ClusterMapRequest.getDefaultInstance()).build());
  }

  static Stream<Arguments> listMalformedRequests() {
    return Stream.of(
        arguments("request has no body", Request.getDefaultInstance()),
        arguments(
            "id is required",
            Request.newBuilder().setCommit(CommitRequest.newBuilder().addSteps(ADD)).build()),
        arguments("id is required", createStage(buildStage().clearId())),
        arguments(
            "id is required",
            Request.newBuilder().setInspect(InspectRequest.getDefaultInstance()).build()),
        arguments(
            "priority is -1",
            Request.newBuilder()
                .setCommit(CommitRequest.newBuilder().setId(ID).setPriority(-1))
                .build()),
        arguments("steps is empty", createCommit()),
        arguments("steps[0].operation is 0", createCommit(Step.getDefaultInstance())),
        arguments("steps[0].operation is 42", createCommit(ADD.toBuilder().setOperationValue(42))),
        arguments("steps[0].partition is required", createCommit(ADD.toBuilder().clearKey())),
        arguments(
            "steps[0].item is not valid Unicode",
            createCommit(Steps.add(Steps.key("p", "\ud83c"), 1))),
        arguments(
            "steps[2].expected_version is required",
            createCommit(ADD, ADD, PUT.toBuilder().clearExpectedVersion().build())),
        arguments(
            "steps[0].expected_version.timestamp is 0",
            createCommit(Steps.delete(KEY, Versions.ofTimestamp(0)))),
        arguments(
            "steps[0].expected_version.absent_since is -5",
            createCommit(Steps.check(KEY, Versions.ofAbsentSince(-5)))),
        arguments(
            "steps[0].expected_version.any is false",
            createCommit(Steps.check(KEY, Version.newBuilder().setAny(false).build()))),
        arguments(
            "steps[0].expected_version.absent is false",
            createCommit(Steps.check(KEY, Version.newBuilder().setAbsent(false).build()))),
        arguments(
            "steps[0].expected_version does not apply to the operation add",
            createCommit(ADD.toBuilder().setExpectedVersion(Versions.ABSENT))),
        arguments("steps[0].value does not apply", createCommit(ADD.toBuilder().setValue(VALUE))),
        arguments("steps[0].delta does not apply", createCommit(PUT.toBuilder().setDelta(1))),
        arguments("steps[0].snapshot does not apply", createCommit(PUT.toBuilder().setSnapshot(1))),
        arguments("steps[0].digest does not apply", createCommit(PUT.toBuilder().setDigest(VALUE))),
        arguments("steps[0].key does not apply", createCommit(STAGED.toBuilder().setKey(KEY))),
        arguments("steps[0].digest has 4 bytes; expected 16", createCommit(Steps.staged(VALUE))),
        arguments("steps[0].snapshot is 0", createCommit(Steps.checkRange("p", "", 0))),
        arguments(
            "steps[0].step has the unknown field number 99",
            createCommit(PUT.toBuilder().setUnknownFields(UNKNOWN_FIELDS))),
        arguments(
            "steps[0].key has the unknown field",
            createCommit(PUT.toBuilder().setKey(KEY.toBuilder().setUnknownFields(UNKNOWN_FIELDS)))),
        arguments(
            "request has the unknown field",
            createCommit(PUT).toBuilder().setUnknownFields(UNKNOWN_FIELDS).build()),
        arguments("step is required", createStage(buildStage().clearStep())),
        arguments("step refers to a staged step", createStage(buildStage().setStep(STAGED))),
        arguments(
            "steps[3].expected_version is required",
            createStage(
                buildStage().setStepIndex(3).setStep(PUT.toBuilder().clearExpectedVersion()))),
        arguments("keys is empty", createRead(ReadRequest.newBuilder())),
        arguments(
            "keys[1].partition is required", createRead(buildRead().addKeys(Steps.key("", "a")))),
        arguments(
            "cursor needs exactly one key", createRead(buildRead().addKeys(KEY).setCursor(VALUE))),
        arguments("snapshot is -1", createRead(buildRead().setSnapshot(-1))),
        arguments("snapshot is -1", createScan(buildScan().setSnapshot(-1))),
        arguments("partition is required", createScan(ScanRequest.newBuilder())),
        arguments("prefix is not valid Unicode", createScan(buildScan().setPrefix("\udc00"))));
  }

  @Test
  @DetectsMutation(
      name = "text-scan-surrogate",
      rule = "A scan with an unpaired surrogate is refused before it is serialized.")
  void refusesToSerializeScanWithUnpairedSurrogate() {
    assertThatThrownBy(
            () -> RequestValidator.serializeRequest(createScan(buildScan().setPrefix("\ud83d"))))
        .hasMessageContaining("prefix is not valid Unicode");
    assertThatThrownBy(
            () -> RequestValidator.serializeRequest(createScan(buildScan().setPartition("\ud83d"))))
        .hasMessageContaining("partition is not valid Unicode");
  }

  static Stream<Arguments> listOversizedRequests() {
    return Stream.of(
        arguments(
            "timeout_millis is 4294967295; the limit is 60000",
            createCommit(ADD).toBuilder().setTimeoutMillis(-1).build()),
        arguments(
            "steps: number of elements is 10001; the limit is 10000",
            createCommit(Collections.nCopies(10_001, ADD))),
        arguments(
            "steps: size of keys and values in bytes is 33554460; the limit is 33554432",
            createCommit(Collections.nCopies(4, LARGEST_APPEND))),
        arguments(
            "steps[0].value size in bytes is 8388609; the limit is 8388608",
            createCommit(Steps.append(KEY, createBytes(Limits.MAX_VALUE_BYTES + 1)))),
        arguments(
            "steps[0].partition and item: key size in bytes is 4097; the limit is 4096",
            createCommit(Steps.add(Steps.key("é".repeat(2048), "a"), 1))),
        arguments(
            "step_index is 10000; the limit is 9999",
            createStage(buildStage().setStepIndex(10_000))),
        arguments(
            "lifetime_seconds is 86401", createStage(buildStage().setLifetimeSeconds(86_401))),
        arguments(
            "keys: number of elements is 10001",
            createRead(buildRead().addAllKeys(Collections.nCopies(10_000, KEY)))),
        arguments("entry_limit is 10001", createRead(buildRead().setEntryLimit(10_001))),
        arguments("limit is 10001", createScan(buildScan().setLimit(10_001))),
        arguments(
            "cursor size in bytes is 8193", createScan(buildScan().setCursor(createBytes(8193)))));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listValidRequests")
  void acceptsValidRequest(Request request) {
    assertThatCode(() -> RequestValidator.validateRequest(request)).doesNotThrowAnyException();
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listMalformedRequests")
  void refusesMalformedRequest(String expectedMessage, Request request) {
    assertRefused(request, INVALID_ARGUMENT, expectedMessage);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listOversizedRequests")
  void refusesOversizedRequest(String expectedMessage, Request request) {
    assertRefused(request, LIMIT_EXCEEDED, expectedMessage);
  }

  private static void assertRefused(Request request, RefusalCode code, String expectedMessage) {
    assertThatThrownBy(() -> RequestValidator.validateRequest(request))
        .hasMessageStartingWith(expectedMessage)
        .isInstanceOfSatisfying(
            InvalidRequestException.class,
            exception -> assertThat(exception.toRefusal().getCode()).isEqualTo(code));
  }

  private static ByteString createBytes(int size) {
    return ByteString.copyFrom(new byte[size]);
  }

  private static Request createCommit(Step.Builder step) {
    return createCommit(step.build());
  }

  private static Request createCommit(Step... steps) {
    return createCommit(List.of(steps));
  }

  private static Request createCommit(List<Step> steps) {
    return Request.newBuilder()
        .setCommit(CommitRequest.newBuilder().setId(ID).addAllSteps(steps))
        .build();
  }

  private static StageRequest.Builder buildStage() {
    return StageRequest.newBuilder().setId(ID).setStep(PUT);
  }

  private static ReadRequest.Builder buildRead() {
    return ReadRequest.newBuilder().addKeys(KEY);
  }

  private static ScanRequest.Builder buildScan() {
    return ScanRequest.newBuilder().setPartition("note/7");
  }

  private static Request createStage(StageRequest.Builder stage) {
    return Request.newBuilder().setStage(stage).build();
  }

  private static Request createRead(ReadRequest.Builder read) {
    return Request.newBuilder().setRead(read).build();
  }

  private static Request createScan(ScanRequest.Builder scan) {
    return Request.newBuilder().setScan(scan).build();
  }
}
