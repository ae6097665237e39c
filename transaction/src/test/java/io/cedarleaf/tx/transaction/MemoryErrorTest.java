package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.runtime.StepWriter;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flips a bit in each structure in which a write waits between its entry node and its row. */
class MemoryErrorTest extends Scenario {
  private static final ByteString VALUE = ByteString.copyFromUtf8("a recognizable value");
  private static final Step PUT = put(KEY, VALUE, ANY);

  @Test
  void detectsEveryFlippedBitOfAStep() {
    var buffer = new ExpandableArrayBuffer();
    int length = new StepWriter().writeStep(PUT, 0, buffer, 0);
    for (int bit = 0; bit < length * Byte.SIZE; bit++) {
      buffer.byteArray()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(new StepReader().wrap(buffer, 0, length).verifyChecksums())
          .as("bit=%d", bit)
          .isFalse();
      buffer.byteArray()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }
    assertThat(new StepReader().wrap(buffer, 0, length).verifyChecksums()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "transaction-commit-checksum",
      rule = "A home verifies the steps from which it computes a fingerprint.")
  void reportsNoReusedIdForAnAlteredRetry() throws IllegalAccessException {
    long timestamp = startCommit(id, PUT).awaitCommit();
    Filter calls = network.hold(isCall(MessageType.COMMIT, HOME));
    PendingResponse retry = startCommit(id, PUT);

    alterBytes(calls, VALUE.toByteArray());
    calls.release();

    retry.awaitOutcome(TransactionStatus.UNKNOWN);
    assertThat(startCommit(id, PUT).awaitCommit()).isEqualTo(timestamp);
  }

  @ParameterizedTest(name = "shard={0}")
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "transaction-step-checksum",
      rule = "A leader verifies steps after their last wait.")
  void refusesStepThatIsAlteredDuringAWait(int shard) throws IllegalAccessException {
    Step step = put(createKey(shard, "waiting"), VALUE, ANY);
    Filter calls = network.hold(isCall(MessageType.VALIDATE, PARTICIPANT));
    PendingResponse write = startCommit(id, step, add(KEY, 1));

    alterBytes(shard == HOME ? home.getLeader().stateMachine : calls, VALUE.toByteArray());
    calls.release();

    write.awaitRefusal(RefusalCode.UNAVAILABLE);
    assertThat(read(step.getKey()).getKind()).isEqualTo(RecordKind.ABSENT);
    startCommit(id, step, add(KEY, 1)).awaitCommit();
    assertThat(read(step.getKey()).getValue()).isEqualTo(VALUE);
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUEST", "STAGE"})
  @DetectsMutation(
      name = "transaction-request-checksum",
      rule = "A leader verifies a forwarded request.")
  @DetectsMutation(
      name = "transaction-staged-step-checksum",
      rule = "A shard verifies a step before it stages it.")
  void stagesNoAlteredStep(Call.BodyCase type) throws IllegalAccessException {
    Filter calls = network.hold(isCall(type, type == Call.BodyCase.REQUEST ? HOME : PARTICIPANT));
    PendingResponse staging = startStage(0, PUT, 0);

    alterBytes(calls, VALUE.toByteArray());
    calls.release();

    staging.awaitRefusal(RefusalCode.UNAVAILABLE);
    startCommit(id, stage(0, PUT)).awaitCommit();
    assertThat(read(KEY).getValue()).isEqualTo(VALUE);
  }

  @Test
  @DetectsMutation(
      name = "transaction-proposal-checksum",
      rule = "A leader verifies the commands in its finished entry.")
  void proposesNoEntryWithAnAlteredCommand() throws IllegalAccessException {
    stage(0, PUT);
    // The removal of the staged intent waits for the participant's next entry.
    startAbort().awaitResponse();
    var stateMachine = participant.getLeader().stateMachine;

    alterBytes(
        stateMachine,
        ByteBuffer.allocate(Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(id.getLow())
            .array());

    assertThat(stateMachine.verifyProposal(stateMachine.takeProposal())).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "transaction-buffer-checksum",
      rule = "An altered intent reaches neither a row nor a checkpoint.")
  void stopsBeforeAnAlteredIntentIsStored() throws IllegalAccessException {
    Filter resolutions = holdResolutions(PARTICIPANT);
    commit(HOME, PUT);

    alterBytes(participant.getLeader().stateMachine, VALUE.toByteArray());

    assertStops("an intent", participant.getLeader()::writeCheckpoint);
    assertStops(
        "an intent",
        () -> {
          resolutions.release();
          assertDrained();
        });
  }

  @Test
  void stopsBeforeAnAlteredStagedStepIsStored() throws IllegalAccessException {
    Step reference = stage(0, PUT);

    alterBytes(participant.getLeader().stateMachine, VALUE.toByteArray());

    assertStops("a staged step", participant.getLeader()::writeCheckpoint);
    assertStops("a staged step", () -> startCommit(id, reference).awaitResponse());
  }

  @ParameterizedTest(name = "isFolded={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "transaction-counter-checksum",
      rule = "An altered total is neither read nor folded.")
  void stopsBeforeAnAlteredTotalIsUsed(boolean isFolded) throws IllegalAccessException {
    long total = 0x1234_5678_9ABCL;
    // The held intent keeps the counter in the leader's memory.
    Filter replies = holdValidatedReplies(OTHER);
    commit(PARTICIPANT, add(KEY, total));
    startCommit(HOME, add(KEY, 1), add(OTHER_KEY, 1));
    List<long[]> arrays =
        listArrays(participant.getLeader().stateMachine, long[].class).stream()
            .filter(array -> Longs.contains(array, total))
            .toList();
    assertThat(arrays).isNotEmpty();

    arrays.forEach(array -> array[Longs.indexOf(array, total)] ^= 1);

    assertStops(
        "a counter's total",
        () -> {
          if (isFolded) {
            replies.release();
            for (int index = 0; index < 20; index++) {
              commit(PARTICIPANT, add(KEY, 1));
            }
            assertDrained();
          } else {
            read(KEY);
          }
        });
  }

  @Test
  @DetectsMutation(
      name = "transaction-delta-checksum",
      rule = "An altered delta does not reach a leader's total.")
  void stopsBeforeAnAlteredDeltaIsAdded() throws ReflectiveOperationException {
    Filter resolutions = holdResolutions(PARTICIPANT);
    commit(HOME, add(KEY, 4));

    alterField(participant.getLeader().stateMachine, KeyUse.class, "delta");

    assertStops(
        "an intent's delta",
        () -> {
          resolutions.release();
          assertDrained();
        });
  }

  @Test
  void stopsBeforeTheAlteredDeltaOfAnAbortIsSubtracted() throws ReflectiveOperationException {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    startCommit(id, add(KEY, 4));
    cluster.runUntilIdle();

    alterField(participant.getLeader().stateMachine, KeyUse.class, "delta");

    assertStops(
        "an intent's delta",
        () -> {
          startAbort().awaitResponse();
          replies.release();
          assertDrained();
        });
  }

  @ParameterizedTest(name = "isRead={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "transaction-floor-checksum",
      rule = "An altered floor is neither used nor raised.")
  void stopsBeforeAnAlteredFloorIsUsed(boolean isRead) throws ReflectiveOperationException {
    read(KEY);

    alterField(participant.getLeader().stateMachine, Leadership.class, "floor");

    assertStops("a leader's floor", isRead ? () -> read(KEY) : () -> commit(HOME, PUT));
  }

  /**
   * Flips a bit in the long field fieldName of each instance of type that is reachable from root.
   */
  private static void alterField(Object root, Class<?> type, String fieldName)
      throws ReflectiveOperationException {
    Field field = type.getDeclaredField(fieldName);
    field.setAccessible(true);
    List<?> instances = listArrays(root, type);
    assertThat(instances).isNotEmpty();
    for (Object instance : instances) {
      field.setLong(instance, field.getLong(instance) ^ 1);
    }
  }

  private static void assertStops(String contentName, Runnable action) {
    assertThatThrownBy(action::run).hasMessageContainingAll(contentName, "was altered in memory");
  }

  /** Flips a bit in each copy of content that is reachable from root. */
  private static void alterBytes(Object root, byte[] content) throws IllegalAccessException {
    List<byte[]> arrays =
        listArrays(root, byte[].class).stream()
            .filter(array -> Bytes.indexOf(array, content) >= 0)
            .toList();
    assertThat(arrays).isNotEmpty();
    arrays.forEach(array -> array[Bytes.indexOf(array, content)] ^= 1);
  }

  private static <T> List<T> listArrays(Object root, Class<T> type) throws IllegalAccessException {
    List<Class<?>> excludedTypes =
        List.of(TestNetwork.class, TestNode.class, TestReplica.class, ShardStore.class);
    return ReachableBytes.listObjects(root, excludedTypes).stream()
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }
}
