package io.cedarleaf.tx.server.cpu;

import com.google.common.net.HostAndPort;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import java.util.List;

/**
 * Decides from each sample whether a node reserves cores. A second node on them would pin its loops
 * to the same ones, and a busy process would starve the threads of the idle class.
 */
final class ReservationPolicy {
  /**
   * A burst of load contends a core briefly, so only repeated contention gets the longest backoff.
   */
  static final int MIN_BACKOFF_SAMPLE_COUNT = 4;

  static final int MAX_BACKOFF_SAMPLE_COUNT = 120;
  private static final int MIN_PERMITTING_SAMPLE_COUNT = 2;

  /** A smaller cluster is often a trial in containers, which hide that they share a machine. */
  private static final int MIN_MEMBER_COUNT = 6;

  /**
   * Beside a network tunnel, a pinned loop waits for up to 0.3. Two saturated ones wait for 0.5.
   */
  private static final double MAX_LOOP_WAIT_SHARE = 0.4;

  private static final int MIN_SHARED_CORE_COUNT = 3;

  private final boolean hasDedicatedCores;
  private int permittingSampleCount;
  private int backoffSampleCount;
  private long samplesSinceContention = Integer.MAX_VALUE;

  ReservationPolicy(boolean hasDedicatedCores) {
    this.hasDedicatedCores = hasDedicatedCores;
  }

  /** Returns whether map shows that no other member runs on the machine of nodeId. */
  static boolean hasOwnMachine(ClusterMap map, int nodeId) {
    NodeDescriptor self = map.getNodes(nodeId);
    String host = getHost(self);
    List<NodeDescriptor> peers =
        map.getNodesList().stream()
            .filter(node -> node.getNodeId() != nodeId)
            .filter(node -> node.getState() != MemberState.DECOMMISSIONED)
            .toList();
    return peers.size() + 1 >= MIN_MEMBER_COUNT
        && !host.startsWith("127.")
        && peers.stream()
            .noneMatch(
                peer ->
                    peer.getMachineId().equals(self.getMachineId()) || getHost(peer).equals(host));
  }

  /**
   * Returns whether the cores without a loop suffice for the other threads and another process.
   * With two of four, the idle class starves, and drains stall. See journal/background-pacing.md.
   */
  static boolean leavesCoresForOthers(int loopCount, int coreCount) {
    return coreCount - loopCount >= MIN_SHARED_CORE_COUNT;
  }

  /**
   * Returns whether cores are reserved until the next sample.
   *
   * @param loopWaitShare the fraction of the sample's time for which a pinned loop waited for its
   *     core, or 0 if the loops were not pinned
   */
  boolean recordSample(CoreTimes times, boolean hasOwnMachine, double loopWaitShare) {
    samplesSinceContention++;
    if (loopWaitShare > MAX_LOOP_WAIT_SHARE) {
      backoffSampleCount =
          samplesSinceContention > 2 * MAX_BACKOFF_SAMPLE_COUNT
              ? MIN_BACKOFF_SAMPLE_COUNT
              : Math.min(2 * backoffSampleCount, MAX_BACKOFF_SAMPLE_COUNT);
      samplesSinceContention = 0;
    }
    boolean isBackingOff = samplesSinceContention < backoffSampleCount;
    boolean isPermitted =
        times.permitsPinning(hasDedicatedCores)
            || (hasOwnMachine && !isBackingOff && times.permitsPinningBesideOthers());
    permittingSampleCount =
        isPermitted ? Math.min(permittingSampleCount + 1, MIN_PERMITTING_SAMPLE_COUNT) : 0;
    return permittingSampleCount == MIN_PERMITTING_SAMPLE_COUNT;
  }

  private static String getHost(NodeDescriptor node) {
    return HostAndPort.fromString(node.getPeerAddress()).getHost();
  }
}
