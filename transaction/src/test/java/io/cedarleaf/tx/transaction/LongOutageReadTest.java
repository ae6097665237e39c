package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.TestNetwork.Envelope;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads with allow_stale while an intent's home is down for longer than a snapshot lasts. */
class LongOutageReadTest extends Scenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsCounterBelowIntent(boolean changesLeader) {
    for (int count = 0; count < 20; count++) {
      commit(PARTICIPANT, add(KEY, 1));
    }
    strandIntent(add(KEY, 1_000));
    for (int count = 0; count < 30; count++) {
      commit(PARTICIPANT, add(KEY, 100));
      cluster.advanceMillis(1_000);
    }
    if (changesLeader) {
      participant.replaceLeader();
    }

    assertThat(startStaleRead(KEY).awaitRecord().getCounter()).isEqualTo(20);
  }

  @Test
  void readsValueBelowIntent() {
    commit(PARTICIPANT, put(KEY, NEW, ANY));
    commit(PARTICIPANT, put(KEY, OLD, ANY));
    strandIntent(put(KEY, NEW, ANY));
    cluster.advanceMillis(30_000);
    participant.getLeader().store.invalidateHeads();

    assertThat(startStaleRead(KEY).awaitRecord().getValue()).isEqualTo(OLD);
  }

  @ParameterizedTest
  @ValueSource(ints = {OTHER, PARTICIPANT})
  void readsBlockedKeyWithUnchangedKeys(int shard) {
    Key value = createKey(shard, "value");
    Key counter = createKey(shard, "unchanged-counter");
    for (int count = 0; count < 20; count++) {
      commit(shard, put(value, OLD, ANY), add(counter, 1));
    }
    read(KEY); // The intent's minimum timestamp exceeds only what its own shard has seen.
    strandIntent(add(KEY, 1));
    cluster.advanceMillis(60_000);
    participant.getLeader().store.invalidateHeads();

    ReadResult result = startStaleRead(KEY, value, counter).awaitRead();

    assertThat(result.getRecords(0).getKind()).isEqualTo(RecordKind.ABSENT);
    assertThat(result.getRecords(1).getValue()).isEqualTo(OLD);
    assertThat(result.getRecords(2).getCounter()).isEqualTo(20);
  }

  @Test
  @DetectsMutation(
      name = "transaction-stale-written-key",
      rule =
          "A stale read below the horizon returns no key that has been written since its snapshot.")
  void readsNoCollectedVersionOfAnOverwrittenKey() {
    Key neighbor = createKey(PARTICIPANT, "neighbor");
    commit(PARTICIPANT, put(neighbor, OLD, ANY));
    strandIntent(add(KEY, 1));
    commit(PARTICIPANT, put(neighbor, NEW, ANY));
    cluster.advanceMillis(60_000);
    participant.getLeader().store.invalidateHeads();

    assertThat(startStaleRead(KEY, neighbor).awaitResponse().getRefusal().getCode())
        .isEqualTo(RefusalCode.SNAPSHOT_EXPIRED);
  }

  @Test
  @DetectsMutation(
      name = "transaction-stale-absent-key",
      rule =
          "A stale read below the horizon returns no absent key, whose delete may have been collected.")
  @DetectsMutation(
      name = "transaction-stale-retained-keys",
      rule = "A read below the horizon needs each of its keys to be retained.")
  void readsNoCollectedVersionOfAnotherKey() {
    Response response = readWithDeletedKey();

    if (response.hasReadResult()) {
      assertThat(response.getReadResult().getRecords(1).getValue()).isEqualTo(OLD);
    } else {
      assertThat(response.getRefusal().getCode()).isEqualTo(RefusalCode.SNAPSHOT_EXPIRED);
    }
  }

  @Test
  void readsBlockedKeyWithAnotherKey() {
    Response response = readWithDeletedKey();

    KnownBug.expectFailure(
        "H6",
        "SNAPSHOT_EXPIRED",
        () -> assertThat(response.hasReadResult()).as("%s", response).isTrue());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "transaction-stale-retry",
      rule = "A read whose stale snapshot expires starts over at a fresh one.")
  void retriesReadIfIntentResolvesAfterStaleOffer(boolean readsTwoShards) {
    commit(OTHER, put(OTHER_KEY, OLD, ANY));
    read(KEY);
    strandIntent(add(KEY, 1));
    commit(PARTICIPANT, add(KEY, 100));
    cluster.advanceMillis(60_000);
    Filter offers = network.hold(LongOutageReadTest::isStaleOffer);
    PendingResponse pending = readsTwoShards ? startStaleRead(KEY, OTHER_KEY) : startStaleRead(KEY);
    cluster.advanceMillis(300);
    assertThat(offers.getMessageCount()).isPositive();
    long expectedTotal = resolveStrandedIntent();
    assertThat(pending.isDone()).isFalse();

    offers.release();

    ReadResult result = pending.awaitRead();
    assertThat(result.getRecords(0).getCounter()).isEqualTo(expectedTotal);
    if (readsTwoShards) {
      assertThat(result.getRecords(1).getValue()).isEqualTo(OLD);
    }
  }

  @Test
  @DetectsMutation(
      name = "transaction-stale-retry-limit",
      rule = "A read ends if its stale snapshot expires again without having risen.")
  @DetectsMutation(
      name = "transaction-stale-retry-superseded",
      rule = "A read that starts over ignores the replies to its earlier attempt.")
  void retriesReadOnceIfSameSnapshotExpiresAgain() {
    strandIntent(add(KEY, 1));
    commit(PARTICIPANT, add(KEY, 100));
    cluster.advanceMillis(60_000);
    Filter offers = network.duplicate(LongOutageReadTest::isStaleOffer);
    // Both shards refuse the stale snapshot, because each has an absent key.
    PendingResponse pending = startStaleRead(KEY, createKey(PARTICIPANT, "absent"), OTHER_KEY);
    Filter delayedReplies =
        network.hold(
            envelope -> envelope.message().getGroup() == OTHER && envelope.message().isReply());
    cluster.advanceMillis(300);
    assertThat(delayedReplies.getMessageCount()).isPositive();

    delayedReplies.release();

    assertThat(pending.isDone()).isFalse();
    pending.awaitRefusal(RefusalCode.SNAPSHOT_EXPIRED);
    cluster.advanceMillis(1_000);
    assertThat(offers.getMessageCount()).as("one offer per attempt").isEqualTo(2);
  }

  @Test
  void readsWithShortTimeoutGetEnoughCredits() {
    strandIntent(add(KEY, 1));
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    Request.Builder request = createRead(0, KEY).setTimeoutMillis(450);
    request.getReadBuilder().setAllowStale(true);
    List<PendingResponse> reads = new ArrayList<>();
    for (int count = 0; count < 3_000; count++) {
      reads.add(submit(gateway, request));
      cluster.advanceMillis(count % 6 == 0 ? 10 : 0);
    }

    reads.subList(2_400, 3_000).forEach(PendingResponse::awaitRead);
  }

  private Response readWithDeletedKey() {
    Key neighbor = createKey(PARTICIPANT, "neighbor");
    commit(PARTICIPANT, put(neighbor, OLD, ANY));
    strandIntent(add(KEY, 1));
    commit(PARTICIPANT, delete(neighbor, ANY));
    cluster.advanceMillis(60_000);
    participant.getLeader().store.invalidateHeads();
    return startStaleRead(KEY, neighbor).awaitResponse();
  }

  private void strandIntent(Step step) {
    home.holdCommits();
    startCommit(id, step);
    network.hold(TestNetwork.isTo(home.getLeader()));
    assertThat(participant.getLeader().getStatus().getValidatedIntentCount()).isOne();
  }

  /** Makes the home available under a new leader, and returns the total of the counter KEY. */
  private long resolveStrandedIntent() {
    home.replaceLeader();
    home.releaseCommits();
    return read(KEY).getCounter();
  }

  private static boolean isStaleOffer(Envelope envelope) {
    return envelope.message().getType() == MessageType.REPLY
        && envelope.message().getReply().hasBlockedTimestamp();
  }

  private PendingResponse startStaleRead(Key... keys) {
    Request.Builder request = createRead(0, keys);
    request.getReadBuilder().setAllowStale(true);
    return submit(request);
  }
}
