package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.proto.Frame;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The deterministic core of one event loop. Every method must be called on the loop's thread, and
 * every callback runs there. An exception that escapes from a method or from a task of this loop is
 * a violated invariant: the caller must stop the node.
 */
public final class NodeLoop {
  /** The last parameters will be this loop's disk and store, once the storage module has them. */
  public NodeLoop(
      LoopIdentity identity, ClusterMap map, LoopOptions options, LoopEnvironment environment) {}

  /** Reads the log and the checkpoints, and starts the timers. Must be the first call. */
  public void start() {}

  /** Accepts a frame from another node or a sibling loop. */
  public void receive(Frame frame) {}

  /** Runs a client request. Calls callback exactly once, by the request's timeout. */
  public void submit(Request request, Consumer<Response> callback) {}

  public List<ReplicaStatus> getReplicaStatuses() {
    return List.of();
  }

  /** Adds this loop's counts of protocol events to counts. */
  public void addEventCounts(Map<String, Long> counts) {}

  /** Returns whether every replica of this loop has recovered and knows its leader. */
  public boolean isReady() {
    return false;
  }

  /** Declares the disk of every recovering replica current. */
  public void trustDisk() {}

  /**
   * Prepares for a stop: transfers every leadership away, and runs callback when that is done or
   * after about two seconds. The loop keeps running as a follower.
   */
  public void handOverLeadership(Runnable callback) {}
}
