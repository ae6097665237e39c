package io.cedarleaf.tx.server.bootstrap;

/** A node cannot start, because its ID is decommissioned. */
public final class DecommissionedException extends RuntimeException {
  public static final String MESSAGE =
      "This node is decommissioned, and its data directory can be deleted. To add the machine again"
          + " under a new ID, start it with --join and an empty --data-directory.";

  private static final long serialVersionUID = 1;

  public DecommissionedException() {
    super(MESSAGE);
  }
}
