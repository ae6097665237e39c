package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.proto.RefusalCode.FEED_EXPIRED;
import static io.cedarleaf.tx.api.proto.RefusalCode.FEED_NOT_FOUND;
import static io.cedarleaf.tx.api.proto.RefusalCode.INVALID_ARGUMENT;
import static io.cedarleaf.tx.api.proto.RefusalCode.LIMIT_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.AcknowledgeFeedRequest;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.DeleteFeedRequest;
import io.cedarleaf.tx.api.proto.Feed;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedState;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ListFeedsRequest;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedTest extends Scenario {
  private static final String NAME = "feed";
  private static final Version ANY = Version.newBuilder().setAny(true).build();

  private final CreateFeedRequest.Builder options = CreateFeedRequest.newBuilder().setName(NAME);
  private final ReadFeedRequest.Builder request = ReadFeedRequest.newBuilder().setName(NAME);
  private Supplier<TestNode> pageGateways = () -> cluster.addGateway(OPTIONS);

  @Test
  @DetectsMutation(
      name = "feed-start-position",
      rule = "A read from the start gets the whole feed or a refusal, whatever is acknowledged.")
  void readFromTheStartSkipsNothingThatIsAcknowledged() {
    commit(HOME, put(KEY, OLD, ANY));
    options.setIncludeSnapshot(true);
    createFeed();
    commit(HOME, put(KEY, NEW, ANY));
    readToEnd();
    awaitFeeds(startAcknowledgment(request.getPosition()));

    request.setPosition(FeedPosition.START);
    List<FeedPage> pages = readPagesToEnd();

    assertThat(pages)
        .flatMap(FeedPage::getRecordsList)
        .extracting(KeyRecord::getValue)
        .containsExactly(OLD);
    assertThat(pages).flatMap(FeedPage::getTransactionsList).hasSize(1);
    for (int count = 0; count < 30; count++) {
      cluster.advanceMillis(5_000);
      readToEnd();
      awaitFeeds(startAcknowledgment(request.getPosition()));
    }
    request.setPosition(FeedPosition.START);
    assertThat(startPage().awaitResponse().getRefusal().getCode())
        .isEqualTo(RefusalCode.FEED_EXPIRED);
  }

  @Test
  void readsAPartWithoutAPositionWhileAnUnrelatedShardIsDown() {
    options.setPartCount(TestCluster.SHARD_COUNT);
    createFeed();
    request.setPart(HOME);
    String storedPosition = readPage().getPosition();
    participant.holdConfirmations();
    request.setPosition(storedPosition);
    assertThat(startPage().awaitResponse().hasFeedPage()).isTrue();

    request.clearPosition();
    RefusalCode code = startPage().awaitResponse().getRefusal().getCode();

    KnownBug.expectFailure(
        "H1032", "UNAVAILABLE", () -> assertThat(code.getNumber()).as(code.name()).isZero());
  }

  @Test
  void returnsNetEffectsOfWholeTransactionsInOrder() {
    commit(HOME, put(KEY, OLD, ANY));
    createFeed();
    long first =
        commit(
            HOME,
            put(KEY, OLD, ANY),
            put(KEY, NEW, ANY),
            add(HOME_KEY, 2),
            add(HOME_KEY, 3),
            append(OTHER_KEY, OLD));
    commit(HOME, check(KEY, Versions.ofTimestamp(first)));
    long second = commit(OTHER, delete(KEY, ANY), add(KEY, 7));

    List<FeedTransaction> transactions = readToEnd();

    assertThat(transactions)
        .extracting(FeedTransaction::getCommitTimestamp)
        .containsExactly(first, second);
    assertThat(transactions.getFirst().getChangesList())
        .containsExactlyInAnyOrder(
            createChange(Operation.PUT, KEY).setValue(NEW).build(),
            createChange(Operation.ADD, HOME_KEY).setDelta(5).build(),
            createChange(Operation.APPEND, OTHER_KEY).setValue(OLD).setStepIndex(4).build());
    assertThat(transactions.getLast().getChangesList())
        .containsExactly(
            createChange(Operation.DELETE, KEY).build(),
            createChange(Operation.ADD, KEY).setDelta(7).build());
    request.setPosition(transactions.getFirst().getPosition());
    assertThat(readToEnd()).containsExactly(transactions.getLast());
  }

  @Test
  @DetectsMutation(
      name = "feed-whole-transactions",
      rule = "A page ends at the first position that any shard has left out.")
  void smallPagesKeepTransactionsWhole() {
    createFeed();
    ByteString large = ByteString.copyFrom(new byte[5_000]);
    for (int count = 0; count < 4; count++) {
      commit(HOME, add(HOME_KEY, 1), put(KEY, large, ANY));
    }
    request.setSizeBytes(2_000);

    assertThat(readToEnd())
        .extracting(FeedTransaction::getChangesCount)
        .containsExactly(2, 2, 2, 2);
  }

  @Test
  @DetectsMutation(
      name = "feed-intents",
      rule = "A feed's resolved timestamp is below every intent.")
  void unresolvedIntentHoldsBackItsTransaction() {
    createFeed();
    holdResolutions(PARTICIPANT);
    long timestamp = commit(HOME, add(HOME_KEY, 1), add(KEY, 1));

    assertThat(readPage().getResolvedTimestamp()).isLessThan(timestamp);
    assertThat(readToEnd()).extracting(FeedTransaction::getChangesCount).containsExactly(2);
  }

  @Test
  @DetectsMutation(
      name = "feed-proposed-records",
      rule = "A feed's page waits for the proposed final records.")
  void proposedCommitRecordPrecedesThePage() {
    createFeed();
    home.holdCommits();
    PendingResponse write = startCommit(id, add(HOME_KEY, 1));
    PendingResponse read = startPage();
    home.releaseCommits();

    assertThat(awaitPage(read).getTransactionsList())
        .extracting(FeedTransaction::getCommitTimestamp)
        .containsExactly(write.awaitCommit());
  }

  @Test
  @DetectsMutation(
      name = "feed-floor",
      rule = "A feed's page raises the floor to its resolved timestamp.")
  void commitWithEarlierOracleTimestampFollowsThePage() {
    options.setPartCount(TestCluster.SHARD_COUNT);
    createFeed();
    Filter validations = holdValidatedReplies(PARTICIPANT);
    PendingResponse write = startCommit(id, add(HOME_KEY, 1), add(KEY, 1));
    cluster.advanceMillis(20);
    long resolvedTimestamp = readPage().getResolvedTimestamp();
    validations.release();

    assertThat(write.awaitCommit()).isGreaterThan(resolvedTimestamp);
  }

  @Test
  @DetectsMutation(
      name = "feed-confirmation",
      rule = "A feed's resolved timestamp needs a confirmation of leadership.")
  void deposedLeaderResolvesNothing() {
    createFeed();
    readPage();
    participant.deposeLeader();
    long timestamp = commit(PARTICIPANT, add(KEY, 1));

    FeedPage page =
        awaitPage(submit(cluster.addStaleGateway(), Request.newBuilder().setReadFeed(request)));

    assertThat(page.getTransactionsList())
        .extracting(FeedTransaction::getCommitTimestamp)
        .containsExactly(timestamp);
  }

  @Test
  @DetectsMutation(
      name = "feed-snapshot-intents",
      rule = "A feed's snapshot waits for the intents at or below it.")
  void snapshotJoinsTheChanges() {
    holdResolutions(PARTICIPANT);
    commit(HOME, add(KEY, 1));
    options.setIncludeSnapshot(true);
    createFeed();
    commit(PARTICIPANT, add(KEY, 10));

    List<FeedPage> pages = readPagesToEnd();

    assertThat(pages)
        .flatExtracting(FeedPage::getRecordsList)
        .extracting(KeyRecord::getCounter)
        .containsExactly(1L);
    assertThat(pages)
        .flatExtracting(FeedPage::getTransactionsList)
        .flatExtracting(FeedTransaction::getChangesList)
        .extracting(Change::getDelta)
        .containsExactly(10L);
  }

  @Test
  void everySnapshotRecordOfLogHasItsVersion() {
    commit(HOME, append(KEY, OLD));
    long version = commit(HOME, append(KEY, NEW));
    options.setIncludeSnapshot(true);
    createFeed();
    request.setSizeBytes(1);

    assertThat(readPagesToEnd())
        .flatExtracting(FeedPage::getRecordsList)
        .extracting(record -> record.getVersion().getTimestamp())
        .containsExactly(version, version);
  }

  @ParameterizedTest
  @CsvSource({"k, l", "'', ''", "k\uD7FF, k\uE000", "k\uDBFF\uDFFF, l", "\uDBFF\uDFFF, ''"})
  void rangeDeletionHasBoundsAndComesFirst(String prefix, String expectedEnd) {
    createFeed();
    var deletion =
        Step.newBuilder()
            .setOperation(Operation.DELETE_RANGE)
            .setKey(KEY.toBuilder().setItem(prefix));
    commit(HOME, deletion.build(), put(KEY, NEW, ANY));

    assertThat(readToEnd())
        .flatExtracting(FeedTransaction::getChangesList)
        .extracting(Change::getOperation, Change::getStart, Change::getEnd)
        .containsExactly(
            tuple(Operation.DELETE_RANGE, prefix, expectedEnd), tuple(Operation.PUT, "", ""));
  }

  @Test
  void partsDivideKeysAndOutcomes() {
    options.setPartCount(TestCluster.SHARD_COUNT);
    createFeed();
    commit(HOME, add(KEY, 1), add(OTHER_KEY, 1));
    startAbort().awaitAbort(AbortReason.ABORT_REASON_REQUESTED);
    request.setIncludeOutcomes(true);

    assertThat(readToEnd())
        .extracting(
            FeedTransaction::getChangesCount, transaction -> transaction.getOutcome().hasAbort())
        .containsExactly(tuple(0, false), tuple(0, true));
    request.clearPosition().setPart(PARTICIPANT);
    assertThat(readToEnd())
        .flatExtracting(FeedTransaction::getChangesList)
        .extracting(Change::getKey)
        .containsExactly(KEY);
    request.clearPosition().setPart(TestCluster.SHARD_COUNT);
    startPage().awaitRefusal(INVALID_ARGUMENT);
  }

  @Test
  @DetectsMutation(
      name = "feed-horizon",
      rule = "The horizon stays below a feed's acknowledged position.")
  void replacedValueOutlivesTheSnapshotLifetime() {
    createFeed();
    commit(HOME, put(KEY, OLD, ANY));
    commit(HOME, put(KEY, NEW, ANY));
    cluster.advanceMillis(30_000);
    participant.replaceLeader();

    assertThat(readValuesToEnd()).containsExactly(OLD, NEW);
  }

  @Test
  @DetectsMutation(
      name = "feed-recent-start",
      rule = "A leader's recent changes begin above those from before its term.")
  @DetectsMutation(
      name = "feed-recent-coverage",
      rule = "A read that begins below a leader's recent changes goes to the store.")
  void onlyChangesFromBeforeTheTermAreReadFromTheStore() {
    createFeed();
    commit(HOME, put(KEY, OLD, ANY));
    cluster.advanceMillis(1_000); // Applies its resolution.
    participant.replaceLeader();
    commit(HOME, put(KEY, NEW, ANY));
    cluster.advanceMillis(1_000);
    assertThat(readValuesToEnd()).containsExactly(OLD, NEW);
    long storeReadCount = cluster.getEventCount(Event.FEED_STORE_READ);
    assertThat(storeReadCount).isPositive();

    commit(HOME, put(KEY, OLD, ANY));
    commit(HOME, put(KEY, NEW, ANY));

    assertThat(readValuesToEnd()).containsExactly(OLD, NEW);
    assertThat(cluster.getEventCount(Event.FEED_STORE_READ)).isEqualTo(storeReadCount);
  }

  @Test
  @DetectsMutation(
      name = "feed-position-below-horizon",
      rule = "A feed refuses a position whose changes may have been collected.")
  void releasedPositionExpires() {
    createFeed();
    String oldPosition = readPage().getPosition();
    commit(HOME, put(KEY, OLD, ANY));
    readToEnd();
    startAcknowledgment(request.getPosition()).awaitResponse();
    startAcknowledgment(oldPosition).awaitResponse();
    cluster.advanceMillis(30_000);

    request.setPosition(oldPosition);
    startPage().awaitRefusal(FEED_EXPIRED);
    request.clearPosition();
    assertThat(readToEnd()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "feed-max-lag",
      rule = "A feed that exceeds its maximum lag releases the horizon.")
  void feedExpiresAfterItsMaximumLag() {
    options.setMaxLagSeconds(60);
    createFeed();
    long snapshot = takeSnapshot();
    // A consumer gets 30 s to catch up, since the lag may come from a downtime of the cluster.
    cluster.advanceMillis(89_000);
    readPage();
    cluster.advanceMillis(8_000);

    startPage().awaitRefusal(FEED_EXPIRED);
    submit(createRead(snapshot, KEY)).awaitRefusal(RefusalCode.SNAPSHOT_EXPIRED);
    assertThat(listFeeds())
        .extracting(Feed::getState)
        .containsExactly(FeedState.FEED_STATE_EXPIRED);
    submit(Request.newBuilder().setCreateFeed(options)).awaitRefusal(FEED_EXPIRED);
  }

  @Test
  @DetectsMutation(
      name = "feed-disk-space",
      rule = "A feed that holds the horizon on a nearly full disk expires.")
  void onlyLaggingFeedExpiresOnFullDisk() {
    createFeed();
    participant.getLeader().diskShortage = new DiskShortage(0, /* isExhausted= */ false);
    cluster.advanceMillis(10_000);
    readPage();
    cluster.advanceMillis(15_000);

    startPage().awaitRefusal(FEED_EXPIRED);
  }

  @Test
  void dataLossExpiresTheFeed() {
    createFeed();
    participant.detachFollowers();
    commit(PARTICIPANT, add(KEY, 1));
    assertThat(readToEnd()).hasSize(1);
    participant.recoverWithLoss(DataLoss.newBuilder());
    cluster.publishLoss(PARTICIPANT);

    startPage().awaitRefusal(FEED_EXPIRED);
  }

  @Test
  void positionOfDeletedFeedExpires() {
    createFeed();
    readPage();
    deleteFeed();
    startPage().awaitRefusal(FEED_NOT_FOUND);
    commit(HOME, add(KEY, 1));
    createFeed();

    startPage().awaitRefusal(FEED_EXPIRED);
  }

  @Test
  @DetectsMutation(
      name = "feed-old-copies",
      rule = "A shard expires a feed whose consumer expects a later durable timestamp than it has.")
  void expectedDurableTimestampMustHaveBeenReturned() {
    createFeed();
    String position = readPage().getPosition();
    long first = commit(HOME, add(KEY, 1));
    long durableTimestamp =
        awaitFeeds(startAcknowledgment(position, 1)).getFirst().getDurableTimestamp();
    assertThat(durableTimestamp).isGreaterThanOrEqualTo(first);
    awaitFeeds(startAcknowledgment(position, durableTimestamp));
    cluster.advanceMillis(100);
    long second = commit(HOME, add(KEY, 1));
    awaitFeeds(startAcknowledgment(readPage().getPosition()));

    startAcknowledgment(position, second).awaitRefusal(FEED_EXPIRED);
    startPage().awaitRefusal(FEED_EXPIRED);
  }

  @Test
  void creationIsRepeatableAndBounded() {
    long startTimestamp = createFeed().getStartTimestamp();
    assertThat(createFeed().getStartTimestamp()).isEqualTo(startTimestamp);
    submit(Request.newBuilder().setCreateFeed(options.setPartCount(2)))
        .awaitRefusal(INVALID_ARGUMENT);
    submit(Request.newBuilder().setCreateFeed(options.setName("a/b")))
        .awaitRefusal(INVALID_ARGUMENT);
    for (int index = 1; index < Limits.MAX_FEED_COUNT; index++) {
      options.setName(NAME + index);
      createFeed();
    }

    submit(Request.newBuilder().setCreateFeed(options.setName("extra")))
        .awaitRefusal(LIMIT_EXCEEDED);
    deleteFeed();
    assertThat(listFeeds()).hasSize(Limits.MAX_FEED_COUNT - 1);
  }

  @Test
  @DetectsMutation(
      name = "feed-position-scope",
      rule = "A position is valid only for its own feed and cluster.")
  void positionOfAnotherFeedIsRefused() {
    createFeed();
    options.setName("other");
    createFeed();
    String position = readPage().getPosition();

    request.setName("other");
    startPage().awaitRefusal(INVALID_ARGUMENT);
    for (String malformed : List.of("start", position.substring(2), "00" + position.substring(2))) {
      startAcknowledgment(malformed).awaitRefusal(INVALID_ARGUMENT);
    }
  }

  @Test
  void consumerThatIsBehindNeedsNoConfirmation() {
    pageGateways = Suppliers.memoize(pageGateways::get);
    createFeed();
    ByteString large = ByteString.copyFrom(new byte[1_000]);
    List<Long> timestamps = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      timestamps.add(commit(HOME, add(HOME_KEY, 1), put(KEY, large, ANY)));
      cluster.advanceMillis(100);
    }
    request.setSizeBytes(2_000);
    List<FeedTransaction> transactions = new ArrayList<>(readPage().getTransactionsList());

    // This proposal would hold back a new resolved timestamp.
    home.holdCommits();
    PendingResponse write = startCommit(id, add(HOME_KEY, 1));
    FeedPage page = readPage();
    assertThat(page.getTransactionsList()).isNotEmpty();
    assertThat(page.getCaughtUp()).isFalse();
    transactions.addAll(page.getTransactionsList());
    home.releaseCommits();
    timestamps.add(write.awaitCommit());
    transactions.addAll(readToEnd());

    assertThat(transactions).extracting(FeedTransaction::getCommitTimestamp).isEqualTo(timestamps);
  }

  @Test
  void intervalHasItsCommitsAndNeedsNoConfirmation() {
    createFeed();
    readPage();
    List<Long> timestamps = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      timestamps.add(commit(HOME, add(HOME_KEY, 1), add(KEY, 1)));
      cluster.advanceMillis(100);
    }
    request.setResolveOnly(true);
    FeedPage poll = readPage();
    assertThat(poll.getTransactionsList()).isEmpty();
    assertThat(poll.getPosition()).isEqualTo(poll.getStartPosition());
    assertThat(poll.getAvailableTimestamp()).isGreaterThanOrEqualTo(timestamps.getLast());
    home.holdCommits();
    startCommit(id, add(HOME_KEY, 1));

    request
        .setResolveOnly(false)
        .setAfterTimestamp(timestamps.get(0))
        .setMaxTimestamp(timestamps.get(2));
    FeedPage page = readPage();

    assertThat(page.getTransactionsList())
        .extracting(FeedTransaction::getCommitTimestamp)
        .isEqualTo(timestamps.subList(1, 3));
    assertThat(page.getResolvedTimestamp()).isEqualTo(timestamps.get(2));
    assertThat(page.getCaughtUp()).isFalse();
    home.releaseCommits();
  }

  @Test
  @DetectsMutation(
      name = "feed-interval-size",
      rule = "A page with max_timestamp never exceeds its size_bytes.")
  void intervalEndsBeforeAnOversizedTransaction() {
    createFeed();
    readPage();
    long timestamp = commit(PARTICIPANT, put(KEY, ByteString.copyFrom(new byte[5_000]), ANY));
    request.setSizeBytes(2_000).setMaxTimestamp(timestamp);

    FeedPage page = readPage();

    assertThat(page.getTransactionsList()).isEmpty();
    assertThat(page.getResolvedTimestamp()).isLessThan(timestamp);
    request.clearMaxTimestamp();
    assertThat(readToEnd()).hasSize(1);
  }

  @Test
  void intervalEndsBeforeAnUnresolvedIntent() {
    createFeed();
    readPage();
    holdResolutions(PARTICIPANT);
    long timestamp = commit(HOME, add(HOME_KEY, 1), add(KEY, 1));
    request.setMaxTimestamp(Long.MAX_VALUE - 1);

    FeedPage page = readPage();

    assertThat(page.getTransactionsList()).isEmpty();
    assertThat(page.getResolvedTimestamp()).isLessThan(timestamp);
  }

  @Test
  void invalidIntervalIsRefused() {
    createFeed();
    request.setMaxTimestamp(1);
    startPage().awaitRefusal(INVALID_ARGUMENT);
    request.clearMaxTimestamp();
    long timestamp = readPage().getResolvedTimestamp();

    request.setAfterTimestamp(timestamp);
    startPage().awaitRefusal(INVALID_ARGUMENT);
    request.setMaxTimestamp(timestamp + 1).setResolveOnly(true);
    startPage().awaitRefusal(INVALID_ARGUMENT);
    request.clearResolveOnly().setAfterTimestamp(Long.MAX_VALUE - 2);
    request.setMaxTimestamp(Long.MAX_VALUE - 1);
    startPage().awaitRefusal(INVALID_ARGUMENT);
    request.setMaxTimestamp(Long.MAX_VALUE);
    startPage().awaitRefusal(LIMIT_EXCEEDED);
  }

  @Test
  @DetectsMutation(
      name = "feed-interval-version",
      rule = "A page offers intervals only once no node of release 0.8.0 remains.")
  void onlyVersion2OffersIntervals() {
    createFeed();
    FeedPage page = readPage();
    assertThat(page.getSuggestedSpan()).isPositive();
    assertThat(page.getAvailableTimestamp()).isEqualTo(page.getResolvedTimestamp());

    pageGateways = () -> cluster.addVersion1Gateway(OPTIONS);

    assertThat(readPage().getSuggestedSpan()).isZero();
  }

  @Test
  @DetectsMutation(
      name = "feed-yield",
      rule = "A page of a feed's snapshot waits while a leader is congested.")
  void snapshotPageWaitsForACongestedLeaderButCommitsAndChangesDoNot() {
    pageGateways = Suppliers.memoize(pageGateways::get);
    commit(HOME, put(HOME_KEY, OLD, ANY));
    options.setPartCount(TestCluster.SHARD_COUNT).setIncludeSnapshot(true);
    createFeed();
    FeedPage snapshotPage = readPage();
    participant.holdCommits();
    startCommit(PARTICIPANT, put(KEY, ByteString.copyFrom(new byte[7 << 20]), ANY));
    // The probes for this commit return the load.
    submit(pageGateways.get(), createCommit(createId(PARTICIPANT), add(KEY, 1)));
    cluster.advanceMillis(500);

    PendingResponse changesRead = startPage();
    assertThat(changesRead.isDone()).isTrue();
    request.setPosition(snapshotPage.getStartPosition());
    PendingResponse read = startPage();
    submit(pageGateways.get(), createCommit(id, put(HOME_KEY, NEW, ANY))).awaitCommit();
    cluster.advanceMillis(500);
    assertThat(read.isDone()).isFalse();
    cluster.advanceMillis(600);

    assertThat(read.isDone()).isTrue();
    assertThat(awaitPage(read).getRecordsList())
        .extracting(KeyRecord::getValue)
        .containsExactly(OLD);
  }

  @Test
  @DetectsMutation(
      name = "feed-work-per-turn",
      rule = "A loop divides its work for the pages of feeds among its turns.")
  void commitOvertakesABurstOfPages() {
    createFeed();
    String firstPosition = readPage().getPosition();
    long timestamp = 0;
    for (int count = 0; count < 20; count++) {
      timestamp = commit(HOME, put(HOME_KEY, ByteString.copyFrom(new byte[10_000]), ANY));
    }
    request.setMaxTimestamp(timestamp);
    readPage();
    TestNode gateway = pageGateways.get();
    Request read = Request.newBuilder().setReadFeed(request.setPosition(firstPosition)).build();
    List<PendingResponse> reads =
        Stream.generate(() -> new PendingResponse(cluster, gateway, read)).limit(12).toList();
    List<Long> pageCounts = new ArrayList<>();

    gateway.service.submit(
        new RequestView().wrap(createCommit(id, put(HOME_KEY, NEW, ANY)).build()),
        _ -> pageCounts.add(reads.stream().filter(PendingResponse::isDone).count()));
    cluster.runUntilIdle();

    assertThat(pageCounts).singleElement().matches(count -> count < reads.size() / 2);
    assertThat(reads)
        .allSatisfy(page -> assertThat(awaitPage(page).getTransactionsList()).hasSize(20));
  }

  @Test
  @DetectsMutation(
      name = "feed-joined-resend",
      rule = "A resent call for changes joins the load of its earlier send.")
  void slowLoadIsNotRepeatedForAResend() {
    options.setPartCount(TestCluster.SHARD_COUNT);
    createFeed();
    commit(PARTICIPANT, put(KEY, OLD, ANY));
    participant.replaceLeader();
    participant.getLeader().holdLoads("loadChangeRows");
    request.setPart(PARTICIPANT);

    PendingResponse read = startPage();
    cluster.advanceMillis(3_000);
    participant.getLeader().releaseLoads();

    assertThat(awaitPage(read).getTransactionsList()).hasSize(1);
    assertThat(cluster.getEventCount(Event.CALL_RESENT)).isPositive();
    assertThat(cluster.getEventCount(Event.FEED_STORE_READ)).isOne();
  }

  private Feed createFeed() {
    return awaitFeeds(submit(Request.newBuilder().setCreateFeed(options))).getFirst();
  }

  private void deleteFeed() {
    awaitFeeds(
        submit(Request.newBuilder().setDeleteFeed(DeleteFeedRequest.newBuilder().setName(NAME))));
  }

  private List<Feed> listFeeds() {
    return awaitFeeds(
        submit(Request.newBuilder().setListFeeds(ListFeedsRequest.getDefaultInstance())));
  }

  private static List<Feed> awaitFeeds(PendingResponse pending) {
    Response response = pending.awaitResponse();
    assertThat(response.hasFeedList()).as("%s", response).isTrue();
    return response.getFeedList().getFeedsList();
  }

  private PendingResponse startAcknowledgment(String position) {
    return startAcknowledgment(position, 0);
  }

  private PendingResponse startAcknowledgment(String position, long expectedDurableTimestamp) {
    return submit(
        Request.newBuilder()
            .setAcknowledgeFeed(
                AcknowledgeFeedRequest.newBuilder()
                    .setName(NAME)
                    .setPosition(position)
                    .setExpectedDurableTimestamp(expectedDurableTimestamp)));
  }

  private PendingResponse startPage() {
    return submit(pageGateways.get(), Request.newBuilder().setReadFeed(request));
  }

  /** Also advances request. */
  private FeedPage awaitPage(PendingResponse pending) {
    Response response = pending.awaitResponse();
    assertThat(response.hasFeedPage()).as("%s", response).isTrue();
    request.setPosition(response.getFeedPage().getPosition());
    return response.getFeedPage();
  }

  private FeedPage readPage() {
    return awaitPage(startPage());
  }

  private List<FeedPage> readPagesToEnd() {
    long timestamp = takeSnapshot();
    List<FeedPage> pages = new ArrayList<>();
    do {
      pages.add(readPage());
      assertThat(pages).hasSizeLessThan(100);
      cluster.advanceMillis(pages.getLast().getCaughtUp() ? 100 : 0);
    } while (pages.getLast().getResolvedTimestamp() < timestamp);
    return pages;
  }

  private List<FeedTransaction> readToEnd() {
    return readPagesToEnd().stream().flatMap(page -> page.getTransactionsList().stream()).toList();
  }

  private List<ByteString> readValuesToEnd() {
    return readToEnd().stream()
        .flatMap(transaction -> transaction.getChangesList().stream())
        .map(Change::getValue)
        .toList();
  }

  private static Change.Builder createChange(Operation operation, Key key) {
    return Change.newBuilder().setOperation(operation).setKey(key);
  }
}
