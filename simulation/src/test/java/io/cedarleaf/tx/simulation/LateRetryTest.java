package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow first attempt and its retry never both apply. */
class LateRetryTest extends ScriptedTest {
  private static final int SHARD_COUNT = 3;
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  enum HeldMessage {
    CLIENT_REQUEST,
    FORWARDED_REQUEST,
    VALIDATION,
    VALIDATION_REPLY,
    RESOLUTION;

    Predicate<Envelope> getFilter() {
      return switch (this) {
        case CLIENT_REQUEST -> Envelope.matching(Request.class, Request::hasCommit);
        case FORWARDED_REQUEST -> matchInternal(m -> m.hasType(MessageType.COMMIT));
        case VALIDATION -> matchInternal(m -> m.hasType(MessageType.VALIDATE));
        case VALIDATION_REPLY -> matchInternal(m -> m.hasType(MessageType.VALIDATED));
        case RESOLUTION -> matchInternal(m -> m.hasType(MessageType.RESOLVE));
      };
    }
  }

  @BeforeEach
  void startCluster() {
    startCluster(3, SHARD_COUNT);
    cluster.disableLeaderBalancing();
  }

  /** No step has a version condition that could hide a duplicate. */
  @ParameterizedTest
  @EnumSource
  void appliesOnceAfterLeadersMoveAwayAndBack(HeldMessage message) {
    Request commit =
        createCommit(
            0,
            Steps.add(getKey(0, "counter"), 1),
            Steps.add(getKey(1, "counter"), 1),
            Steps.append(getKey(1, "log"), VALUE),
            Steps.add(getKey(2, "counter"), 1),
            Steps.append(getKey(2, "log"), VALUE));
    MessageRule rule = cluster.getNetwork().holdMessages(message.getFilter()).limitTo(1);
    CompletableFuture<Response> first = cluster.sendRequest(1, commit);
    cluster.waitUntil("the message is held", () -> rule.getMatchCount() == 1);
    Response retry = execute(commit);
    assertCommitted(retry);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      cluster.moveLeader(shard, (shard + 1) % 3);
      cluster.moveLeader(shard, shard);
    }
    rule.release();
    cluster.runFor(SECOND.multipliedBy(2));

    assertThat(cluster.waitFor(first).getOutcome()).isEqualTo(retry.getOutcome());
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(readRecord(shard, "counter").getCounter()).isOne();
      assertThat(readRecord(shard, "log").getEntriesCount()).isEqualTo(shard == 0 ? 0 : 1);
      assertThat(cluster.getReplicaStatuses(shard))
          .allMatch(status -> status.getValidatedIntentCount() == 0);
    }
  }

  /** The resend's condition no longer holds, because of its own commit and of a later one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lostReplyIsNotAConflict(int homeShard) {
    Request commit = createCommit(homeShard, Steps.put(getKey(0, "note"), VALUE, Versions.ABSENT));
    MessageRule rule =
        cluster
            .getNetwork()
            .dropMessages(Envelope.matching(Response.class, Response::hasOutcome))
            .limitTo(1);
    CompletableFuture<Response> response = client.execute(commit);
    cluster.waitUntil("the reply is lost", () -> rule.getMatchCount() == 1);
    Version version = readRecord(0, "note").getVersion();
    assertCommitted(execute(createCommit(0, Steps.put(getKey(0, "note"), VALUE, version))));
    cluster.moveLeader(homeShard, 2);

    assertThat(response).isNotDone();
    assertCommitted(cluster.waitFor(response));
    assertThat(response.join().getOutcome().getCommitTimestamp()).isEqualTo(version.getTimestamp());
  }

  private static Predicate<Envelope> matchInternal(Predicate<TransactionMessage> condition) {
    return Envelope.matching(TransactionMessage.class, condition);
  }
}
