package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.runtime.Event;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader refuses a feed's page for which its memory budget has no room. */
class FeedMemoryTest extends Scenario {
  private static final String NAME = "feed";
  private static final Version ANY = Version.newBuilder().setAny(true).build();
  private static final int VALUE_COUNT = 8;

  /** Less than the headroom of a page. */
  private static final int FREE_BYTES = 64 << 10;

  private final ReadFeedRequest.Builder read = ReadFeedRequest.newBuilder().setName(NAME);

  @Test
  @DetectsMutation(
      name = "feed-page-charge",
      rule = "A feed's page is charged refusably, also if its values come from memory.")
  void pageFromMemoryLeavesTheHeadroom() {
    createFeed(/* includesSnapshot= */ false);
    commitValues(/* valueBytes= */ 1_000);

    assertThat(readAfterShortage().getFeedPage().getTransactionsList()).hasSize(VALUE_COUNT);
    assertThat(cluster.getEventCount(Event.FEED_STORE_READ)).isZero();
  }

  @Test
  @DetectsMutation(name = "feed-snapshot-charge", rule = "A snapshot's page is charged refusably.")
  void snapshotPageLeavesTheHeadroom() {
    commitValues(/* valueBytes= */ 100_000);
    createFeed(/* includesSnapshot= */ true);
    Response firstShard = submit(Request.newBuilder().setReadFeed(read)).awaitResponse();
    read.setPosition(firstShard.getFeedPage().getPosition());

    assertThat(readAfterShortage().getFeedPage().getRecordsList()).hasSize(VALUE_COUNT);
  }

  @Test
  @DetectsMutation(
      name = "feed-object-charge",
      rule = "A page that waits for a shard is charged for the objects of its changes.")
  void smallChangesAreChargedForTheirObjects() {
    createFeed(/* includesSnapshot= */ false);
    String position =
        submit(Request.newBuilder().setReadFeed(read)).awaitResponse().getFeedPage().getPosition();
    commit(
        PARTICIPANT,
        IntStream.range(0, 1_000)
            .mapToObj(index -> Steps.add(createKey(PARTICIPANT, "c" + index), 1))
            .toArray(Step[]::new));
    read.setPosition(position).setMaxTimestamp(takeSnapshot());
    network.hold(TestNetwork.isCall(Call.BodyCase.FEED, HOME));

    TestNode gateway = cluster.addGateway(OPTIONS);
    submit(gateway, Request.newBuilder().setReadFeed(read));
    cluster.advanceMillis(100);

    assertThat(gateway.getMemoryBudget().getUsedBytes(Use.LOADS)).isGreaterThan(1_000 * 170);
  }

  private void createFeed(boolean includesSnapshot) {
    var options = CreateFeedRequest.newBuilder().setName(NAME).setIncludeSnapshot(includesSnapshot);
    submit(Request.newBuilder().setCreateFeed(options)).awaitResponse();
  }

  private void commitValues(int valueBytes) {
    for (int index = 0; index < VALUE_COUNT; index++) {
      ByteString value = ByteString.copyFrom(new byte[valueBytes]);
      commit(PARTICIPANT, put(createKey(PARTICIPANT, "note" + index), value, ANY));
    }
  }

  /** Expects a refusal during a shortage, and returns the response after it. */
  private Response readAfterShortage() {
    NodeMemoryBudget budget = participant.getLeader().node.getMemoryBudget();
    long chargeBytes = budget.getFreeBytes() - FREE_BYTES;
    budget.forceCharge(Use.RESPONSES, chargeBytes);
    submit(Request.newBuilder().setReadFeed(read)).awaitRefusal(RefusalCode.OVERLOADED);
    budget.release(Use.RESPONSES, chargeBytes);

    Response response = submit(Request.newBuilder().setReadFeed(read)).awaitResponse();
    assertThat(budget.getUsedBytes(Use.LOADS)).isZero();
    return response;
  }
}
