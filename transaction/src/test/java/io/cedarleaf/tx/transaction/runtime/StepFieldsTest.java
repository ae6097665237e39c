package io.cedarleaf.tx.transaction.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.wire.RequestValidator;
import io.cedarleaf.tx.api.wire.StepView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Derives the steps from the schema, so a new field fails until the validator, the step encoding
 * and the digest all handle it.
 */
final class StepFieldsTest {
  private static final FieldDescriptor OPERATION =
      Step.getDescriptor().findFieldByNumber(Step.OPERATION_FIELD_NUMBER);

  @ParameterizedTest
  @EnumSource(StepType.class)
  void everyFieldChangesDigest(StepType type) {
    var digester = new StepDigester();
    var stepsByDigest = new HashMap<ByteString, Step>();
    for (Step step : listValidSteps(type)) {
      assertThat(stepsByDigest.put(digester.computeDigest(step), step))
          .as("another step with the digest of %s", step)
          .isNull();
    }
    assertThat(stepsByDigest).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @EnumSource(StepType.class)
  void encodingPreservesEveryField(StepType type) {
    for (Step step : listValidSteps(type)) {
      var buffer = new ExpandableArrayBuffer();
      int length = new StepWriter().writeStep(step, 0, buffer, 0);
      StepReader reader = new StepReader().wrap(buffer, 0, length);

      assertThat(reader.next()).isTrue();
      assertThat(reader.decodeStep()).isEqualTo(step);
      assertThat(StepWriter.computeLength(StepView.copyOf(step))).isEqualTo(length);
    }
  }

  @Test
  void everyFieldIsValidForSomeType() {
    var usedPaths = new HashSet<String>();
    for (StepType type : StepType.values()) {
      listValidSteps(type).forEach(step -> addFieldPaths("", step, usedPaths));
    }
    var allPaths = new HashSet<String>();
    listVariants(Step.getDefaultInstance()).forEach(step -> addFieldPaths("", step, allPaths));

    // The Java client removes this field before it sends a step, and nodes refuse it.
    allPaths.remove(".expected_version.cluster_id");

    assertThat(usedPaths).containsAll(allPaths).doesNotContain(".expected_version.cluster_id");
  }

  private static void addFieldPaths(String parentPath, Message message, Set<String> paths) {
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              String path = parentPath + "." + field.getName();
              paths.add(path);
              if (value instanceof Message child) {
                addFieldPaths(path, child, paths);
              }
            });
  }

  /** Returns some steps of type, and the valid steps that differ from them in one field. */
  private static List<Step> listValidSteps(StepType type) {
    var steps = new ArrayList<>(List.of(createStep(type)));
    if (type == StepType.TRIM) {
      steps.add(
          Steps.trimThrough(
              steps.getFirst().getKey(), EntryPositions.of(5, TransactionIds.createId(5, 5), 5)));
    }
    assertThat(steps).allMatch(StepFieldsTest::isValid);
    Stream<Step> variants =
        steps.stream().flatMap(step -> listVariants(step).stream()).map(Step.class::cast);
    return Stream.concat(steps.stream(), variants)
        .distinct()
        .filter(StepFieldsTest::isValid)
        .toList();
  }

  private static Step createStep(StepType type) {
    Key key = Steps.key("partition", "");
    ByteString value = ByteString.copyFromUtf8("value");
    return switch (type) {
      case PUT -> Steps.put(key, value, Versions.ANY);
      case DELETE -> Steps.delete(key, Versions.ANY);
      case ADD -> Steps.add(key, 5);
      case APPEND -> Steps.append(key, value);
      case TRIM -> Steps.trimToNewest(key, 5);
      case DELETE_RANGE -> Steps.deleteRange(ItemRange.ofPrefix("partition", ""));
      case CHECK -> Steps.check(key, Versions.ANY);
      case CHECK_RANGE -> Steps.checkRange("partition", "", 5);
      case STAGED -> Steps.staged(ByteString.copyFrom(new byte[Limits.DIGEST_BYTES]));
    };
  }

  /** Returns copies of message with one field, at any depth, cleared or set to a sample value. */
  private static List<Message> listVariants(Message message) {
    var variants = new ArrayList<Message>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (!field.equals(OPERATION)) {
        variants.add(message.toBuilder().clearField(field).build());
        for (Object value : listSampleValues(message, field)) {
          variants.add(message.toBuilder().setField(field, value).build());
        }
      }
    }
    return variants;
  }

  private static List<?> listSampleValues(Message message, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> List.of(0, 1, 2);
      case LONG -> List.of(0L, 1L, 2L);
      case BOOLEAN -> List.of(false, true);
      case STRING -> List.of("a", "b");
      case BYTE_STRING ->
          Stream.of("a", "b")
              .map(text -> ByteString.copyFromUtf8(text.repeat(Limits.DIGEST_BYTES)))
              .toList();
      case MESSAGE -> listVariants((Message) message.getField(field));
      case ENUM, FLOAT, DOUBLE -> throw new AssertionError("no sample values for field=" + field);
    };
  }

  private static boolean isValid(Step step) {
    var commit = CommitRequest.newBuilder().setId(TransactionIds.createId(1, 2)).addSteps(step);
    try {
      RequestValidator.validateRequest(Request.newBuilder().setCommit(commit).build());
      return true;
    } catch (InvalidRequestException _) {
      return false;
    }
  }
}
