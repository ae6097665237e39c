package io.cedarleaf.tx.client;

/** A shard has no disk space for new data. If it was a commit, it did not apply. */
public final class DiskFullException extends CedartxException {
  private static final long serialVersionUID = 1;

  DiskFullException(String message) {
    super(message);
  }
}
