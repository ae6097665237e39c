package io.cedarleaf.tx.client;

/** A node or the client shed the request. If it was a commit, it did not apply. */
public final class OverloadedException extends CedartxException {
  private static final long serialVersionUID = 1;

  OverloadedException(String message) {
    super(message);
  }
}
