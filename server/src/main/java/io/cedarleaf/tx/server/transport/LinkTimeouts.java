package io.cedarleaf.tx.server.transport;

/**
 * The timeouts of peer connections. They grow with the cluster, because all other nodes may connect
 * to one node at once, and a connection that times out only adds to that node's backlog.
 *
 * @param responseMillis the timeout for a connect, and for an acknowledgment
 * @param reconnectMillis the delay after a failure; limits a node to 1,000 attempts a second from
 *     each loop index
 * @param idleMillis a connection closes after one to two such periods without a frame
 */
public record LinkTimeouts(int responseMillis, int reconnectMillis, int idleMillis) {
  private static final int RESPONSE_MILLIS_PER_NODE = 8;
  private static final int IDLE_MILLIS = 180_000;

  public static LinkTimeouts computeForCluster(int nodeCount) {
    return new LinkTimeouts(
        Math.clamp((long) RESPONSE_MILLIS_PER_NODE * nodeCount, 1_000, 8_000),
        Math.clamp(nodeCount, 50, 1_000),
        IDLE_MILLIS);
  }

  int getHandshakeMillis() {
    return 2 * responseMillis;
  }
}
