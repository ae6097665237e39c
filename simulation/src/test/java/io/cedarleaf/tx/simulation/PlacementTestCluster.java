package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.simulation.SaveGenerator.Sample;
import io.cedarleaf.tx.simulation.ScaleReport.Requests;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A simulated cluster under open-loop saves and reads, for tests of leader placement. */
final class PlacementTestCluster {
  /** The requests that started in one period. Valid after {@link #stopLoad}. */
  record Period(Sample saveSample, Sample readSample) {
    Requests getSaves() {
      return saveSample.createReport();
    }

    Requests getReads() {
      return readSample.createReport();
    }
  }

  final SimulatedCluster cluster;
  private final SaveGenerator generator;
  private final int saveRate;

  PlacementTestCluster(ClusterConfig config, int saveRate, long seed) {
    cluster = new SimulatedCluster(config, seed);
    cluster.waitUntilReady();
    ClusterMap map = cluster.getMap();
    cluster
        .getGroups()
        .forEach(
            group -> cluster.moveLeader(group, Sharding.getReplicaNodes(map, group).getFirst()));
    List<CedartxClient> clients = Stream.generate(cluster::createClient).limit(2).toList();
    this.saveRate = saveRate;
    generator =
        new SaveGenerator(
            cluster.getEvents(), clients, /* readsPerSave= */ 2, new SplittableRandom(seed));
  }

  Period runLoad(int seconds) {
    var period = new Period(new Sample(), new Sample());
    generator.setSamples(period.saveSample(), period.readSample());
    Duration duration = Duration.ofSeconds(seconds);
    generator.generateUntil(cluster.getEvents().getNowNanos() + duration.toNanos(), saveRate);
    cluster.runFor(duration);
    return period;
  }

  void stopLoad() {
    cluster.waitUntil("all requests have ended", () -> !generator.hasPendingRequests());
  }

  int getViralShard() {
    return ShardMap.createInitial(cluster.getConfig().shardCount()).getShard("citation/viral");
  }

  long getLeaderCount(int nodeId) {
    return cluster.getNode(nodeId).getReplicaStatuses().stream()
        .filter(ReplicaStatus::getServing)
        .count();
  }

  long getEventCount(String name) {
    return cluster.getEventCounts().getOrDefault(name, 0L);
  }
}
