package io.cedarleaf.tx.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage of one shard that lasts longer than a feed's maximum lag. */
class FeedShardOutageTest extends Scenario {
  private static final String NAME = "feed";

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "feed-grace-after-outage",
      rule = "A feed's grace period begins when the last shard returns.")
  void consumerHasTimeToCatchUpAfterOutage(int shard) {
    var creation = CreateFeedRequest.newBuilder().setName(NAME).setMaxLagSeconds(60);
    submit(Request.newBuilder().setCreateFeed(creation)).awaitResponse();
    assertThat(startPage().awaitResponse().hasFeedPage()).isTrue();
    TestReplica leader = cluster.getGroup(shard).getLeader();
    TestNetwork.Filter outage =
        network.hold(TestNetwork.isTo(leader).or(TestNetwork.isFrom(leader)));
    startPage().awaitRefusal(RefusalCode.UNAVAILABLE);
    cluster.advanceMillis(120_000);
    outage.remove();
    cluster.advanceMillis(25_000);

    Response response = startPage().awaitResponse();

    assertThat(response.hasFeedPage()).as("%s", response).isTrue();
    cluster.advanceMillis(15_000);
    startPage().awaitRefusal(RefusalCode.FEED_EXPIRED);
  }

  @Test
  @DetectsMutation(
      name = "feed-grace-after-oracle-outage",
      rule = "An outage of the oracle restarts a feed's grace period.")
  void consumerHasTimeToCatchUpAfterOutageOfOracle() {
    var creation = CreateFeedRequest.newBuilder().setName(NAME).setMaxLagSeconds(60);
    submit(Request.newBuilder().setCreateFeed(creation)).awaitResponse();
    cluster.advanceMillis(70_000);
    TestNetwork.Filter outage = network.hold(TestNetwork.isTo(oracle.getLeader()));
    cluster.advanceMillis(33_000);
    outage.remove();

    cluster.advanceMillis(25_000);

    assertThat(startPage().awaitResponse().hasFeedPage()).isTrue();
  }

  private PendingResponse startPage() {
    return submit(Request.newBuilder().setReadFeed(ReadFeedRequest.newBuilder().setName(NAME)));
  }
}
