package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.deleteRange;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.proto.RefusalCode.LIMIT_EXCEEDED;
import static io.cedarleaf.tx.api.proto.RefusalCode.STEP_MISSING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log entry and the feed's changes of a commit with long keys. */
class ProducedSizeTest extends Scenario {
  private static final String PADDING = "k".repeat(4_000);
  private static final int MAX_STEP_OVERHEAD_BYTES = 128;
  private static final String PARTITION = KEY.getPartition();
  private static final ItemRange FEED_RANGE = ItemRange.ofPrefix(PARTITION, "range/");

  @Test
  @DetectsMutation(name = "size-repeated-key", rule = "The effects of a step have its key once.")
  void entryHasEachKeyOnce() {
    Step[] renewals = createSteps(10, ProducedSizeTest::createExpiringPut);
    commit(PARTICIPANT, renewals);
    assertEntryHasSizeOf(renewals);
    assertEntryHasSizeOf(
        Stream.concat(
                Stream.of(deleteRange(ItemRange.ofPrefix(PARTITION, ""))),
                Stream.of(createSteps(10, key -> append(key, NEW))))
            .toArray(Step[]::new));
    assertEntryHasSizeOf(createSteps(10, key -> Steps.trimToNewest(key, 0)));
  }

  @Test
  @DetectsMutation(name = "size-range-end", rule = "The effect of a range has its prefix once.")
  void entryHasEachPrefixOnce() {
    long snapshot = takeSnapshot();
    assertEntryHasSizeOf(createSteps(10, key -> checkRange(PARTITION, key.getItem(), snapshot)));
    assertEntryHasSizeOf(
        createSteps(10, key -> deleteRange(ItemRange.ofPrefix(PARTITION, key.getItem()))));
  }

  @Test
  void entryHasTheKeyOfEachAppendLikeItsRows() {
    assertEntryHasSizeOf(createSteps(10, _ -> append(createKey(PARTICIPANT, PADDING), NEW)));
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "size-commit-entry",
      rule = "A leader proposes no commit that a follower of release 0.8.0 would drop.")
  void version1RefusesAnEntryAboveTheFrameLimit(int homeShard) {
    Step[] renewals = createSteps(5_500, ProducedSizeTest::createExpiringPut);
    commit(PARTICIPANT, renewals);
    participant.replicas.forEach(replica -> replica.groupVersion = 1);

    var transactionId = createId(homeShard);
    Refusal refusal = startCommit(transactionId, renewals).awaitResponse().getRefusal();

    assertThat(refusal.getCode()).isEqualTo(LIMIT_EXCEEDED);
    assertThat(refusal.getMessage()).contains("limit of 65011712 bytes", "finalize the upgrade");
    commit(PARTICIPANT, renewals[0]);
    participant.replicas.forEach(replica -> replica.groupVersion = 2);
    startCommit(transactionId, renewals).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "size-range-bounds",
      rule = "The bounds of a commit's ranges count toward the limit, with its staged steps.")
  void rangeBoundsCountWithStagedSteps() {
    ByteString value = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES - 100]);
    Stream<Step> references =
        IntStream.range(0, 4)
            .mapToObj(index -> stage(index, put(createKey(HOME, "v" + index), value, ANY)));
    Step range = deleteRange(ItemRange.ofBounds(PARTITION, PADDING, ""));

    startCommit(id, Stream.concat(references, Stream.of(range)).toArray(Step[]::new))
        .awaitRefusal(LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(name = "size-feed-deletes", rule = "A feed has the key of a step once.")
  @DetectsMutation(
      name = "size-feed-explicit-delete",
      rule = "A feed omits only a delete that a range deletion implies.")
  void feedOmitsOnlyImpliedDeletes(boolean readsStore) {
    List<Key> insideKeys =
        IntStream.range(1_000, 1_500)
            .mapToObj(index -> createKey(PARTICIPANT, "range/" + index + PADDING))
            .toList();

    List<Change> changes = replaceRangeAndReadFeed(insideKeys, readsStore);

    var expected = new ArrayList<>(List.of(FEED_RANGE.createDeletion().build()));
    insideKeys.forEach(key -> expected.add(createAddition(key).setFollowsDeletion(true).build()));
    expected.addAll(List.of(createDeletion(KEY), createAddition(KEY).build()));
    assertThat(changes).isEqualTo(expected);
  }

  @Test
  @DetectsMutation(
      name = "size-feed-plain-form",
      rule = "An ordinary transaction has the same changes in a feed at every cluster version.")
  void feedKeepsTheImpliedDeletesOfASmallTransaction() {
    Key inside = createKey(PARTICIPANT, "range/1");

    assertThat(replaceRangeAndReadFeed(List.of(inside), /* readsStore= */ false))
        .containsExactly(
            FEED_RANGE.createDeletion().build(),
            createDeletion(inside),
            createAddition(inside).build(),
            createDeletion(KEY),
            createAddition(KEY).build());
  }

  /** Replaces the values of insideKeys by a range deletion, and KEY by a delete, with counters. */
  private List<Change> replaceRangeAndReadFeed(List<Key> insideKeys, boolean readsStore) {
    commit(
        PARTICIPANT, insideKeys.stream().map(key -> createExpiringPut(key)).toArray(Step[]::new));
    commit(PARTICIPANT, add(KEY, 5));
    submit(Request.newBuilder().setCreateFeed(CreateFeedRequest.newBuilder().setName("feed")))
        .awaitResponse();
    var steps = new ArrayList<>(List.of(deleteRange(FEED_RANGE)));
    insideKeys.forEach(key -> steps.add(add(key, 1)));
    steps.addAll(List.of(delete(KEY, ANY), add(KEY, 1)));
    commit(PARTICIPANT, steps.toArray(Step[]::new));
    if (readsStore) {
      participant.replaceLeader();
    }
    cluster.advanceMillis(100);
    return submit(Request.newBuilder().setReadFeed(ReadFeedRequest.newBuilder().setName("feed")))
        .awaitResponse()
        .getFeedPage()
        .getTransactions(0)
        .getChangesList();
  }

  private static Change.Builder createAddition(Key key) {
    return Change.newBuilder().setOperation(Operation.ADD).setKey(key).setDelta(1);
  }

  private static Change createDeletion(Key key) {
    return Change.newBuilder().setOperation(Operation.DELETE).setKey(key).build();
  }

  @Test
  @DetectsMutation(
      name = "size-feed-rows",
      rule = "The consumers of a large transaction take turns at its leader.")
  void leaderHoldsALargeTransactionForOneConsumerAtATime() {
    submit(Request.newBuilder().setCreateFeed(CreateFeedRequest.newBuilder().setName("feed")))
        .awaitResponse();
    commit(PARTICIPANT, createLongKeyPuts("", 24 << 20));
    // The next leader reads the values from its store.
    participant.replaceLeader();
    cluster.advanceMillis(100);
    TestReplica leader = participant.getLeader();
    leader.store.invalidateHeads();
    leader.holdLoads("loadWrittenValues");
    var read = Request.newBuilder().setReadFeed(ReadFeedRequest.newBuilder().setName("feed"));
    List<PendingResponse> pages = Stream.generate(() -> submit(read)).limit(3).toList();
    cluster.advanceMillis(100);

    assertThat(leader.node.getMemoryBudget().getUsedBytes(Use.FEED_ROWS))
        .isBetween(20L << 20, 30L << 20);

    leader.releaseLoads();
    for (PendingResponse page : pages) {
      assertThat(page.awaitResponse().getFeedPage().getTransactionsCount()).isOne();
    }
    cluster.advanceMillis(1_000);
    assertThat(leader.node.getMemoryBudget().getUsedBytes(Use.FEED_ROWS)).isZero();
  }

  @Test
  @DetectsMutation(
      name = "size-write-batch",
      rule = "The rows of a large transaction reach the store in several batches.")
  void rowsOfALargeTransactionAreStoredInParts() {
    commit(PARTICIPANT, createSteps(2_000, ProducedSizeTest::createExpiringPut));
    cluster.advanceMillis(100);

    assertThat(participant.getLeader().rows.getMaxBatchBytes()).isBetween(1 << 20, 3 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "size-background-hashes",
      rule = "A leader hashes the values of a large validation off its loop.")
  @DetectsMutation(
      name = "size-entry-hashes",
      rule = "No replica hashes the log entries of a large transaction on its loop.")
  void largeValuesAreHashedOffTheLoop(int homeShard) {
    List<ByteString> values =
        Stream.of("a", "b", "c")
            .map(text -> ByteString.copyFromUtf8(text.repeat(3 << 20)))
            .toList();
    TestReplica leader = participant.getLeader();
    leader.holdLoads("computeContentHashes");
    PendingResponse pending =
        startCommit(
            homeShard,
            put(KEY, values.get(0), ANY),
            append(createKey(PARTICIPANT, "log"), values.get(1)),
            append(createKey(PARTICIPANT, "log"), values.get(2)));
    commit(PARTICIPANT, add(createKey(PARTICIPANT, "counter"), 1));
    assertThat(pending.isDone()).isFalse();

    participant.holdCommits();
    leader.releaseLoads();
    cluster.advanceMillis(100);

    byte[] entries = ByteString.copyFrom(leader.uncommittedEntries).toByteArray();
    for (ByteString value : values) {
      long hash =
          Checksums.computeContentHash(new UnsafeBuffer(value.toByteArray()), 0, value.size());
      byte[] valueEnd =
          Bytes.concat(new byte[] {value.byteAt(0)}, Longs.toByteArray(Long.reverseBytes(hash)));
      assertThat(Bytes.indexOf(entries, valueEnd)).isPositive();
    }
    participant.releaseCommits();
    pending.awaitCommit();
    assertThat(read(createKey(PARTICIPANT, "log")).getEntriesCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "size-background-digests",
      rule = "A leader digests the steps of a large staging request off its loop.")
  void largeStagedStepsAreDigestedOffTheLoop(int heldShard) {
    List<Step> steps = createLargePuts("v");
    TestReplica leader = (heldShard == HOME ? home : participant).getLeader();
    leader.holdLoads("computeInBackground");
    PendingResponse pending = startStage(0, steps);
    cluster.advanceMillis(100);
    assertThat(pending.isDone()).isFalse();

    leader.releaseLoads();

    Step[] references = steps.stream().map(step -> createReference(step)).toArray(Step[]::new);
    assertThat(pending.awaitResponse().getDigest())
        .isEqualTo(ByteString.copyFrom(Stream.of(references).map(Step::getDigest).toList()));
    startCommit(id, references).awaitCommit();
    assertThat(read(createKey(PARTICIPANT, "large2")).getValue().equals(steps.getLast().getValue()))
        .isTrue();
  }

  @Test
  @DetectsMutation(
      name = "size-repeated-step-digests",
      rule = "A leader digests the large staged steps that a commit repeats off its loop.")
  void repeatedStagedStepsAreDigestedOffTheLoop() {
    List<Step> steps = createLargePuts("v");
    startStage(0, steps).awaitResponse();
    Step reference = createReference(steps.getFirst());
    startCommit(id, reference, steps.get(1), createLargePuts("w").getLast())
        .awaitRefusal(STEP_MISSING);
    home.getLeader().holdLoads("computeInBackground");

    PendingResponse pending = startCommit(id, reference, steps.get(1), steps.get(2), add(KEY, 1));
    cluster.advanceMillis(100);

    assertThat(pending.isDone()).isFalse();
    home.getLeader().releaseLoads();
    pending.awaitCommit();
  }

  @Test
  void commitThatOvertakesItsStagingIsDigestedOffTheLoop() {
    List<Step> steps = createLargePuts("v");
    home.holdCommits();
    startStage(0, steps);
    cluster.advanceMillis(100);
    PendingResponse pending = startCommit(id, steps.toArray(Step[]::new));
    cluster.advanceMillis(100);
    home.getLeader().holdLoads("computeInBackground");

    home.releaseCommits();
    cluster.advanceMillis(100);

    assertThat(pending.isDone()).isFalse();
    home.getLeader().releaseLoads();
    pending.awaitCommit();
  }

  private List<Step> createLargePuts(String character) {
    ByteString value = ByteString.copyFromUtf8(character.repeat(3 << 19));
    return IntStream.range(0, 3)
        .mapToObj(index -> put(createKey(PARTICIPANT, "large" + index), value, ANY))
        .toList();
  }

  private void assertEntryHasSizeOf(Step... steps) {
    cluster.advanceMillis(100);
    participant.holdCommits();
    PendingResponse pending = startCommit(PARTICIPANT, steps);
    cluster.advanceMillis(100);
    int entryBytes =
        participant.getLeader().uncommittedEntries.stream().mapToInt(ByteString::size).sum();
    participant.releaseCommits();
    pending.awaitCommit();
    int stepBytes = Stream.of(steps).mapToInt(Steps::getSizeBytes).sum();
    assertThat(entryBytes).isBetween(stepBytes, stepBytes + steps.length * MAX_STEP_OVERHEAD_BYTES);
  }

  private static Step createExpiringPut(Key key) {
    return put(key, NEW, ANY, Duration.ofDays(1));
  }

  private static Step[] createSteps(int count, Function<Key, Step> stepFactory) {
    return IntStream.range(0, count)
        .mapToObj(index -> stepFactory.apply(createKey(PARTICIPANT, index + PADDING)))
        .toArray(Step[]::new);
  }
}
