package io.cedarleaf.tx.server.monitoring;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.server.proto.HotKey;
import org.junit.jupiter.api.Test;

class HotKeySamplerTest {
  private long nowNanos;
  private final HotKeySampler sampler =
      new HotKeySampler(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void estimatesTheRateOfAHotKeyAmongManyDistinctKeys() {
    int sampleCount = 100_000;
    for (int index = 0; index < sampleCount; index++) {
      addCommit(index % 10 == 0 ? "hot" : "note/" + index, Outcome.getDefaultInstance());
    }
    nowNanos = SECONDS.toNanos(10);

    assertThat(sampler.getHotKeys()).hasSize(1);
    HotKey hottest = sampler.getHotKeys().getFirst();
    assertThat(hottest.getKey().getPartition()).isEqualTo("hot");
    assertThat(hottest.getRate() * 10 / HotKeySampler.SAMPLE_PERIOD)
        .isBetween(10_000 - (double) sampleCount / HotKeySampler.CAPACITY, 10_000.0);
  }

  @Test
  void reportsConflictsAndDropsOldWindows() {
    Outcome conflict =
        Outcome.newBuilder()
            .addConflicts(Conflict.newBuilder().setKey(Steps.key("note", "")))
            .build();
    for (int index = 0; index < 5; index++) {
      addCommit("note", conflict);
    }
    nowNanos = SECONDS.toNanos(19);
    assertThat(sampler.getHotKeys())
        .extracting(HotKey::getAccess)
        .containsExactlyInAnyOrder(HotKey.Access.WRITE, HotKey.Access.CONFLICT);

    nowNanos = SECONDS.toNanos(20);
    assertThat(sampler.getHotKeys()).isEmpty();
  }

  private void addCommit(String partition, Outcome outcome) {
    var commit =
        CommitRequest.newBuilder()
            .setId(TransactionIds.createId(1, 2))
            .addSteps(Steps.add(Steps.key(partition, ""), 1));
    sampler.addRequest(new RequestView().wrap(Request.newBuilder().setCommit(commit).build()));
    sampler.addConflicts(outcome.getConflictsList());
  }
}
