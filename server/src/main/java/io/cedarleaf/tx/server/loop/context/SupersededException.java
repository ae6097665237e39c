package io.cedarleaf.tx.server.loop.context;

/**
 * The cause of {@link LoopEnvironment#reportFatalError} when another process has taken over this
 * node ID. A restart of this process would supersede the other one in turn.
 */
public final class SupersededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SupersededException(int nodeId, int group) {
    super(
        ("Another process runs as node %d, and group %d has admitted it in place of this one. Do not"
                + " restart this process while the other one runs.")
            .formatted(nodeId, group));
  }

  /** Refuses a start from the data directory that holds markFile. */
  public SupersededException(String markFile) {
    super(
        ("Another process has taken over this node's ID, and a start would end it. Only if no other"
                + " process runs as this node, delete %s and start again.")
            .formatted(markFile));
  }
}
