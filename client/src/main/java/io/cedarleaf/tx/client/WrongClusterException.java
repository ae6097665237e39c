package io.cedarleaf.tx.client;

/** The endpoints mix clusters, or no longer reach the client's cluster. A commit did not apply. */
public final class WrongClusterException extends CedartxException {
  private static final long serialVersionUID = 1;

  WrongClusterException(String message) {
    super(message);
  }
}
