package io.cedarleaf.tx.client;

/** The snapshot of a read or scan is below the garbage-collection horizon. */
public final class SnapshotExpiredException extends CedartxException {
  private static final long serialVersionUID = 1;

  SnapshotExpiredException(String message) {
    super(message);
  }
}
